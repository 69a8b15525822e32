//! `node.toml`: one node's settings. `deploy/node.toml` documents each key.

mod archive;
mod components;
mod memory;
mod s3_credentials;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use cbb_api::Secret;
use cbb_api::access::Role;
use cbb_api::external::{Url, parse_secure_url};
use serde::Deserialize;

pub use archive::ArchiveConfig;
pub use components::*;
pub use memory::{REFERENCE_MEMORY_MIB, read_machine_memory_mib};

/// The contents of `node.toml`. Relative paths start at the file's directory.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The node's id, keys and seed nodes, written by `cbb init` or `cbb join`.
    pub identity_file: PathBuf,
    /// Recorded data and control state. If it is lost, the node refills it from peers.
    pub data_directory: PathBuf,
    /// Where robots and other nodes connect.
    pub listen_address: SocketAddr,
    /// A file that holds the process id and is locked while the node runs.
    pub pid_file: Option<PathBuf>,
    /// Threads of the asynchronous runtime; by default one per core.
    pub worker_threads: Option<NonZeroUsize>,
    /// The memory from which the default sizes of caches and queries are derived. `cbb node` replaces
    /// `None` with the machine's; a simulated node keeps it, and has [`REFERENCE_MEMORY_MIB`].
    pub memory_mib: Option<NonZeroU32>,
    /// For tests only: a file through which `cbb bench` injects disk, network and clock faults.
    pub fault_injection_file: Option<PathBuf>,
    /// The new address of each node by its registered one, until `cbb node update` has registered it.
    #[serde(default)]
    pub moved_addresses: BTreeMap<String, String>,
    /// The HTTP API.
    pub http: HttpConfig,
    /// Ingest and replication.
    #[serde(default)]
    pub ingest: IngestConfig,
    /// The local store.
    #[serde(default)]
    pub storage: StorageConfig,
    /// The cold tier.
    #[serde(default)]
    pub archive: ArchiveConfig,
    /// The deterministic simulation's client of witnesses. No file can set it.
    #[serde(skip)]
    pub injected_attestation_client: Option<crate::InjectedHttpClient>,
    /// Queries and exports.
    #[serde(default)]
    pub query: QueryConfig,
    /// Login through an OpenID Connect provider.
    pub oidc: Option<OidcConfig>,
    /// Delivery of new findings.
    pub webhook: Option<WebhookConfig>,
    /// Logging.
    #[serde(default)]
    pub log: LogConfig,
}

/// The `[http]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpConfig {
    /// Where the API is served over TLS.
    pub listen_address: SocketAddr,
    /// Where the API is also served without TLS, for a browser or a proxy on this machine.
    pub loopback_address: Option<SocketAddr>,
    /// Further DNS names or IP addresses for the node's certificate, such as a load balancer's.
    #[serde(default)]
    pub extra_hosts: Vec<String>,
    /// On how many nodes an audit entry must be before its request is served: 1 or 2.
    #[serde(default = "get_default_audit_copies")]
    pub min_audit_copies: u8,
    /// Limits on clients.
    #[serde(default)]
    pub limits: HttpLimits,
    /// A further listener, with the operator's own certificate.
    pub public: Option<PublicListenerConfig>,
}

/// The `[http.public]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicListenerConfig {
    /// Where the API is served with this certificate.
    pub listen_address: SocketAddr,
    /// The certificate and its intermediate authorities, in PEM.
    pub certificate_file: PathBuf,
    /// Its private key, in PEM.
    pub key_file: PathBuf,
}

fn get_default_audit_copies() -> u8 {
    1
}

/// The `[http.limits]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct HttpLimits {
    /// The limit of open connections per listener. At the limit, a new connection closes an idle connection.
    pub connections: NonZeroUsize,
    /// Open connections per listener from one IP address.
    pub connections_per_address: NonZeroUsize,
    /// Sustained request rate of one user on one node.
    pub requests_per_second: NonZeroU32,
    /// Requests that one user may send at once after being idle.
    pub request_burst: NonZeroU32,
    /// Size of a request body.
    pub request_bytes: NonZeroUsize,
    /// Seconds for which a node without a leader accepts tokens.
    pub isolation_s: NonZeroU32,
}

