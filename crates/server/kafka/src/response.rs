//! A response as it waits to be sent.

use bytes::Bytes;

use crate::codec::put_size;

/// A whole frame, in pieces so that records need not be copied.
pub type Response = Vec<Bytes>;

pub fn size(response: &Response) -> usize {
    response.iter().map(Bytes::len).sum()
}

/// `held` is dropped with the response's last piece.
pub fn hold_until_sent(response: &mut Response, held: impl Send + 'static) {
    struct LastPiece<T>(Bytes, T);

    impl<T> AsRef<[u8]> for LastPiece<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    let last = response.pop().expect("a response has a header");
    response.push(Bytes::from_owner(LastPiece(last, held)));
}

/// Makes a response of bytes that begin with `Frame::begin_response`.
pub fn finish(mut out: Vec<u8>) -> Response {
    let size = out.len();
    put_size(&mut out, size);
    vec![out.into()]
}
