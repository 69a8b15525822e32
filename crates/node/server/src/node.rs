//! Assembly of a node's components. Nothing here touches the machine except
//! through the [`Platform`], so a node also runs under deterministic simulation.

use std::sync::Arc;

use cbb_consensus::{Control, ControlOptions, supersede_diverged_state};
use cbb_format::NodeId;
use cbb_platform::{Platform, TaskGroup};
use cbb_protocol::Mesh;
use cbb_query::QueryEngine;
use cbb_replica::{NodeClock, Replica};
use cbb_stitch::{Stitcher, StitcherOptions};
use cbb_storage::{DiskHealth, Store};
use cbb_transparency::Transparency;

use crate::attestation_client::AttestationClient;
use crate::audit::{AuditLog, AuditOptions, SingleCopyFile};
use crate::certificates::CertificateError;
use crate::config::{NodeConfig, NodeConfigError};
use crate::history::History;
use crate::identity::list_seeds;
use crate::revocations::RevocationCheck;
use crate::status::Samples;
use crate::webhook::Webhook;
use crate::{IdentityFile, NodeIdentity};

/// A node could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The configuration cannot be used on this machine.
    #[error(transparent)]
    Config(#[from] NodeConfigError),
    /// The HTTP certificate could not be issued.
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    /// The control plane could not start.
    #[error(transparent)]
    Control(#[from] cbb_consensus::ControlError),
    /// The store could not be opened.
    #[error(transparent)]
    Store(#[from] cbb_storage::StoreError),
}

/// The running components of one node.
pub struct Node {
    /// The node's id.
    pub id: NodeId,
    /// Its settings.
    pub config: NodeConfig,
    /// Its key and seeds.
    pub identity: Arc<IdentityFile>,
    /// Its clock, disk, network and thread pools.
    pub platform: Platform,
    /// Calls to other nodes.
    pub mesh: Mesh,
    /// The registry and the shard map.
    pub control: Control,
    /// The segments on this node's disk.
    pub store: Store,
    /// The cold tier and retention.
    pub history: History,
    /// Ingest, replication and repair.
    pub replica: Replica,
    /// The transparency log.
    pub transparency: Transparency,
    /// Queries and exports.
    pub queries: QueryEngine,
    /// Checks citations against their targets.
    pub stitcher: Stitcher,
    /// The log of who did what.
    pub audit: AuditLog,
    pub revocations: Arc<RevocationCheck>,
    pub(crate) samples: Samples,
    pub(crate) started_at: tokio::time::Instant,
    pub tasks: TaskGroup,
}

impl Node {
    /// Starts every component. With an empty data directory, this waits until a seed answers.
    pub async fn start(
        mut platform: Platform,
        config: NodeConfig,
        identity: NodeIdentity,
    ) -> Result<Arc<Self>, StartError> {
        let clock = Arc::new(NodeClock::new(platform.clock.clone()));
        platform.clock = clock.clone();
        let (id, key) = (identity.membership.node_id, identity.get_signing_key());
        let mesh = Mesh::start(platform.clone(), id, key.clone(), &config.listen_address.to_string()).await;
        let mesh =
            mesh.map_err(|error| NodeConfigError::for_listener("listen_address", config.listen_address, error))?;
        identity.install_keys(&mesh);
        let bound_at = tokio::time::Instant::now();
        let seeds = identity.membership.seeds.clone();
        let control_options = ControlOptions {
            has_archive: config.archive.is_shared(),
            ..ControlOptions::new(id, config.get_control_directory(), seeds)
        };
        supersede_diverged_state(&platform, &control_options.directory, &config.get_superseded_directory()).await?;
        let control = Control::start(platform.clone(), mesh.clone(), control_options).await?;
        if control.get_state().fleet.id != identity.membership.fleet {
            let message = format!(
                "{} holds the data of another cluster; name an empty directory",
                config.data_directory.display()
            );
            return Err(NodeConfigError::for_key("data_directory", message).into());
        }

        let single_copy_path = config.identity_file.with_added_extension("audit");
        let single_copy_file =
            SingleCopyFile::open(platform.clone(), single_copy_path, identity.membership.fleet).await;

        let data_directory = &config.data_directory;
        let disk_since = crate::import::claim_disk(&platform, data_directory, id).await;
        let store = Store::open(platform.clone(), config.storage.to_options(data_directory, config.memory_mib)).await?;
        let history = History::start(&platform, &config, &control, &store)
            .map_err(|error| NodeConfigError::for_key("archive", error))?;
        let replica_options =
            cbb_replica::ReplicaOptions { disk_since, ..config.ingest.to_options(data_directory, &config.storage) };
        let replica = Replica::start(
            platform.clone(),
            clock.clone(),
            mesh.clone(),
            control.clone(),
            store.clone(),
            key.clone(),
            replica_options,
        );
        let stitcher = Stitcher::start(
            platform.clone(),
            mesh.clone(),
            control.clone(),
            store.clone(),
            replica.clone(),
            StitcherOptions::new(data_directory.join("stitch")),
        );
        let transparency = Transparency::start(
            platform.clone(),
            mesh.clone(),
            control.clone(),
            store.clone(),
            replica.clone(),
            config
                .injected_attestation_client
                .clone()
                .map_or_else(|| Arc::new(AttestationClient::default()) as _, |it| it.0),
        );
        let query_options = config.query.to_options(data_directory, config.memory_mib);
        cbb_spill::set_limits(query_options.get_spill_limits());
        let queries = QueryEngine::start(
            platform.clone(),
            mesh.clone(),
            control.clone(),
            store.clone(),
            replica.clone(),
            stitcher.get_verdicts(),
            query_options,
        );

        let identity = Arc::new(IdentityFile::new(platform.clone(), config.identity_file.clone(), identity));
        let tasks = TaskGroup::default();
        let (audit_clock, audit_control) = (clock.clone(), control.clone());
        let audit_options = AuditOptions {
            directory: data_directory.join(crate::audit::AUDIT_DIRECTORY_NAME),
            single_copy_file,
            started_at: bound_at,
            requires_two_copies: config.http.min_audit_copies == 2,
            isolation_limit: std::time::Duration::from_secs(config.http.limits.isolation_s.get().into()),
            is_clock_confirmed: Box::new(move || {
                audit_clock.get_lower_bound().is_some() || audit_control.get_status().has_sole_voter
            }),
        };
        let audit = AuditLog::start(
            platform.clone(),
            mesh.clone(),
            control.clone(),
            audit_options,
            history.state_archiver.objects.clone(),
            key.clone(),
            &tasks,
        );
        if let Some(webhook) = &config.webhook {
            tasks.spawn(Webhook::new(webhook)?.deliver_findings(control.clone()));
        }
        tasks.spawn(keep_membership_current(control.clone(), identity.clone()));
        let revocations = RevocationCheck::start(&platform, clock, &config, &control, &mesh, &tasks).await;
        let node = Arc::new(Self {
            id,
            config,
            identity,
            platform,
            mesh,
            control,
            store,
            history,
            replica,
            transparency,
            queries,
            stitcher,
            audit,
            revocations,
            samples: Samples::default(),
            started_at: tokio::time::Instant::now(),
            tasks,
        });
        crate::status::start_reporting(&node);
        crate::operations::start(&node);
        crate::history::connect_node(&node);
        let weak_node = Arc::downgrade(&node);
        node.control.set_serving_check(move || weak_node.upgrade().is_some_and(|node| node.replica.can_join_shards()));
        let weak_node = Arc::downgrade(&node);
        node.control.set_store_check(move || {
            weak_node.upgrade().is_some_and(|node| node.store.get_health() != DiskHealth::Healthy)
        });
        Ok(node)
    }

    /// Returns the time of the [`NodeClock`], in nanoseconds since 1970. It can be unconfirmed, so a change
    /// whose time decides anything uses [`Self::wait_for_confirmed_time`].
    pub fn get_wall_time(&self) -> i64 {
        self.platform.clock.get_wall_time()
    }

    /// Returns whether the node has caught up with its peers.
    pub fn is_ready(&self) -> bool {
        let status = self.control.get_status();
        // Three nodes that are up must survive the loss of one disk, so they must have shared out the votes.
        let state = self.control.get_state();
        let active_nodes =
            state.nodes.iter_members().filter(|node| node.status == cbb_control_state::NodeStatus::Active);
        let live_nodes = active_nodes.filter(|node| self.control.is_node_live(node.id));
        let awaits_voters = status.has_sole_voter && live_nodes.count() >= 3;
        let awaits_restoration =
            state.is_being_restored() && state.nodes.iter_members().all(|node| self.control.is_node_live(node.id));
        status.can_vote
            && !awaits_voters
            && !awaits_restoration
            && self.history.state_archiver.has_recovered_superseded_states.load(std::sync::atomic::Ordering::Relaxed)
            && status.leader.is_some()
            && self.audit.count_missing_chains().is_some()
            && self.replica.get_status().recovering_shards.is_empty()
    }

    /// Stops every component, those that accept work first.
    pub async fn shut_down(&self) {
        self.tasks.stop();
        self.audit.shut_down().await;
        self.transparency.shutdown();
        self.history.archive.shutdown();
        self.replica.shutdown();
        self.stitcher.shutdown().await;
        self.control.shutdown().await;
        self.mesh.shutdown();
        self.store.close().await;
    }
}

/// Copies changes of the membership into the identity file, so that the node
/// still finds the cluster if it loses its disk after its first peers have left.
async fn keep_membership_current(control: Control, identity: Arc<IdentityFile>) {
    const CATCH_UP_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
    // Until then the state may be older than the file.
    while !control.has_caught_up() {
        tokio::time::sleep(CATCH_UP_POLL_INTERVAL).await;
    }
    let mut states = control.subscribe();
    loop {
        let state = states.borrow_and_update().clone();
        let (seeds, current) = (list_seeds(&state), identity.get());
        let own_address = state.nodes.get(control.get_node_id()).map(|node| node.api_address.clone());
        let certificates = state.access.later_authorities.iter().map(|authority| &authority.certificate);
        let has_new_authority = certificates.len() > 0
            && certificates.ne(current.membership.later_authorities.iter().map(|authority| &authority.certificate));
        if let Some(api_address) = own_address
            && (has_new_authority
                || (&seeds, &api_address) != (&current.membership.seeds, &current.membership.api_address))
        {
            let update = identity.update(|NodeIdentity { membership, .. }| {
                (membership.seeds, membership.api_address) = (seeds, api_address);
                membership.later_authorities = crate::certificates::list_later_authorities(&state);
            });
            if let Err(error) = update.await {
                tracing::warn!(%error, "cannot update the membership in identity_file");
            }
        }
        let is_changed = |next: &Arc<cbb_control_state::ControlState>| {
            !next.nodes.ptr_eq(&state.nodes)
                || !Arc::ptr_eq(&next.access.later_authorities, &state.access.later_authorities)
        };
        if states.wait_for(is_changed).await.is_err() {
            return;
        }
    }
}
