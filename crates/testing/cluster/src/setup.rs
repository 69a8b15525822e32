//! Creation of a local cluster's files.

use std::num::NonZeroUsize;
use std::path::Path;

use cbb_api::access::{CreateJoinToken, CreatedTokens, JOIN_TOKENS_PATH};
use cbb_api::nodes::NodeDescription;
use cbb_api::{Client, ClientConfig};
use cbb_server::bootstrap::{self, CLIENT_CONFIG_FILE_NAME, NewNode};
use cbb_server::config::{NodeConfig, REFERENCE_MEMORY_MIB, read_machine_memory_mib};

use crate::error::{ClusterError, attach_path};
use crate::options::ClusterOptions;
use crate::ports::reserve_addresses;
use crate::process::{CONFIG_FILE_NAME, PID_FILE_NAME, format_node_name};

const JOIN_TOKEN_LIFETIME_SECONDS: u64 = 600;
const MINIMUM_WORKER_THREADS: usize = 2;

/// Creates `node_count` nodes. `client.toml` is written last and marks the cluster as complete.
pub(crate) async fn create_cluster(options: &ClusterOptions, node_count: usize) -> Result<(), ClusterError> {
    let nodes = (0..node_count).map(|index| write_node_config(options, index, node_count));
    let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
    Ok(bootstrap::initialize_cluster(&options.fleet_name, &nodes, &options.directory).await?)
}

/// Creates the node at `index`, joins it to the running cluster and lists it in `client.toml`.
pub(crate) async fn add_node(options: &ClusterOptions, index: usize) -> Result<(), ClusterError> {
    let config_path = options.directory.join(CLIENT_CONFIG_FILE_NAME);
    let mut client_config = ClientConfig::load(&config_path)?;
    let node = write_node_config(options, index, index + 1)?;
    let request = CreateJoinToken { lifetime_seconds: JOIN_TOKEN_LIFETIME_SECONDS };
    let created: CreatedTokens = Client::new(&client_config)?.post_json(JOIN_TOKENS_PATH, &request).await?;
    let invitation =
        ClientConfig { token: created.tokens.into_iter().next().map(|created| created.token), ..client_config.clone() };
    bootstrap::join_cluster(&invitation, &node).await?;
    client_config.endpoints.push(format!("https://{}", node.description.api_address));
    cbb_api::write_secret_file(&config_path, client_config.to_toml().as_bytes()).map_err(attach_path(&config_path))
}

/// Writes `node.toml`, unless an interrupted attempt left one.
fn write_node_config(options: &ClusterOptions, index: usize, node_count: usize) -> Result<NewNode, ClusterError> {
    let name = format_node_name(index);
    let directory = options.directory.join(&name);
    let config_path = directory.join(CONFIG_FILE_NAME);
    if !config_path.exists() {
        std::fs::create_dir_all(&directory).map_err(attach_path(&directory))?;
        let mut table = build_node_settings(&directory, node_count)?;
        merge_tables(&mut table, &options.node_settings);
        let text = table.to_string();
        NodeConfig::parse(&text, &directory)?;
        cbb_api::write_secret_file(&config_path, text.as_bytes()).map_err(attach_path(&config_path))?;
    }
    let config = NodeConfig::load(&config_path)?;
    Ok(NewNode {
        description: NodeDescription {
            address: config.listen_address.to_string(),
            api_address: config.http.listen_address.to_string(),
            failure_domain: name.clone(),
            labels: Default::default(),
            name,
        },
        config,
    })
}

fn build_node_settings(directory: &Path, node_count: usize) -> Result<toml::Table, ClusterError> {
    let [address, api_address, loopback_address] = reserve_addresses(directory)?.map(|address| address.to_string());
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let worker_threads = (core_count / node_count).max(MINIMUM_WORKER_THREADS) as i64;
    // The nodes share the machine with each other and with their clients.
    let memory_mib = read_machine_memory_mib().unwrap_or(REFERENCE_MEMORY_MIB).min(REFERENCE_MEMORY_MIB).get();
    Ok(toml::toml! {
        identity_file = "identity.json"
        data_directory = "data"
        pid_file = PID_FILE_NAME
        listen_address = address
        worker_threads = worker_threads
        memory_mib = memory_mib

        [http]
        listen_address = api_address
        loopback_address = loopback_address
    })
}

/// Applies `overrides` to the settings of a `node.toml`, key by key at every depth.
pub fn merge_tables(base: &mut toml::Table, overrides: &toml::Table) {
    for (key, value) in overrides {
        match (base.get_mut(key), value) {
            (Some(toml::Value::Table(base)), toml::Value::Table(overrides)) => merge_tables(base, overrides),
            _ => drop(base.insert(key.clone(), value.clone())),
        }
    }
}
