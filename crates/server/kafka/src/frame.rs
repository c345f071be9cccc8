//! The header of a request, and of its response.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use kafka_protocol::protocol::{Decodable, Encodable};
use uuid::Uuid;
use weir_group::CorrelationIds;
use weir_types::CatalogVersion;

use crate::Closed;
use crate::api::Api;
use crate::codec::{self, Malformed, Reader, Writer};
use crate::received::Received;
use crate::response::{Response, finish};

pub const LONGEST_CLIENT_ID: usize = 255;
/// After the size, the API, its version and the correlation id.
const CLIENT_ID_AT: usize = 12;
/// A tagged field of both headers, which only the `weir` command sends. A response's has the version
/// of the catalog that it is from. A request's is empty, or has the one that its change was decided on.
const CATALOG_VERSION_TAG: u8 = 119;
/// Another, which only a link sends. It has the ids of topics, and the request is for while they are linked.
const LINKED_TOPICS_TAG: u8 = 125;

/// One whole request, of which only the header has been read.
pub struct Frame {
    pub api: Api,
    pub version: i16,
    pub bytes: Bytes,
    /// Its bytes are in the thread's buffer, which the next read will need.
    pub is_borrowed: bool,
    /// The connection fills this in.
    pub received: Received,
    /// And this: it lay in its socket while the broker stood still.
    pub was_read_late: bool,
    /// And this: its client has been asking a broker that is cut off who leads.
    pub has_asked_in_vain: bool,
    /// On its connection, and one that asked for an acknowledgement.
    pub follows_a_produce: bool,
    /// Among its connection's requests other than produces, from 1.
    pub number: u64,
    /// And this: those of its connection, up to its own.
    pub ids: Option<CorrelationIds>,
    /// The version of the catalog that the client had looked at, if it says.
    pub decided_on: Option<CatalogVersion>,
    asks_for_version: bool,
    pub correlation: i32,
    client_id: Range<usize>,
    body: usize,
}

impl Frame {
    pub fn parse(api: Api, bytes: Bytes) -> Result<Self, Malformed> {
        // The client id keeps its old encoding even at flexible versions.
        let mut header = Reader::new(&bytes, 6, false);
        let (version, correlation) = (header.i16()?, header.i32()?);
        let client_id = header.string()?.unwrap_or_default();
        let flexible = api.serves(version) && version >= api.flexible_from();
        let mut header = Reader::new(&bytes, header.position(), flexible);
        let tagged = header.tagged_field(CATALOG_VERSION_TAG)?.map(|field| &bytes[field]);
        let decided_on = tagged.and_then(|it| it.try_into().ok()).map(u64::from_be_bytes);
        let (decided_on, asks_for_version) = (decided_on.map(CatalogVersion), tagged.is_some());
        let (body, received) = (header.position(), Received::default());
        Ok(Self {
            api,
            version,
            bytes,
            is_borrowed: false,
            received,
            was_read_late: false,
            has_asked_in_vain: false,
            follows_a_produce: false,
            number: 0,
            ids: None,
            decided_on,
            asks_for_version,
            correlation,
            client_id,
            body,
        })
    }

    pub fn is_flexible(&self) -> bool {
        self.version >= self.api.flexible_from()
    }

    /// Cut short if need be: it is kept with a group's member, and shown to other clients.
    pub fn client_id(&self) -> String {
        let id = self.raw_client_id();
        String::from_utf8_lossy(&id[..id.len().min(LONGEST_CLIENT_ID)]).into_owned()
    }

    #[inline]
    pub fn raw_client_id(&self) -> &[u8] {
        &self.bytes[self.client_id.clone()]
    }

    /// There are none unless it is a link's.
    pub fn linked_topics(&self) -> impl Iterator<Item = Uuid> {
        let field = || {
            let mut header = Reader::new(&self.bytes, CLIENT_ID_AT, false);
            header.string()?;
            let flexible = self.api.serves(self.version) && self.is_flexible();
            Reader::new(&self.bytes, header.position(), flexible).tagged_field(LINKED_TOPICS_TAG)
        };
        let field = field().ok().flatten().unwrap_or_default();
        self.bytes[field].as_chunks().0.iter().copied().map(Uuid::from_bytes)
    }

    pub fn body(&self) -> Reader<'_> {
        Reader::new(&self.bytes, self.body, self.is_flexible())
    }

    pub fn decode<T: Decodable>(&self) -> Result<T, Closed> {
        self.decode_and_count().map(|(request, _)| request)
    }

    /// With the number of its fields.
    pub fn decode_and_count<T: Decodable>(&self) -> Result<(T, usize), Closed> {
        codec::decode(self.bytes.slice(self.body..), self.version, self.api.has_blobs())
            .map_err(|_| self.malformed())
    }

    pub fn malformed(&self) -> Closed {
        Closed::Malformed { api: self.api.key() }
    }

    pub fn encode_response(&self, body: &impl Encodable, version: i16) -> Result<Response, Closed> {
        let mut out = Vec::with_capacity(64);
        self.begin_response(&mut out);
        let api = self.api.key();
        let encoded = body.encode(&mut out, version);
        encoded.map_err(|error| Closed::Unencodable { api, reason: error.to_string() })?;
        Ok(finish(out))
    }

    /// Writes the response's header, after a size field that the caller has yet to fill in.
    pub fn begin_response<'a>(&self, out: &'a mut Vec<u8>) -> Writer<'a> {
        out.put_i32(0);
        out.put_i32(self.correlation);
        // A client must be able to read ApiVersions before it knows which versions we speak.
        if self.api != Api::ApiVersions && self.is_flexible() {
            out.put_u8(self.asks_for_version.into());
            if self.asks_for_version {
                out.put_slice(&[CATALOG_VERSION_TAG, size_of::<u64>() as u8]);
                out.put_u64(self.received.seen.0);
            }
        }
        Writer::new(out, self.is_flexible())
    }
}
