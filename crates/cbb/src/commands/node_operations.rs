//! The subcommands of `cbb node` that operate a running cluster.

use std::time::Duration;

use cbb_api::operations::*;
use cbb_api::{ApiError, Client, ErrorCode, Request};
use cbb_format::PublicKey;
use tokio::time::Instant;

use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};
use crate::input::{parse_duration_seconds, parse_label};
use crate::output::{ListFormat, print_json, print_line, print_table};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the nodes with their roles, shards and state
    List {
        #[arg(long, value_enum, default_value_t)]
        format: ListFormat,
    },
    /// Exit 0 if recording, queries and the control plane continue without the node, and 3 if not
    SafeToStop {
        /// The node's name
        node: String,
        /// Wait up to this long for that, such as 10m
        #[arg(long, value_name = "DURATION", value_parser = parse_duration_seconds)]
        wait: Option<u64>,
    },
    /// Move the node's shards and its vote to other nodes, and wait until it holds nothing
    Drain {
        #[command(flatten)]
        target: WaitArguments,
        /// Return once the drain has started
        #[arg(long, conflicts_with = "timeout")]
        no_wait: bool,
    },
    /// End a drain, so that the node receives shards again
    Activate {
        /// The node's name
        node: String,
    },
    /// Wait until the node may stop, then until it has returned with a new disk and refilled it
    ReplaceDisk(WaitArguments),
    /// Declare a stopped node's data gone, so that no node waits for it; works without a majority
    DeclareLost {
        /// The node's name
        node: String,
    },
    /// Remove a drained or lost node for good; waits until a lost node's shards have moved
    Remove(WaitArguments),
    /// Verify and save what a copy of a node's data directory holds; repeatable, and never changes DIR
    Import {
        /// The data_directory of a stopped node of this cluster, or a copy of it
        #[arg(value_name = "DIR")]
        directory: std::path::PathBuf,
    },
    /// End a pending import whose disks are gone, and record the possible loss
    AbandonImport {
        /// The import's name, as `cbb status` shows it
        name: String,
    },
    /// Change the given properties of a node; its shards move if they must
    Update {
        /// The node's name
        node: String,
        /// Where robots and nodes reach it
        #[arg(long, value_name = "HOST:PORT")]
        address: Option<String>,
        /// Where clients reach its HTTP API
        #[arg(long, value_name = "HOST:PORT")]
        api_address: Option<String>,
        /// Its rack, room or zone
        #[arg(long, value_name = "NAME")]
        failure_domain: Option<String>,
        /// Replaces its labels; may repeat, and removes all labels without a value
        #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label, num_args = 0..=1)]
        labels: Option<Vec<(String, String)>>,
    },
    /// Make a running node replace its key
    RotateKey {
        /// The node's name
        node: String,
    },
}

#[derive(clap::Args)]
pub struct WaitArguments {
    /// The node's name
    node: String,
    /// Exit 3 if it takes longer, such as 30m; the cluster continues regardless
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_seconds)]
    timeout: Option<u64>,
}

/// Polls until a deadline, and prints on stderr what it is waiting for whenever that changes.
struct Poller(Option<Instant>);

impl Poller {
    fn new(timeout_seconds: Option<u64>) -> Self {
        Self(timeout_seconds.and_then(|seconds| Instant::now().checked_add(Duration::from_secs(seconds))))
    }

