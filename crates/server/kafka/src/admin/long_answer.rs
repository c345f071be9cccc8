//! An answer that lists many resources, each with all its settings.
//!
//! The library's structs take ten times what is sent, and far more than the request did. So each
//! result is encoded as soon as it is known, and charged to its user.

use std::cell::Cell;

use bytes::Bytes;
use kafka_protocol::protocol::Encodable;

use crate::call::Call;
use crate::codec::{Writer, put_size};
use crate::response::{self, Response};
use crate::{Backend, Closed};

pub(super) struct LongAnswer<'a, B> {
    call: &'a Call<'a, B>,
    bytes: Cell<usize>,
    uncharged: Cell<usize>,
}

/// That is about 90,000 topics' settings, or 25,000 with their synonyms and documentation.
const MOST_BYTES: usize = 128 << 20;

impl<'a, B: Backend> LongAnswer<'a, B> {
    pub fn new(call: &'a Call<'a, B>) -> Self {
        Self { call, bytes: Cell::new(0), uncharged: Cell::new(0) }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.get() >= MOST_BYTES
    }

    pub fn encode(&self, result: &impl Encodable) -> Result<Bytes, Closed> {
        let (api, version) = (self.call.frame.api.key(), self.call.version());
        let encoded = result.compute_size(version).and_then(|size| {
            let mut out = Vec::with_capacity(size);
            result.encode(&mut out, version).map(|()| out)
        });
        let out = encoded.map_err(|why| Closed::Unencodable { api, reason: why.to_string() })?;
        self.bytes.update(|it| it + out.len());
        self.uncharged.update(|it| it + out.len());
        if self.uncharged.get() > crate::budget::ALLOWANCE {
            self.call.account.charge(self.uncharged.take());
        }
        Ok(out.into())
    }

    /// Of a response whose only fields are the throttle's time and the results.
    pub fn finish(self, throttle_millis: i32, results: Vec<Bytes>) -> Response {
        let (mut head, mut end) = (Vec::new(), Vec::new());
        let mut writer = self.call.frame.begin_response(&mut head);
        writer.i32(throttle_millis);
        writer.count(results.len());
        Writer::new(&mut end, self.call.frame.is_flexible()).end_struct();
        let size = head.len() + response::size(&results) + end.len();
        put_size(&mut head, size);
        let pieces = [head.into()].into_iter().chain(results).chain([end.into()]);
        self.call.client.unsent.pass_to(pieces.filter(|it: &Bytes| !it.is_empty()).collect())
    }
}
