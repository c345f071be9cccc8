//! The `bucket.*` settings, and the `AWS_*` variables that stand in for those that are left out.
//!
//! Invariant: a setting wins over a variable, wherever the credentials come from.

use std::collections::BTreeMap;
use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use documented::DocumentedFields;
use object_store::path::Path;
use reqwest::Url;
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};
use weir_index::BucketError;

use super::request::{Target, md5};

/// Other S3 clients act on these. To pass over them in silence would send requests another way than was meant.
const UNSUPPORTED: [(&str, &str); 4] = [
    ("AWS_PROXY_URL", "name the proxy in HTTPS_PROXY or HTTP_PROXY"),
    ("AWS_ALLOW_INVALID_CERTIFICATES", "name the store's certificate in SSL_CERT_FILE"),
    ("AWS_SKIP_SIGNATURE", "set bucket.access_key and bucket.secret_key"),
    ("AWS_S3_EXPRESS", "use a general purpose bucket, which lists its keys in order"),
];

/// What is left out is taken from the `AWS_*` variables and the machine's own credentials.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct BucketConfig {
    /// For a store other than Amazon's, such as `http://127.0.0.1:9000`. By default `AWS_ENDPOINT_URL_S3` or `AWS_ENDPOINT_URL`.
    pub endpoint: Option<String>,
    /// The bucket must exist already.
    pub name: String,
    /// By default `AWS_REGION`, or else `us-east-1`.
    pub region: String,
    /// A directory to keep everything in, so that clusters can share a bucket.
    pub prefix: String,
    /// By default the credentials come from the `AWS_*` variables or the machine's role.
    pub access_key: Option<String>,
    /// Goes with the access key.
    pub secret_key: Option<String>,
    /// Puts the bucket's name in the host name instead of the path, for a store that demands it.
    pub virtual_hosted: bool,
    /// `AES256`, `aws:kms` or `aws:kms:dsse`. By default `AWS_SERVER_SIDE_ENCRYPTION`, or else the bucket's own setting.
    pub encryption: Option<String>,
    /// The id or ARN of the key for `aws:kms`, which it implies. By default `AWS_SSE_KMS_KEY_ID`.
    pub kms_key: Option<String>,
    /// Such as `INTELLIGENT_TIERING`. It must be a class whose objects can be read at once.
    pub storage_class: Option<String>,
}

/// The `AWS_*` variables that are set and not blank.
#[derive(Default)]
pub(super) struct Variables(pub BTreeMap<String, String>);

impl BucketConfig {
    /// No two clusters share one.
    pub fn place(&self) -> String {
        format!("{}/{}/{}", self.endpoint.as_deref().unwrap_or(""), self.name, self.prefix)
    }

    /// Likewise, but the same at each of the bucket's endpoints.
    pub fn home(&self) -> String {
        format!("{}/{}", self.name, self.prefix.trim_matches('/'))
    }

    pub(super) fn target(&self, variables: &Variables) -> Result<Target, BucketError> {
        if let Some((name, advice)) = UNSUPPORTED.iter().find(|(name, _)| variables.is_on(name)) {
            return Err(misconfigured(format!("{name} is not supported; unset it, and {advice}")));
        }
        let region = (Some(&*self.region).filter(|it| !it.is_empty()))
            .or(variables.first(&["AWS_REGION", "AWS_DEFAULT_REGION"]))
            .unwrap_or("us-east-1");
        if self.name.is_empty() {
            return Err(misconfigured("set bucket.name"));
        }
        for (setting, value) in [("name", &*self.name), ("region", region)] {
            if !value.chars().all(|it| it.is_ascii_alphanumeric() || "-._:".contains(it)) {
                return Err(misconfigured(format!("{value:?} cannot be a bucket's {setting}")));
            }
        }
        let prefix = match Path::parse(&self.prefix).map_err(misconfigured)?.as_ref() {
            "" => String::new(),
            directory => format!("{directory}/"),
        };
        let (mut put_headers, get_headers) = self.encryption_headers(variables)?;
        let class = self.storage_class.as_deref().map(str::to_ascii_uppercase);
        if let Some(class @ ("GLACIER" | "DEEP_ARCHIVE")) = class.as_deref() {
            let why = format!("bucket.storage_class is {class}, whose objects cannot be read");
            return Err(misconfigured(why));
        }
        put_headers.extend(headers("x-amz-storage-class", [("", class.as_deref())])?);
        Ok(Target {
            url: self.url(variables, region)?,
            name: self.name.clone(),
            region: region.into(),
            prefix,
            put_headers,
            get_headers,
            requester_pays: variables.is_on("AWS_REQUEST_PAYER"),
        })
    }

