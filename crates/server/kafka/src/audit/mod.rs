//! The audit log: logins that fail, denials and changes, as messages with the target [`TARGET`].
//!
//! Invariant: a client's text is only ever a field's value, of bounded length, which the log's format quotes.
//! Every change that may have been made is written. Failures are thinned out, and those left out are counted.

mod changes;
mod thinning;

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use weir_access::{ADMIN, Access, Operation, Resource};

pub(crate) use self::changes::{of_command, of_group_request};
use self::thinning::{Source, Window};
use crate::client::Client;

pub const TARGET: &str = "weir::audit";

const WINDOW: Duration = Duration::from_secs(60);
const LONGEST_NAME: usize = 256;
/// Twice the largest change that the catalog takes.
const LONGEST_DETAILS: usize = 8 << 10;

/// These belong to the process, as its log does. Each kind has its own, so a flood of one hides no other.
static WINDOWS: [Mutex<Window>; 3] = [const { Mutex::new(Window::new()) }; 3];
static WRITTEN: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];
static LEFT_OUT: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];

#[derive(Clone, Copy)]
pub enum Kind {
    FailedLogin,
    Denial,
    Change,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::FailedLogin, Self::Denial, Self::Change];

    pub fn name(self) -> &'static str {
        ["failed_login", "denial", "change"][self as usize]
    }

    pub fn written(self) -> u64 {
        WRITTEN[self as usize].load(Relaxed)
    }

    pub fn left_out(self) -> u64 {
        LEFT_OUT[self as usize].load(Relaxed)
    }

    fn window(self) -> MutexGuard<'static, Window> {
        WINDOWS[self as usize].lock().expect("nothing panics under it")
    }

    /// Counts a failure, and says whether to write it. It allocates only for a source that is new.
    fn admits(self, who: Who, what: impl std::hash::Hash) -> bool {
        // Anybody can claim a name, so only one who has logged in is known by it.
        let user = who.user.filter(|_| !matches!(self, Self::FailedLogin));
        let source = user.map_or(Source::Address(who.from.ip()), Source::User);
        let fingerprint = thinning::fingerprint((who.user, who.from.ip(), what));
        let is_admitted = self.window().admits(source, fingerprint);
        LEFT_OUT[self as usize].fetch_add(u64::from(!is_admitted), Relaxed);
        is_admitted
    }

    fn write(self, who: Who, action: &str, resource: &str, details: &str, result: &str) {
        WRITTEN[self as usize].fetch_add(1, Relaxed);
        let longest = if matches!(self, Self::Change) { LONGEST_DETAILS } else { 2 * LONGEST_NAME };
        tracing::info!(
            target: TARGET,
            event = self.name(),
            user = who.user.map(|user| clipped(user, LONGEST_NAME)),
            from = %who.from,
            action = clipped(action, LONGEST_NAME),
            resource = clipped(resource, longest),
            details = Some(clipped(details, longest)).filter(|it| !it.is_empty()),
            result = clipped(result, LONGEST_NAME),
            "audit"
        );
    }
}

#[derive(Clone, Copy)]
pub struct Who<'a> {
    /// `None` on an open cluster, and for whoever holds the cluster's secret.
    pub user: Option<&'a str>,
    pub from: SocketAddr,
}

impl<'a> Who<'a> {
    pub(crate) fn of(client: &'a Client) -> Self {
        Self { user: client.owner(), from: client.peer }
    }
}

/// A name that no user has is never written, since it may be a password that was typed in the wrong place.
pub fn known_user<'a>(access: &Access, claimed: &'a str) -> Option<&'a str> {
    (claimed == ADMIN || access.user(claimed).is_some()).then_some(claimed)
}

/// `port` is named after its section of the settings.
pub fn failed_login(who: Who, port: &str, why: &str) {
    if Kind::FailedLogin.admits(who, (port, why)) {
        Kind::FailedLogin.write(who, "LogIn", &format!("port:{port}"), "", why);
    }
}

pub(crate) fn denial(who: Who, operation: Operation, on: Resource) {
    let (kind, name) = match on {
        Resource::Topic(name) => ("topic:", name),
        Resource::Group(name) => ("group:", name),
        Resource::TransactionalId(name) => ("transactional-id:", name),
        Resource::Cluster => ("cluster", ""),
    };
    let name = clipped(name, LONGEST_NAME);
    if Kind::Denial.admits(who, (operation as u8, kind, name)) {
        Kind::Denial.write(who, &format!("{operation:?}"), &format!("{kind}{name}"), "", "denied");
    }
}

pub fn admin_port_denial(from: SocketAddr, call: &str, why: &str) {
    let who = Who { user: None, from };
    if Kind::Denial.admits(who, (call, why)) {
        Kind::Denial.write(who, call, "port:admin", "", why);
    }
}

/// A change that is under way. If it is dropped unsettled, as when its client hangs up, it is written as `unknown`.
pub struct Change {
    user: Option<String>,
    from: SocketAddr,
    action: String,
    /// Each resource, with the details.
    parts: Vec<(String, String)>,
}

impl Change {
    pub fn new(who: Who, action: impl Into<String>, parts: Vec<(String, String)>) -> Self {
        Self { user: who.user.map(String::from), from: who.from, action: action.into(), parts }
    }

    pub fn done(mut self) {
        self.write("done");
    }

    /// It has surely not been made.
    pub fn refused(mut self, why: impl std::fmt::Display) {
        let (result, mut parts) = (format!("refused: {why}"), std::mem::take(&mut self.parts));
        parts.retain(|part| Kind::Change.admits(self.who(), (&self.action, part, &result)));
        for text in parts.iter_mut().flat_map(|(resource, details)| [resource, details]) {
            text.truncate(text.floor_char_boundary(2 * LONGEST_NAME));
        }
        self.parts = parts;
        self.write(&result);
    }

    fn who(&self) -> Who<'_> {
        Who { user: self.user.as_deref(), from: self.from }
    }

    fn write(&mut self, result: &str) {
        for (resource, details) in std::mem::take(&mut self.parts) {
            Kind::Change.write(self.who(), &self.action, &resource, &details, result);
        }
    }
}

impl Drop for Change {
    fn drop(&mut self) {
        self.write("unknown");
    }
}

/// Runs for as long as the broker does.
pub async fn close_windows() {
    loop {
        tokio::time::sleep(WINDOW).await;
        close_window();
    }
}

/// Writes how many failures of each source were left out, and lets each be written again.
pub fn close_window() {
    for kind in Kind::ALL {
        let closed = std::mem::replace(&mut *kind.window(), Window::new());
        for (source, left_out) in closed.left_out() {
            tracing::info!(target: TARGET, event = kind.name(), source, left_out, "audit");
        }
    }
}

fn clipped(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}