impl Default for HttpLimits {
    fn default() -> Self {
        Self {
            connections: const { NonZeroUsize::new(4096).unwrap() },
            connections_per_address: const { NonZeroUsize::new(512).unwrap() },
            requests_per_second: const { NonZeroU32::new(200).unwrap() },
            request_burst: const { NonZeroU32::new(2000).unwrap() },
            request_bytes: const { NonZeroUsize::new(32 << 20).unwrap() },
            isolation_s: const { NonZeroU32::new(86_400).unwrap() },
        }
    }
}

/// The `[oidc]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OidcConfig {
    /// The provider's issuer URL, exactly as its tokens spell it.
    pub issuer: String,
    /// The public client that is registered there, and the audience of its ID tokens.
    pub client_id: String,
    /// Further audiences that an ID token may name, if its `azp` is `client_id`.
    #[serde(default)]
    pub trusted_audiences: Vec<String>,
    /// The scopes that `cbb login` requests.
    #[serde(default = "OidcConfig::get_default_scopes")]
    pub scopes: Vec<String>,
    /// The claim that names the user.
    #[serde(default = "OidcConfig::get_default_name_claim")]
    pub name_claim: String,
    /// The claim that lists the user's groups.
    #[serde(default = "OidcConfig::get_default_groups_claim")]
    pub groups_claim: String,
    /// Roles; the first entry that matches a user applies.
    pub grants: Vec<OidcGrant>,
}

impl OidcConfig {
    fn get_default_scopes() -> Vec<String> {
        vec!["openid".to_owned(), "email".to_owned()]
    }

    fn get_default_name_claim() -> String {
        "email".to_owned()
    }

    fn get_default_groups_claim() -> String {
        "groups".to_owned()
    }
}

/// One `[[oidc.grants]]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OidcGrant {
    /// The groups whose members get the role.
    #[serde(default)]
    pub groups: Vec<String>,
    /// The users who get it.
    #[serde(default)]
    pub users: Vec<String>,
    /// The role.
    pub role: Role,
    /// The sites that it applies to; by default all.
    #[serde(default)]
    pub sites: BTreeSet<String>,
}

/// The `[webhook]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    /// Where findings are posted. It often holds a secret, so it is never logged.
    pub url: Secret,
    /// A file with the key that signs each request.
    pub secret_file: Option<PathBuf>,
}

impl WebhookConfig {
    pub(crate) fn parse_url(&self) -> Result<Url, NodeConfigError> {
        parse_secure_url(self.url.expose_text()).map_err(|cause| NodeConfigError::for_key("webhook.url", cause))
    }
}

/// The `[log]` table.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LogConfig {
    /// The format of each line on stderr.
    pub format: LogFormat,
}

/// The format of a log line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// One JSON object per line.
    #[default]
    Json,
    /// Text for people.
    Text,
}

/// An unreadable or invalid `node.toml`.
#[derive(Debug, thiserror::Error)]
pub enum NodeConfigError {
    /// The file could not be read.
    #[error("cannot read node configuration {path}: {cause}; `cbb init` and `cbb join` create one")]
    Read {
        /// The file.
        path: PathBuf,
        /// The cause.
        cause: std::io::Error,
    },
    /// The file is not TOML.
    #[error("node configuration is not valid TOML at line {line_number}: {message}")]
    Syntax {
        /// The line of the error, from 1. Its text is omitted because it may hold a secret.
        line_number: usize,
        /// The cause.
        message: String,
    },
    /// A key is unknown, missing or has an unusable value.
    #[error("invalid node configuration at `{key}`: {message}")]
    Key {
        /// The dotted path of the key.
        key: String,
        /// The cause and the fix.
        message: String,
    },
}

impl NodeConfigError {
    pub(crate) fn for_key(key: &str, message: impl ToString) -> Self {
        Self::Key { key: key.to_owned(), message: message.to_string() }
    }
}

