//! What the kernel knows of a TCP socket. Only Linux is asked.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

#[cfg(target_os = "linux")]
fn tcp_info(socket: RawFd) -> Option<libc::tcp_info> {
    Some(sized_tcp_info(socket)?.0)
}

/// Also returns how many of its bytes this kernel knows.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps TCP_INFO")]
fn sized_tcp_info(socket: RawFd) -> Option<(libc::tcp_info, usize)> {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only numbers, and the call writes at most `size` bytes of it.
    let (failed, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let into = (&raw mut info).cast();
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut size), info)
    };
    (failed == 0).then_some((info, size as usize))
}

/// How long ago bytes last reached this TCP socket, by the kernel's coarse clock. That runs on while
/// the process is stopped.
#[cfg(target_os = "linux")]
pub fn since_last_bytes(socket: RawFd) -> Option<Duration> {
    Some(Duration::from_millis(tcp_info(socket)?.tcpi_last_data_recv.into()))
}

#[cfg(not(target_os = "linux"))]
pub fn since_last_bytes(_socket: RawFd) -> Option<Duration> {
    None
}

/// How a socket's sending has gone so far.
#[derive(Clone, Copy, Debug)]
pub struct Sending {
    /// Bytes that have been written, and that TCP still holds back.
    pub unsent: u64,
    /// Those, and the ones that are on their way.
    pub unacknowledged: u64,
    pub acknowledged: u64,
    /// For how long in all the other end has had no room.
    pub waited_for_receiver: Duration,
    /// The other end's window. Linux says that from 5.4 on.
    pub receiver_room: Option<u64>,
    /// The shortest of late.
    pub round_trip: Duration,
    pub smoothed_round_trip: Duration,
    /// In bytes a second, when it last had enough to send.
    pub delivery_rate: u64,
    /// The packets that it has sent again, but for those that the other end then said it had twice.
    pub lost: u64,
    /// The most bytes in a packet.
    pub segment: u64,
}

impl Default for Sending {
    /// A socket of which nothing is known takes all that it is given.
    fn default() -> Self {
        Self {
            unsent: 0,
            unacknowledged: 0,
            acknowledged: 0,
            waited_for_receiver: Duration::ZERO,
            receiver_room: None,
            round_trip: Duration::ZERO,
            smoothed_round_trip: Duration::ZERO,
            delivery_rate: u64::MAX,
            lost: 0,
            segment: 1460,
        }
    }
}

#[cfg(target_os = "linux")]
pub fn sending(socket: RawFd) -> Sending {
    // An ended socket has bytes that are never acknowledged, and its next write must be let fail.
    const ENDED: u8 = 7;
    let Some((info, size)) = sized_tcp_info(socket).filter(|(it, _)| it.tcpi_state != ENDED) else {
        return Sending::default();
    };
    let has_window = size > std::mem::offset_of!(libc::tcp_info, tcpi_snd_wnd);
    Sending {
        unsent: info.tcpi_notsent_bytes.into(),
        unacknowledged: unacknowledged_bytes(socket) as u64,
        acknowledged: info.tcpi_bytes_acked,
        waited_for_receiver: Duration::from_micros(info.tcpi_rwnd_limited),
        receiver_room: has_window.then_some(info.tcpi_snd_wnd.into()),
        round_trip: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
        smoothed_round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        delivery_rate: if info.tcpi_delivery_rate > 0 { info.tcpi_delivery_rate } else { u64::MAX },
        lost: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups).into(),
        segment: info.tcpi_snd_mss.max(1).into(),
    }
}

#[cfg(not(target_os = "linux"))]
pub fn sending(_socket: RawFd) -> Sending {
    Sending::default()
}

/// How many segments it has had to send again.
#[cfg(target_os = "linux")]
pub fn retransmissions(socket: RawFd) -> u32 {
    tcp_info(socket).map_or(0, |it| it.tcpi_total_retrans)
}

#[cfg(not(target_os = "linux"))]
pub fn retransmissions(_socket: RawFd) -> u32 {
    0
}

/// False if the other end has reset it, and `None` if that has not ended it.
#[cfg(target_os = "linux")]
pub fn has_ended_in_order(socket: RawFd) -> Option<bool> {
    const ESTABLISHED: u8 = 1;
    const CLOSE_WAIT: u8 = 8;
    let state = tcp_info(socket)?.tcpi_state;
    (state != ESTABLISHED).then_some(state == CLOSE_WAIT)
}

