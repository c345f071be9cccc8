//! Answers ApiVersions, which a client asks before it logs in, and may ask again.

use kafka_protocol::messages::{ApiKey, ApiVersionsRequest};

use crate::Closed;
use crate::api::Api;
use crate::codes::Code;
use crate::frame::Frame;
use crate::quirks::profile::ClientProfile;
use crate::response::Response;

/// Notes in `profile` what the client calls itself.
pub fn api_versions(
    frame: &Frame,
    is_secured: bool,
    has_transactions: bool,
    profile: &mut ClientProfile,
) -> Result<Response, Closed> {
    let advertised = Api::advertise(is_secured, has_transactions);
    if Api::ApiVersions.serves(frame.version) {
        *profile = ClientProfile::of(frame.version, &frame.decode::<ApiVersionsRequest>()?);
        return frame.encode_response(&advertised, frame.version);
    }
    // Newer clients open with a version that we lack, and count on this answer to step down.
    let mut refusal = advertised.with_error_code(Code::UnsupportedVersion.code());
    refusal.api_keys.retain(|range| range.api_key == ApiKey::ApiVersions as i16);
    frame.encode_response(&refusal, 0)
}