impl NodeConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, NodeConfigError> {
        let build_error = |cause| NodeConfigError::Read { path: path.to_owned(), cause };
        let text = std::fs::read_to_string(path).map_err(build_error)?;
        let path = std::path::absolute(path).map_err(build_error)?;
        Self::parse(&text, path.parent().unwrap_or(&path))
    }

    /// Parses and validates `text`, and resolves relative paths against `base_directory`.
    pub fn parse(text: &str, base_directory: &Path) -> Result<Self, NodeConfigError> {
        let deserializer = toml::Deserializer::parse(text).map_err(|error| NodeConfigError::Syntax {
            line_number: cbb_api::find_line_number(text, &error),
            message: error.message().to_owned(),
        })?;
        let mut config: Self = serde_path_to_error::deserialize(deserializer).map_err(|error| {
            let key = error.path().to_string();
            let key = if key == "." { "top level" } else { &key };
            let fix = if key.ends_with("_address") {
                "; write an IP address and a port, such as \"0.0.0.0:7400\""
            } else {
                ""
            };
            NodeConfigError::for_key(key, format!("{}{fix}", error.inner().message()))
        })?;
        let required_paths = [&mut config.identity_file, &mut config.data_directory];
        let webhook_secret_file = config.webhook.as_mut().and_then(|webhook| webhook.secret_file.as_mut());
        for path in required_paths
            .into_iter()
            .chain(&mut config.pid_file)
            .chain(&mut config.fault_injection_file)
            .chain(webhook_secret_file)
            .chain(
                config.http.public.iter_mut().flat_map(|public| [&mut public.certificate_file, &mut public.key_file]),
            )
        {
            *path = base_directory.join(&*path);
        }
        config.archive.resolve(base_directory, &config.data_directory)?;
        config.validate()?;
        Ok(config)
    }

    /// Returns the directory of the Raft log and the control state.
    pub fn get_control_directory(&self) -> PathBuf {
        self.data_directory.join("control")
    }

    /// Returns the directory of the control states that a restore has superseded.
    pub fn get_superseded_directory(&self) -> PathBuf {
        self.data_directory.join("superseded")
    }

    fn validate(&self) -> Result<(), NodeConfigError> {
        if self.identity_file.starts_with(&self.data_directory) {
            return Err(NodeConfigError::for_key(
                "identity_file",
                "is inside `data_directory`; move it out, so that the node can rejoin after losing that disk",
            ));
        }
        if !(1..=2).contains(&self.http.min_audit_copies) {
            let message = format!("is {}; expected 1 or 2", self.http.min_audit_copies);
            return Err(NodeConfigError::for_key("http.min_audit_copies", message));
        }
        self.webhook.as_ref().map(WebhookConfig::parse_url).transpose()?;
        if let Some(oidc) = &self.oidc {
            parse_secure_url(&oidc.issuer).map_err(|cause| NodeConfigError::for_key("oidc.issuer", cause))?;
            if let Some(index) = oidc.grants.iter().position(|grant| grant.groups.is_empty() && grant.users.is_empty())
            {
                return Err(NodeConfigError::for_key(
                    &format!("oidc.grants[{index}]"),
                    "applies to nobody; add `groups` or `users`",
                ));
            }
        }
        let listeners = [
            ("listen_address", Some(self.listen_address)),
            ("http.listen_address", Some(self.http.listen_address)),
            ("http.loopback_address", self.http.loopback_address),
            ("http.public.listen_address", self.http.public.as_ref().map(|public| public.listen_address)),
        ];
        let listeners = Vec::from_iter(listeners.into_iter().filter_map(|(key, address)| Some((key, address?))));
        for (index, (key, address)) in listeners.iter().enumerate() {
            let is_conflicting = |(_, other): &&(&str, SocketAddr)| {
                let has_wildcard = address.ip().is_unspecified() || other.ip().is_unspecified();
                other.port() == address.port() && (has_wildcard || other.ip() == address.ip())
            };
            if let Some((other_key, _)) = listeners[..index].iter().find(is_conflicting) {
                return Err(NodeConfigError::for_key(
                    key,
                    format!("has the port of `{other_key}`; choose another port"),
                ));
            }
        }
        let has_port =
            |address: &&String| address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        if let Some(address) = self.moved_addresses.iter().flat_map(<[_; 2]>::from).find(|address| !has_port(address)) {
            return Err(NodeConfigError::for_key("moved_addresses", format!("{address:?} is not HOST:PORT")));
        }
        if let Some(address) = self.http.loopback_address
            && !address.ip().is_loopback()
        {
            return Err(NodeConfigError::for_key(
                "http.loopback_address",
                format!(
                    "{address} would serve credentials without TLS to other machines; use \"127.0.0.1:{}\" or remove the key",
                    address.port()
                ),
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALID: &str = "identity_file = 'identity.json'\ndata_directory = 'data'\n\
        listen_address = '0.0.0.0:7400'\n[http]\nlisten_address = '0.0.0.0:7443'\n";

    fn get_error_message(text: &str) -> String {
        NodeConfig::parse(text, Path::new("/etc/cbb")).unwrap_err().to_string()
    }

    #[test]
    fn accepts_byte_order_mark_and_crlf_and_resolves_relative_paths() {
        let text = format!("\u{feff}{}", VALID.replace('\n', "\r\n"));
        let config = NodeConfig::parse(&text, Path::new("/etc/cbb")).unwrap();
        assert_eq!(config.data_directory, Path::new("/etc/cbb/data"));
    }

    #[test]
    fn documented_example_is_valid_with_and_without_its_commented_keys() {
        let text = include_str!("../../../../../deploy/node.toml");
        let uncomment =
            |line: &'static str| line.strip_prefix('#').filter(|rest| !rest.starts_with(' ')).unwrap_or(line);
        let complete_text = text.lines().map(uncomment).collect::<Vec<_>>().join("\n");
        let [minimal, complete] =
            [text, &complete_text].map(|text| NodeConfig::parse(text, Path::new("/etc/cbb")).unwrap());
        assert!(minimal.oidc.is_none() && complete.oidc.is_some());
    }

    #[test]
    fn default_sizes_follow_memory_mib_and_configured_sizes_do_not() {
        let list_sizes_mib = |settings: &str| {
            let config = NodeConfig::parse(&format!("{settings}\n{VALID}"), Path::new("/etc/cbb")).unwrap();
            let store = config.storage.to_options(&config.data_directory, config.memory_mib);
            let query = config.query.to_options(&config.data_directory, config.memory_mib);
            [store.memtable_bytes, store.index_cache_bytes as u64, query.memory_bytes].map(|bytes| bytes >> 20)
        };
        assert_eq!(list_sizes_mib(""), [192, 96, 1024]);
        assert_eq!(list_sizes_mib("memory_mib = 1"), [24, 12, 128]);
        assert_eq!(list_sizes_mib("memory_mib = 2048"), [48, 24, 256]);
        assert_eq!(list_sizes_mib("memory_mib = 1000000"), [192, 768, 8192]);
        assert_eq!(
            list_sizes_mib("memory_mib = 2048\nstorage.index_cache_mib = 7\nquery.memory_mib = 900"),
            [48, 7, 900]
        );
    }

    #[test]
    fn machine_memory_is_between_the_resident_size_and_the_physical_memory() {
        let memory_info = std::fs::read_to_string("/proc/meminfo").unwrap();
        let physical_kib: u64 = memory_info.split_whitespace().nth(1).unwrap().parse().unwrap();
        let memory_bytes = u64::from(read_machine_memory_mib().unwrap().get()) << 20;
        assert!((crate::process::read_memory_bytes("VmRSS")..=physical_kib << 10).contains(&memory_bytes));
    }

    #[test]
    fn errors_name_the_key_and_the_fix() {
        let cases = [
            (format!("{VALID}loopback_adress = 1"), "`http.loopback_adress`", "`loopback_address`"),
            (format!("{VALID}loopback_address = '10.0.0.1:80'"), "`http.loopback_address`", "127.0.0.1:80"),
            (format!("{VALID}limits.connections = 0"), "`http.limits.connections`", "nonzero"),
            (VALID.replace("0.0.0.0:7400", "7400"), "`listen_address`", "IP address and a port"),
            (VALID.replace("7443", "7400"), "`http.listen_address`", "another port"),
            (format!("{VALID}loopback_address = '127.0.0.1:7443'"), "`http.loopback_address`", "another port"),
            (format!("{VALID}[moved_addresses]\n'a:1' = 'b'"), "`moved_addresses`", "HOST:PORT"),
            (VALID.replace("identity.json", "data/id"), "`identity_file`", "move it out"),
            (VALID.replace("data_directory = 'data'", ""), "`data_directory`", "missing"),
        ];
        for (text, expected_key, expected_fix) in cases {
            let message = get_error_message(&text);
            assert!(message.contains(expected_key) && message.contains(expected_fix), "{message}");
        }
    }

    #[test]
    fn syntax_error_omits_the_line_text() {
        let message = get_error_message(&format!("{VALID}secret = hunter2"));
        assert!(message.contains("line 6") && !message.contains("hunter2"), "{message}");
    }
}
