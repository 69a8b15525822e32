//! Creation of a cluster, and of a node that joins one. A starting node never does either.

use std::path::{Path, PathBuf};

use cbb_api::access::{MAX_TOKEN_LIFETIME_SECONDS, Role};
use cbb_api::nodes::{JOIN_PATH, JoinRequest, Membership, NodeDescription};
use cbb_api::{Client, ClientConfig};
use cbb_control_state::{AccessCommand, Command, CommandError, ControlState, Fleet, Grant};
use cbb_format::{FleetId, Hash, PublicKey, SigningKey};
use cbb_platform::Platform;

use crate::certificates::{CertificateError, generate_authority};
use crate::config::NodeConfig;
use crate::credentials::TokenSecret;
use crate::identity::list_seeds;
use crate::{NodeIdentity, build_trust_root};

/// The administrator's client configuration, which [`initialize_cluster`] writes.
pub const CLIENT_CONFIG_FILE_NAME: &str = "client.toml";
/// The trust root, which [`initialize_cluster`] writes.
pub const TRUST_ROOT_FILE_NAME: &str = "trust-root.json";

/// A cluster could not be created or joined.
#[derive(Debug, thiserror::Error)]
pub enum BootstrapError {
    /// The node's files show that it is a member of a cluster.
    #[error(
        "{0} exists, so this node already belongs to a cluster; start it with `cbb node`, or choose another directory"
    )]
    AlreadyInitialized(PathBuf),
    /// A file could not be written.
    #[error("cannot write {path}: {cause}")]
    Io {
        /// The file.
        path: PathBuf,
        /// The cause.
        cause: std::io::Error,
    },
    /// A node's description is invalid.
    #[error(transparent)]
    Command(#[from] CommandError),
    /// The control state could not be written.
    #[error(transparent)]
    Control(#[from] cbb_consensus::ControlError),
    /// The certificate authority could not be created.
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    /// The join token is unusable.
    #[error(transparent)]
    Invitation(#[from] cbb_api::ConfigError),
    /// The cluster refused the node, or could not be reached.
    #[error("cannot join the cluster")]
    Api(#[from] cbb_api::ApiError),
}

/// A node that is about to be created.
#[derive(Clone, Debug)]
pub struct NewNode {
    /// What the cluster records about it.
    pub description: NodeDescription,
    /// Its local settings.
    pub config: NodeConfig,
}

/// A new cluster whose nodes have not started yet.
pub struct NewCluster {
    /// The first control state, which [`cbb_consensus::initialize_directory`] writes for each node.
    pub state: ControlState,
    /// The identity of each node, in the order of the descriptions.
    pub identities: Vec<NodeIdentity>,
    /// The first administrator's configuration.
    pub client_config: ClientConfig,
}

/// Checks that `address`, the value of `field`, is `HOST:PORT`.
pub fn validate_address(field: &str, address: &str) -> Result<(), CommandError> {
    let build_error = || CommandError::invalid(field, format!("{address:?} is not HOST:PORT"));
    parse_host(address).map(drop).ok_or_else(build_error)
}

/// Returns the argument of the command that adds the described node.
pub fn build_new_node(
    description: &NodeDescription,
    public_key: PublicKey,
    time: i64,
) -> Result<cbb_control_state::NewNode, CommandError> {
    validate_address("address", &description.address)?;
    validate_address("api_address", &description.api_address)?;
    let NodeDescription { name, address, api_address, failure_domain, labels } = description.clone();
    Ok(cbb_control_state::NewNode { name, address, api_address, public_key, failure_domain, labels, time })
}

/// Returns the base URLs of the cluster's members.
pub fn list_endpoints(state: &ControlState) -> Vec<String> {
    state.nodes.iter_members().map(|node| format!("https://{}", node.api_address)).collect()
}

/// Generates the keys, the first token and the control state of a cluster, in memory.
pub fn generate_cluster(
    platform: &Platform,
    fleet_name: &str,
    descriptions: &[NodeDescription],
) -> Result<NewCluster, BootstrapError> {
    cbb_control_state::validate_name("fleet name", fleet_name)?;
    let time = platform.clock.get_wall_time();
    let fleet = FleetId(platform.generate_random());
    let mut state =
        ControlState::new(Fleet { name: fleet_name.to_owned(), id: fleet, secret_seed: platform.generate_random() });
    let keys: Vec<_> = descriptions.iter().map(|_| SigningKey::from_seed(platform.generate_random())).collect();
    for (description, key) in descriptions.iter().zip(&keys) {
        state.apply(Command::AddNode(build_new_node(description, key.get_public_key(), time)?))?;
    }
    let grant = Grant::Api { role: Role::Administrator, sites: Default::default() };
    let (secret, token) =
        TokenSecret::generate(platform, "administrator", grant, "cbb init", MAX_TOKEN_LIFETIME_SECONDS);
    state.apply(Command::Access(AccessCommand::CreateTokens { tokens: vec![token], time }))?;
    let authority = generate_authority(format!("cbb {fleet}"))?;
    let identities = state.nodes.iter().zip(&keys).map(|(node, key)| NodeIdentity {
        key_seed: Hash(*key.get_seed()),
        other_key_seeds: Vec::new(),
        membership: Membership {
            fleet,
            node_id: node.id,
            api_address: node.api_address.clone(),
            seeds: list_seeds(&state),
            authority: authority.clone(),
            later_authorities: Vec::new(),
        },
    });
    Ok(NewCluster {
        identities: identities.collect(),
        client_config: ClientConfig {
            endpoints: list_endpoints(&state),
            token: Some(secret.format_credential(0)),
            ca_certificate: authority.certificate,
        },
        state,
    })
}

/// Creates a cluster of `nodes` on this machine's disk. Writes the trust root
/// and, last, the administrator's client configuration into `output_directory`.
pub async fn initialize_cluster(
    fleet_name: &str,
    nodes: &[NewNode],
    output_directory: &Path,
) -> Result<(), BootstrapError> {
    nodes.iter().try_for_each(|node| check_uninitialized(&node.config))?;
    let descriptions: Vec<_> = nodes.iter().map(|node| node.description.clone()).collect();
    write_cluster(&generate_cluster(&Platform::system(), fleet_name, &descriptions)?, nodes, output_directory).await
}

pub(crate) async fn write_cluster(
    cluster: &NewCluster,
    nodes: &[NewNode],
    output_directory: &Path,
) -> Result<(), BootstrapError> {
    let platform = Platform::system();
    for (node, identity) in nodes.iter().zip(&cluster.identities) {
        cbb_consensus::initialize_directory(&platform, &node.config.get_control_directory(), &cluster.state).await?;
        write_secret(&node.config.identity_file, &identity.to_json())?;
    }
    let path = output_directory.join(TRUST_ROOT_FILE_NAME);
    std::fs::write(&path, build_trust_root(&cluster.state).to_json())
        .map_err(|cause| BootstrapError::Io { path, cause })?;
    write_secret(&output_directory.join(CLIENT_CONFIG_FILE_NAME), cluster.client_config.to_toml().as_bytes())
}

/// Generates a key for `node`, registers it with the one-use token of `invitation`, and writes its identity file.
pub async fn join_cluster(invitation: &ClientConfig, node: &NewNode) -> Result<(), BootstrapError> {
    check_uninitialized(&node.config)?;
    // The key is durable before the token is spent on it, so an interrupted join can be repeated.
    let key_path = node.config.identity_file.with_added_extension("pending");
    let pending_seed = cbb_api::read_secret_file(&key_path).ok().and_then(|text| text.parse().ok());
    let key_seed = pending_seed.unwrap_or_else(|| Hash(Platform::system().generate_random()));
    write_secret(&key_path, key_seed.to_string().as_bytes())?;
    let key = SigningKey::from_seed(key_seed.0);
    let request = JoinRequest {
        description: node.description.clone(),
        public_key: key.get_public_key(),
        signature: key.sign(&node.description.build_join_message()),
    };
    let membership = Client::new(invitation)?.post_json(JOIN_PATH, &request).await?;
    write_secret(
        &node.config.identity_file,
        &NodeIdentity { key_seed, other_key_seeds: Vec::new(), membership }.to_json(),
    )?;
    std::fs::remove_file(&key_path).map_err(|cause| BootstrapError::Io { path: key_path, cause })
}

/// Fails if the files that `config` names belong to a node already.
pub fn check_uninitialized(config: &NodeConfig) -> Result<(), BootstrapError> {
    let paths = [config.identity_file.clone(), config.get_control_directory()];
    paths.into_iter().find(|path| path.exists()).map_or(Ok(()), |path| Err(BootstrapError::AlreadyInitialized(path)))
}

fn write_secret(path: &Path, contents: &[u8]) -> Result<(), BootstrapError> {
    cbb_api::write_secret_file(path, contents).map_err(|cause| BootstrapError::Io { path: path.to_owned(), cause })
}

/// Returns the host of `HOST:PORT`, without the brackets of an IPv6 address.
pub fn parse_host(address: &str) -> Option<String> {
    let authority: http::uri::Authority = address.parse().ok()?;
    let host = authority.host().trim_matches(['[', ']']);
    let is_valid = authority.port_u16().is_some_and(|port| port != 0) && !host.is_empty() && !address.contains('@');
    is_valid.then(|| host.to_owned())
}