#[cfg(not(target_os = "linux"))]
pub fn has_ended_in_order(_socket: RawFd) -> Option<bool> {
    Some(true)
}

/// How much of what was written the other end has yet to acknowledge. A reset does not change that.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps SIOCOUTQ")]
pub fn unacknowledged_bytes(socket: RawFd) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the call writes one int, and leaves it alone if it fails.
    unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut bytes) };
    bytes as usize
}

#[cfg(not(target_os = "linux"))]
pub fn unacknowledged_bytes(_socket: RawFd) -> usize {
    0
}

/// Has the kernel end this socket in order once it is closed, and reset it as soon as that end is
/// acknowledged. Unlike a reset, the end is sent again if it is lost. False if it cannot.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps TCP_LINGER2")]
pub fn reset_after_its_end(socket: RawFd) -> bool {
    let (never, size): (libc::c_int, _) = (-1, size_of::<libc::c_int>() as libc::socklen_t);
    let (level, option) = (libc::IPPROTO_TCP, libc::TCP_LINGER2);
    // SAFETY: the first call only reads `size` bytes of `never`. With MSG_TRUNC, TCP writes nothing.
    unsafe {
        let is_set = libc::setsockopt(socket, level, option, (&raw const never).cast(), size) == 0;
        // A socket that is closed with unread bytes is reset at once, so they are thrown away.
        libc::recv(socket, std::ptr::null_mut(), 1 << 30, libc::MSG_TRUNC | libc::MSG_DONTWAIT);
        is_set
    }
}

#[cfg(not(target_os = "linux"))]
pub fn reset_after_its_end(_socket: RawFd) -> bool {
    false
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "the caller has the socket only by its number")]
pub fn has_unread_bytes(socket: RawFd) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the call writes one int, and leaves it alone if it fails.
    unsafe { libc::ioctl(socket, libc::FIONREAD, &raw mut bytes) };
    bytes > 0
}

#[cfg(not(target_os = "linux"))]
pub fn has_unread_bytes(_socket: RawFd) -> bool {
    false
}

/// Has the kernel note when bytes come, for [`receive`]. Sockets inherit that from their listener.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps SO_TIMESTAMPNS")]
pub fn ask_for_timestamps(socket: RawFd) {
    let (on, size): (libc::c_int, _) = (1, size_of::<libc::c_int>() as libc::socklen_t);
    let (level, option) = (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS);
    // SAFETY: the call only reads `size` bytes of `on`. Its failure changes nothing.
    unsafe { libc::setsockopt(socket, level, option, (&raw const on).cast(), size) };
}

#[cfg(not(target_os = "linux"))]
pub fn ask_for_timestamps(_socket: RawFd) {}

/// Reads once. Returns how many bytes, and when the last of them came, since 1970, if the kernel says so.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix decodes SCM_TIMESTAMPNS")]
pub fn receive(socket: RawFd, into: &mut [u8]) -> io::Result<(usize, Option<Duration>)> {
    let mut buffer = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
    // Words, so that it is aligned for a header.
    let mut control = [0_u64; 8];
    // SAFETY: `message` points to both buffers with their sizes, and they outlive it. A header of this
    // level and type is followed by a timespec, for which `control` has room.
    unsafe {
        let mut message: libc::msghdr = std::mem::zeroed();
        (message.msg_iov, message.msg_iovlen) = (&raw mut buffer, 1);
        message.msg_control = control.as_mut_ptr().cast();
        message.msg_controllen = size_of_val(&control) as _;
        let Ok(count) = libc::recvmsg(socket, &raw mut message, 0).try_into() else {
            return Err(io::Error::last_os_error());
        };
        let header = libc::CMSG_FIRSTHDR(&raw const message);
        let is_time = header.as_ref().is_some_and(|it| {
            (it.cmsg_level, it.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS)
        });
        let came = is_time.then(|| {
            let time = libc::CMSG_DATA(header).cast::<libc::timespec>().read_unaligned();
            Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
        });
        Ok((count, came))
    }
}

#[cfg(not(target_os = "linux"))]
#[allow(unsafe_code, reason = "the caller has the socket only by its number")]
pub fn receive(socket: RawFd, into: &mut [u8]) -> io::Result<(usize, Option<Duration>)> {
    // SAFETY: the call writes at most `into.len()` bytes.
    let count = unsafe { libc::recv(socket, into.as_mut_ptr().cast(), into.len(), 0) };
    Ok((count.try_into().map_err(|_| io::Error::last_os_error())?, None))
}
