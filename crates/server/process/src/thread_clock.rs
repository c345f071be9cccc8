//! How long a thread has had a processor, for any other thread to read. Only Linux says.

use std::time::Duration;

#[derive(Clone, Copy)]
pub struct ThreadClock(#[cfg(target_os = "linux")] libc::clockid_t);

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix reads another thread's clock")]
impl ThreadClock {
    pub fn of_this_thread() -> Option<Self> {
        let mut id = 0;
        // SAFETY: this thread is alive, and the call writes only to `id`.
        let error = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut id) };
        (error == 0).then_some(Self(id))
    }

    /// `None` once the thread has ended.
    pub fn read(self) -> Option<Duration> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call writes only to `time`.
        let error = unsafe { libc::clock_gettime(self.0, &raw mut time) };
        (error == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}

#[cfg(not(target_os = "linux"))]
impl ThreadClock {
    pub fn of_this_thread() -> Option<Self> {
        None
    }

    pub fn read(self) -> Option<Duration> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_threads_clock_stands_while_it_waits_for_another_that_runs() {
        let (waiting, long) = (ThreadClock::of_this_thread().unwrap(), Duration::from_millis(50));
        let run = move || {
            let (own, before) = (ThreadClock::of_this_thread().unwrap(), waiting.read().unwrap());
            while own.read().unwrap() < long {}
            waiting.read().unwrap() - before
        };
        assert!(std::thread::spawn(run).join().unwrap() < long / 2);
    }
}