    /// Returns whether `list_obstacles` returned an empty list before the deadline.
    async fn wait_until_clear(
        &self,
        list_obstacles: impl AsyncFn() -> anyhow::Result<Vec<String>>,
    ) -> anyhow::Result<bool> {
        let mut previous = Vec::new();
        loop {
            let obstacles = list_obstacles().await?;
            obstacles
                .iter()
                .filter(|obstacle| !previous.contains(*obstacle))
                .for_each(|obstacle| eprintln!("{obstacle}"));
            if obstacles.is_empty() || self.0.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(obstacles.is_empty());
            }
            previous = obstacles;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

pub async fn run(command: Command, context: &CommandContext) -> CommandResult {
    let client = &context.create_client()?;
    let (is_complete, message) = match command {
        Command::List { format } => {
            return print_nodes(&client.get_json(NODES_PATH).await?, format);
        }
        Command::SafeToStop { node, wait } => {
            let poller = Poller::new(wait.or(Some(0)));
            let is_safe = poller.wait_until_clear(async || list_stop_blockers(client, &node).await).await?;
            (is_safe, format!("It is {} to stop {node}.", if is_safe { "safe" } else { "not safe" }))
        }
        Command::Drain { target: WaitArguments { node, timeout }, no_wait } => {
            change_membership(client, &node, MembershipAction::Drain).await?;
            let list_remains = async || list_drain_remains(client, &node).await;
            match !no_wait && Poller::new(timeout).wait_until_clear(list_remains).await? {
                true => (true, format!("{node} is drained. `cbb node remove` removes it for good.")),
                false => (no_wait, format!("{node} is draining.")),
            }
        }
        Command::Activate { node } => {
            change_membership(client, &node, MembershipAction::Activate).await?;
            (true, format!("{node} is active."))
        }
        Command::ReplaceDisk(WaitArguments { node, timeout }) => {
            match replace_disk(client, &node, Poller::new(timeout)).await? {
                true => (true, format!("{node} has refilled its disk.")),
                false => (false, format!("{node} has not refilled its disk yet.")),
            }
        }
        Command::DeclareLost { node } => {
            change_membership(client, &node, MembershipAction::DeclareLost).await?;
            (true, format!("{node} is declared lost. Its shards move to any spare nodes; then remove it."))
        }
        Command::Remove(WaitArguments { node, timeout }) => {
            match Poller::new(timeout).wait_until_clear(async || try_removal(client, &node).await).await? {
                true => (
                    true,
                    format!(
                        "{node} is removed. Stop its process. To stop trusting the keys on its disks, run `cbb \
                         discover` for each client.toml and `cbb log rotate-key`, and replace the archive's \
                         credentials. Then take a new backup."
                    ),
                ),
                false => (false, format!("{node} is not removed yet.")),
            }
        }
        Command::Import { directory } => return super::node_import::run(&directory, client).await,
        Command::AbandonImport { name } => {
            client.post_json::<()>(ABANDON_IMPORT_PATH, &PendingImportName { name: name.clone() }).await?;
            (true, format!("Import {name} is abandoned. `cbb findings` names what can be lost."))
        }
        Command::Update { node, address, api_address, failure_domain, labels } => {
            let labels = labels.map(FromIterator::from_iter);
            let change = NodeChange { node, address, api_address, failure_domain, labels };
            client.post_json::<()>(UPDATE_NODE_PATH, &change).await?;
            (true, format!("{} is updated.", change.node))
        }
        Command::RotateKey { node } => {
            let rotation = KeyRotation { old_key: fetch_node(client, &node).await?.public_key, node };
            let new_key: PublicKey = client.post_json(ROTATE_NODE_KEY_PATH, &rotation).await?;
            (true, format!("{} now has key {new_key}. Take a new backup.", rotation.node))
        }
    };
    print_line(message)?;
    Ok(if is_complete { ExitStatus::Success } else { ExitStatus::Incomplete })
}

async fn change_membership(client: &Client, node: &str, action: MembershipAction) -> anyhow::Result<()> {
    Ok(client.post_json(MEMBERSHIP_PATH, &MembershipChange { node: node.to_owned(), action }).await?)
}

/// Removes the node `name`, or returns why the cluster is not ready for that yet.
async fn try_removal(client: &Client, name: &str) -> anyhow::Result<Vec<String>> {
    match change_membership(client, name, MembershipAction::Remove).await {
        Err(error) if error.downcast_ref().and_then(ApiError::get_code) == Some(ErrorCode::Unavailable) => {
            Ok(vec![error.to_string()])
        }
        result => result.map(|()| Vec::new()),
    }
}

async fn fetch_node(client: &Client, name: &str) -> anyhow::Result<NodeInfo> {
    let list: NodeList = client.get_json(NODES_PATH).await?;
    let node = list.nodes.into_iter().find(|node| node.name == name);
    Ok(node.ok_or_else(|| BadInput::new(format!("unknown node {name:?}; `cbb node list` shows the nodes")))?)
}

async fn list_stop_blockers(client: &Client, node: &str) -> anyhow::Result<Vec<String>> {
    let check: StopCheck = client.fetch_json(&Request::get(STOP_CHECK_PATH).with_parameter("node", Some(node))).await?;
    Ok(check.reasons)
}

async fn list_drain_remains(client: &Client, name: &str) -> anyhow::Result<Vec<String>> {
    let node = fetch_node(client, name).await?;
    anyhow::ensure!(node.membership == "draining", "{name} is no longer draining, but {}", node.membership);
    let Some(NodeHealth { foreign_robot_count, foreign_audit_chain_count: chain_count, .. }) = node.health else {
        return Ok(vec![format!("{name} does not report what it still stores; if it is dead, declare it lost")]);
    };
    Ok(vec![match (node.shard_count, foreign_robot_count) {
        (0, 0) if chain_count > 0 => format!("{name} is handing over {chain_count} chain(s) of the audit log"),
        (0, 0) if node.role == "follower" => return Ok(Vec::new()),
        (0, 0) => format!("{name} still votes; the control plane needs three other nodes"),
        (0, robot_count) => format!("{name} is handing over the data of {robot_count} robot(s)"),
        (shard_count, _) => format!("{name} still has {shard_count} shard(s)"),
    }])
}

async fn replace_disk(client: &Client, name: &str, poller: Poller) -> anyhow::Result<bool> {
    let incarnation = fetch_node(client, name).await?.health.map(|health| health.incarnation);
    let list_blockers = async || {
        let mut blockers = list_stop_blockers(client, name).await?;
        // Data of shards that have moved away may have no other complete copy yet.
        let health = fetch_node(client, name).await?.health;
        if health.is_some_and(|health| health.is_writable && health.foreign_robot_count > 0) {
            blockers.push(format!("{name} is handing over the data of shards that have moved"));
        }
        Ok(blockers)
    };
    if !poller.wait_until_clear(list_blockers).await? {
        return Ok(false);
    }
    print_line(format!("Stop {name}, give it an empty data directory, keep its identity file, and start it."))?;
    let list_remains = async || {
        let health = fetch_node(client, name).await?.health;
        Ok(vec![match health.filter(|health| Some(health.incarnation) != incarnation) {
            None => format!("waiting for {name} to restart"),
            Some(health) if health.can_vote && health.incomplete_shards.is_empty() => {
                return Ok(Vec::new());
            }
            Some(health) => format!("{name} is refilling {} shard(s)", health.incomplete_shards.len()),
        }])
    };
    poller.wait_until_clear(list_remains).await
}

fn print_nodes(list: &NodeList, format: ListFormat) -> CommandResult {
    let format_row = |node: &NodeInfo| {
        let state = match &node.health {
            None => "down",
            Some(health) if health.can_vote && health.incomplete_shards.is_empty() => "up",
            Some(_) => "recovering",
        };
        let (shard_count, load) = (node.shard_count.to_string(), node.load.to_string());
        [&*node.name, state, &node.membership, &node.role, &node.failure_domain, &node.address, &shard_count, &load]
            .map(str::to_owned)
    };
    match format {
        ListFormat::Json => print_json(list)?,
        ListFormat::Table => print_table(
            ["NODE", "STATE", "MEMBERSHIP", "ROLE", "FAILURE DOMAIN", "ADDRESS", "SHARDS", "EVENTS/S"],
            list.nodes.iter().map(format_row),
        )?,
    }
    Ok(ExitStatus::Success)
}
