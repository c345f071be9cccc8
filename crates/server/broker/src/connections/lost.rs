//! Tells clients that their connections were lost with this broker's machine.
//!
//! A machine that loses power closes nothing. A client that awaits an answer sends nothing more, so it
//! learns of the loss only from its own timeout, or from a retransmission that TCP has backed off.
//! So the broker keeps both ends of each connection in a file, and its next process sends a SYN between
//! the same ends. The client's kernel answers with an ACK (RFC 5961 §4), and ours resets that.
//!
//! Invariant: the file is only a hint. Without it, or with an old one, clients wait for longer.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};
use weir_types::crc32c;

const FILE: &str = "connections";
const WRITE_EVERY: Duration = Duration::from_secs(1);
/// Enough for about 30,000 after a power cut. If only the process ended, the kernel has closed them all,
/// and each bind searches what is left of them, so that 30,000 would keep the port shut for half a minute.
const RESETS_FOR: Duration = Duration::from_millis(500);

pub(crate) struct ConnectionNotes {
    data_dir: PathBuf,
    /// Those that the last process had open.
    earlier: Mutex<Vec<Ends>>,
    /// Since the file was last looked after.
    new: Mutex<Vec<Weak<Ends>>>,
}

/// A connection stays in the file for as long as somebody holds its ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Ends {
    pub broker: SocketAddr,
    pub client: SocketAddr,
}

impl ConnectionNotes {
    /// The file is written on a thread of its own, so that a stalled disk holds up nothing else.
    pub fn start(data_dir: PathBuf) -> io::Result<Arc<Self>> {
        let notes = Arc::new(Self::read(data_dir));
        let (its, mut open) = (notes.clone(), Vec::new());
        let run = move || {
            loop {
                std::thread::sleep(WRITE_EVERY);
                // A disk that fails is reported by the log, which shares it.
                if let Err(error) = its.write_if_changed(&mut open) {
                    tracing::debug!(%error, "cannot note the connections in data_dir");
                }
            }
        };
        std::thread::Builder::new().name("connections".into()).spawn(run)?;
        Ok(notes)
    }

    fn read(data_dir: PathBuf) -> Self {
        let text = fs::read_to_string(data_dir.join(FILE)).unwrap_or_default();
        let (checksum, lines) = text.split_once('\n').unwrap_or_default();
        let lines = if checksum.parse() == Ok(crc32c(lines.as_bytes())) { lines } else { "" };
        let parse = |line: &str| {
            let (broker, client) = line.split_once(' ')?;
            Some(Ends { broker: broker.parse().ok()?, client: client.parse().ok()? })
        };
        let earlier = Mutex::new(lines.lines().filter_map(parse).collect());
        Self { data_dir, earlier, new: Mutex::default() }
    }

    /// `None` for a client on the loopback, which cannot outlive this machine.
    pub fn note(&self, ends: Ends) -> Option<Arc<Ends>> {
        if ends.client.ip().to_canonical().is_loopback() {
            return None;
        }
        let ends = Arc::new(ends);
        self.new.lock().expect("a panic ends the process").push(Arc::downgrade(&ends));
        Some(ends)
    }

    /// Call it before `port` listens, since no other socket can be bound to it afterwards.
    pub fn reset_earlier(&self, port: u16) {
        let mut earlier = self.earlier.lock().expect("a panic ends the process");
        let lost = Vec::from_iter(earlier.extract_if(.., |ends| ends.broker.port() == port));
        drop(earlier);
        let told = send_syns(&lost, RESETS_FOR);
        if told > 0 {
            tracing::info!(port, "resets {told} connections that its last process had");
        }
    }

    fn write_if_changed(&self, open: &mut Vec<Weak<Ends>>) -> io::Result<()> {
        let new = std::mem::take(&mut *self.new.lock().expect("a panic ends the process"));
        let before = open.len();
        open.retain(|it| it.strong_count() > 0);
        let kept = open.len();
        open.extend(new.into_iter().filter(|it| it.strong_count() > 0));
        if kept == before && kept == open.len() {
            return Ok(());
        }
        let ends = open.iter().filter_map(Weak::upgrade);
        let lines = ends.map(|it| format!("{} {}\n", it.broker, it.client));
        write(&self.data_dir, &String::from_iter(lines))
    }
}

/// In place, after a line with their checksum. A power cut in the middle of it loses only the hint.
fn write(data_dir: &Path, lines: &str) -> io::Result<()> {
    let (path, text) = (data_dir.join(FILE), format!("{}\n{lines}", crc32c(lines.as_bytes())));
    let is_new = !path.exists();
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(text.as_bytes())?;
    file.set_len(text.len() as u64)?;
    file.sync_data()?;
    if is_new { File::open(data_dir)?.sync_all() } else { Ok(()) }
}

/// Returns how many it has sent. It tries at least one.
fn send_syns(lost: &[Ends], within: Duration) -> usize {
    let (start, mut sent) = (Instant::now(), 0);
    for &ends in lost {
        sent += usize::from(send_syn(ends).is_ok());
        if start.elapsed() >= within {
            break;
        }
    }
    sent
}

/// The socket need not stay, because a kernel resets an ACK that belongs to no connection.
fn send_syn(Ends { broker, client }: Ends) -> io::Result<()> {
    let socket = Socket::new(Domain::for_address(broker), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&broker.into())?;
    // It is under way, or this kernel has the connection still, and will close that itself.
    let _ = socket.connect(&client.into());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resets_end_when_their_time_is_up() {
        let client = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (broker, client) = ("127.0.0.1:0".parse().unwrap(), client.local_addr().unwrap());
        let lost = [Ends { broker, client }; 3];
        assert_eq!([Duration::MAX, Duration::ZERO].map(|it| send_syns(&lost, it)), [3, 1]);
    }

    #[test]
    fn the_next_process_finds_the_connections_that_were_open_to_other_machines() {
        let folder = tempfile::tempdir().unwrap();
        let start = || ConnectionNotes::read(folder.path().into());
        let to = |client: &str| Ends {
            broker: "192.0.2.1:9092".parse().unwrap(),
            client: client.parse().unwrap(),
        };
        let (notes, mut open) = (start(), Vec::new());
        let _local = notes.note(to("[::ffff:127.0.0.1]:1"));
        notes.write_if_changed(&mut open).unwrap();
        assert!(!folder.path().join(FILE).exists());

        let (stays, leaves) = (to("[2001:db8::7]:2"), to("192.0.2.8:3"));
        let mut held = vec![notes.note(stays), notes.note(leaves)];
        notes.write_if_changed(&mut open).unwrap();
        assert_eq!(*start().earlier.lock().unwrap(), [stays, leaves]);
        held.pop();
        notes.write_if_changed(&mut open).unwrap();
        assert_eq!(*start().earlier.lock().unwrap(), [stays]);

        let damaged = fs::read_to_string(folder.path().join(FILE)).unwrap().replace("::7", "::6");
        fs::write(folder.path().join(FILE), damaged).unwrap();
        assert_eq!(*start().earlier.lock().unwrap(), []);
    }
}
