//! The sockets of PUTs, whose bodies all go through the window.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::net::TcpStream;
use weir_bucket::{PutWriter, PutWriters};

use super::flights::Class;
use super::{Outlet, SMALL_WRITE, SendWindow};

struct Upload(Outlet);

impl SendWindow {
    pub fn put_writers(self: &Arc<Self>) -> PutWriters {
        let window = self.clone();
        Arc::new(move |stream| Box::new(Upload(window.outlet(stream.as_raw_fd()))))
    }
}

impl PutWriter for Upload {
    fn poll_write(
        &mut self,
        cx: &mut Context,
        stream: Pin<&mut TcpStream>,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        match slices.iter().map(|it| it.len()).sum() {
            ..SMALL_WRITE => self.0.poll_write(cx, stream, slices),
            bytes => self.0.poll_write_within(cx, stream, slices, Class::UPLOADS, bytes as u64),
        }
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.0.close();
    }
}