    fn url(&self, variables: &Variables, region: &str) -> Result<String, BucketError> {
        let stack = if variables.is_on("AWS_USE_DUALSTACK_ENDPOINT") { ".dualstack" } else { "" };
        let amazons = format!("https://s3{stack}.{region}.amazonaws.com");
        let endpoint = (self.endpoint.as_deref())
            .or(variables.first(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]))
            .unwrap_or(&amazons);
        if !endpoint.starts_with("http://") && !endpoint.starts_with("https://") {
            return Err(misconfigured("the endpoint must start with http:// or https://"));
        }
        let unusable = |why: &dyn fmt::Display| misconfigured(format!("unusable endpoint: {why}"));
        let mut url = Url::parse(endpoint).map_err(|why| unusable(&why))?;
        if url.query().or(url.fragment()).is_some() || url.authority().contains('@') {
            return Err(unusable(&"give only a host, a port and a path"));
        }
        let base = |url: &Url| url.as_str().trim_end_matches('/').to_owned();
        if !self.virtual_hosted && !variables.is_on("AWS_VIRTUAL_HOSTED_STYLE_REQUEST") {
            return Ok(format!("{}/{}", base(&url), self.name));
        }
        let host = url.domain().ok_or_else(|| unusable(&"virtual hosting needs a host name"))?;
        let label = format!("{}.", self.name);
        let host = format!("{label}{}", host.strip_prefix(&label).unwrap_or(host));
        url.set_host(Some(&host)).map_err(|why| unusable(&why))?;
        Ok(base(&url))
    }

    /// Those of a PUT, and those of a GET.
    fn encryption_headers(
        &self,
        variables: &Variables,
    ) -> Result<(HeaderMap, HeaderMap), BucketError> {
        const STEM: &str = "x-amz-server-side-encryption";
        let implied_by = |key: Option<&str>| key.map(|_| "aws:kms");
        let key = self.kms_key.as_deref().or(variables.get("AWS_SSE_KMS_KEY_ID"));
        let kind = (self.encryption.as_deref().or(implied_by(self.kms_key.as_deref())))
            .or(variables.get("AWS_SERVER_SIDE_ENCRYPTION"))
            .or(implied_by(key));
        let of_puts = match kind {
            Some("AES256") if self.kms_key.is_some() => {
                return Err(misconfigured("bucket.kms_key needs bucket.encryption=aws:kms"));
            }
            None | Some("AES256") => headers(STEM, [("", kind)])?,
            Some("aws:kms" | "aws:kms:dsse") => {
                // Without a bucket key, every PUT and GET is also a request to KMS, and is paid for.
                let bucket_key = (variables.get("AWS_SSE_BUCKET_KEY_ENABLED"))
                    .or((kind == Some("aws:kms")).then_some("true"));
                let all =
                    [("", kind), ("-aws-kms-key-id", key), ("-bucket-key-enabled", bucket_key)];
                headers(STEM, all)?
            }
            Some("sse-c") => {
                let key = variables.get("AWS_SSE_CUSTOMER_KEY_BASE64");
                let digest = key.and_then(|it| BASE64_STANDARD.decode(it).ok()).map(|it| md5(&it));
                let lacks = || misconfigured("sse-c needs a key in AWS_SSE_CUSTOMER_KEY_BASE64");
                let digest = digest.ok_or_else(lacks)?;
                let all =
                    [("algorithm", Some("AES256")), ("key", key), ("key-md5", Some(&*digest))];
                let of_both = headers(&format!("{STEM}-customer-"), all)?;
                return Ok((of_both.clone(), of_both));
            }
            Some(other) => {
                let why =
                    format!("the encryption is {other:?}; give AES256, aws:kms or aws:kms:dsse");
                return Err(misconfigured(why));
            }
        };
        Ok((of_puts, HeaderMap::new()))
    }
}

/// A header for each ending of its name that has a value.
fn headers<const N: usize>(
    stem: &str,
    values: [(&str, Option<&str>); N],
) -> Result<HeaderMap, BucketError> {
    let header = |ending, value| {
        let name = HeaderName::try_from(format!("{stem}{ending}")).expect("the names are ours");
        let unfit = |_| misconfigured(format!("the value for {name} has a control character"));
        Ok((name.clone(), HeaderValue::from_str(value).map_err(unfit)?))
    };
    values.into_iter().filter_map(|(ending, value)| Some(header(ending, value?))).collect()
}

pub(super) fn misconfigured(reason: impl ToString) -> BucketError {
    BucketError::Misconfigured(reason.to_string())
}

impl fmt::Debug for BucketConfig {
    /// Leaves the keys out, so that they reach no log.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("BucketConfig")
            .field("endpoint", &self.endpoint)
            .field("name", &self.name)
            .field("region", &self.region)
            .field("prefix", &self.prefix)
            .finish_non_exhaustive()
    }
}

impl Variables {
    pub fn of_this_process() -> Self {
        let ours = std::env::vars_os().filter_map(|(name, value)| {
            let (name, value) = (name.into_string().ok()?, value.to_string_lossy());
            let value = value.trim();
            (name.starts_with("AWS_") && !value.is_empty()).then(|| (name, value.into()))
        });
        Self(ours.collect())
    }

    fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    fn first(&self, names: &[&str]) -> Option<&str> {
        names.iter().find_map(|name| self.get(name))
    }

    fn is_on(&self, name: &str) -> bool {
        let means_off = |it: &str| ["0", "false", "off", "no", "n"].contains(&&*it.to_lowercase());
        self.get(name).is_some_and(|it| !means_off(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Settings as TOML, with semicolons for line ends, and variables as a shell takes them.
    fn target(settings: &str, variables: &str) -> Result<Target, BucketError> {
        let settings = format!("access_key='a';secret_key='s';{settings}").replace(';', "\n");
        let mut config: BucketConfig = toml::from_str(&settings).unwrap();
        if config.name.is_empty() {
            config.name = "b".into();
        }
        let variables = variables.split(' ').filter_map(|it| it.split_once('='));
        config.target(&Variables(variables.map(|(name, it)| (name.into(), it.into())).collect()))
    }

    #[test]
    fn the_url_comes_from_the_settings_and_else_from_the_variables() {
        for (settings, variables, url) in [
            ("", "", "https://s3.us-east-1.amazonaws.com/b"),
            ("region='r'", "AWS_REGION=other", "https://s3.r.amazonaws.com/b"),
            ("virtual_hosted=true", "AWS_REGION=r", "https://b.s3.r.amazonaws.com"),
            ("endpoint='http://set:1/'", "AWS_ENDPOINT_URL_S3=http://s3", "http://set:1/b"),
            ("", "AWS_ENDPOINT_URL=http://any AWS_ENDPOINT_URL_S3=http://s3", "http://s3/b"),
            ("endpoint='http://set:1';virtual_hosted=true", "", "http://b.set:1"),
            ("endpoint='http://b.set'", "AWS_VIRTUAL_HOSTED_STYLE_REQUEST=true", "http://b.set"),
        ] {
            assert_eq!(target(settings, variables).unwrap().url, url);
        }
    }

    #[test]
    fn encryption_and_the_storage_class_are_asked_for_though_the_keys_are_settings() {
        for (settings, variables, values) in [
            ("", "", ""),
            ("", "AWS_SERVER_SIDE_ENCRYPTION=AES256", "AES256"),
            ("kms_key='k'", "AWS_SERVER_SIDE_ENCRYPTION=AES256", "aws:kms k true"),
            ("encryption='aws:kms:dsse'", "AWS_SSE_KMS_KEY_ID=k", "aws:kms:dsse k"),
            ("storage_class='standard_ia'", "", "STANDARD_IA"),
        ] {
            let headers = target(settings, variables).unwrap().put_headers;
            let mut sent = Vec::from_iter(headers.values().map(|it| it.to_str().unwrap()));
            sent.sort();
            assert_eq!(sent.join(" "), values);
        }
        let own_key = "AWS_SERVER_SIDE_ENCRYPTION=sse-c AWS_SSE_CUSTOMER_KEY_BASE64=YQ==";
        let Target { put_headers, get_headers, .. } = target("", own_key).unwrap();
        let digest = &get_headers["x-amz-server-side-encryption-customer-key-md5"];
        assert!(digest == "DMF1ucDxtqgxw5niaXcmYQ==" && put_headers == get_headers);
    }

    #[test]
    fn a_bucket_setting_that_cannot_work_is_refused_with_its_cause() {
        for (settings, variables, cause) in [
            ("name='s3://b'", "", "cannot be a bucket's name"),
            ("region='eu west'", "", "cannot be a bucket's region"),
            ("endpoint='store:9000'", "", "must start with http"),
            ("endpoint='http://store:port'", "", "invalid port"),
            ("endpoint='http://me:secret@store'", "", "only a host"),
            ("endpoint='http://127.0.0.1';virtual_hosted=true", "", "needs a host name"),
            ("encryption='yes'", "", "give AES256"),
            ("encryption='AES256';kms_key='k'", "", "needs bucket.encryption"),
            ("storage_class='glacier'", "", "cannot be read"),
            ("", "AWS_PROXY_URL=http://proxy", "HTTPS_PROXY"),
        ] {
            let refusal = target(settings, variables).err().unwrap().to_string();
            assert!(refusal.contains(cause), "{settings} {variables}: {refusal}");
        }
    }
}
