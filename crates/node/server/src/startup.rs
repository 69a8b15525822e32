//! Assembly of a node's components. Nothing here touches the machine except
//! through the [`Platform`], so a node also runs under deterministic simulation.

use std::sync::Arc;

use cbb_consensus::{Control, ControlOptions, supersede_diverged_state};
use cbb_platform::{JobHandle, Platform, RedirectingNetwork, TaskGroup};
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
use crate::identity::list_seeds;
use crate::node::Node;
use crate::node_state::samples::Samples;
use crate::revocations::RevocationCheck;
use crate::webhook::{Webhook, WebhookClient};
use crate::{IdentityFile, NodeIdentity};

impl Node {
    /// Starts every component. With an empty data directory, this waits until a seed answers.
    pub async fn start(
        mut platform: Platform,
        config: NodeConfig,
        identity: NodeIdentity,
    ) -> Result<Arc<Self>, StartError> {
        let clock = Arc::new(NodeClock::new(platform.clock.clone()));
        platform.clock = clock.clone();
        platform.jobs = Arc::default();
        let replacements = config.moved_addresses.clone();
        platform.network = Arc::new(RedirectingNetwork { network: platform.network, replacements });
        let (id, key) = (identity.membership.node_id, identity.get_signing_key());
        let mesh = Mesh::start(platform.clone(), id, key.clone(), &config.listen_address.to_string()).await;
        let mesh = mesh.map_err(|source| StartError::Listen {
            key: "listen_address",
            address: config.listen_address,
            source,
        })?;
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
        let disk_since = crate::import::claim_disk(&platform, &config, id).await;
        let store = Store::open(platform.clone(), config.storage.to_options(data_directory, config.memory_mib)).await?;
        let (history, cluster) = crate::history::start_history(&platform, &config, &control, &store)
            .map_err(|error| NodeConfigError::for_key("archive", error))?;
        let bundle_stores = crate::case_host::open_stores(&platform, &config, &control.get_state().fleet, &history)?;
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
                .map_or_else(|| Arc::new(AttestationClient::default()) as _, |client| client.0),
        );
        let query_options = config.query.to_options(data_directory, config.memory_mib);
        cbb_spill::set_limits(query_options.get_spill_limits());
        let queries = QueryEngine::start(
            platform.clone(),
            mesh.clone(),
            control.clone(),
            store.clone(),
            replica.clone(),
            (stitcher.get_verdicts(), transparency.clone()),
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
        let webhook_client = Arc::new(WebhookClient::new(config.webhook.as_ref())?);
        if let Some(webhook) = &config.webhook {
            tasks.spawn(Webhook { client: webhook_client.clone(), url: webhook.parse_url()? }.deliver_findings(
                control.clone(),
                platform.jobs.register("webhook", "the delivery of findings to webhook.url has failed"),
            ));
        }
        tasks.spawn(keep_membership_current(
            control.clone(),
            identity.clone(),
            platform.jobs.register("identity_file", "the update of identity_file has failed"),
        ));
        let revocations = RevocationCheck::start(&platform, clock, &config, &control, &mesh, &tasks).await;
        let table_components = cbb_tables::Components {
            platform: platform.clone(),
            control: control.clone(),
            replica: replica.clone(),
            queries: queries.clone(),
            transparency: transparency.clone(),
            objects: history.plain_objects.clone(),
        };
        let tables = cbb_tables::Tables::start(table_components, &tasks);
        let node = Arc::new(Self {
            id,
            config,
            identity,
            platform,
            mesh,
            control,
            store,
            history,
            bundle_stores,
            replica,
            transparency,
            queries,
            tables,
            stitcher,
            audit,
            revocations,
            samples: Samples::default(),
            started_at: tokio::time::Instant::now(),
            tasks,
        });
        crate::status::start_reporting(&node);
        crate::operations::start(&node);
        crate::history::connect_node(&node, &cluster);
        crate::case_host::start_cases(&node, webhook_client);
        let weak_node = Arc::downgrade(&node);
        node.control.set_serving_check(move || weak_node.upgrade().is_some_and(|node| node.replica.can_join_shards()));
        let weak_node = Arc::downgrade(&node);
        node.control.set_store_check(move || {
            weak_node.upgrade().is_some_and(|node| node.store.get_health() != DiskHealth::Healthy)
        });
        Ok(node)
    }
}

/// A node could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The configuration cannot be used on this machine.
    #[error(transparent)]
    Config(#[from] NodeConfigError),
    /// An address is in use or not assigned yet, which a later start may find otherwise.
    #[error("cannot listen on {address}; `{key}` needs a free port on an address of this machine")]
    Listen {
        /// The address's key in `node.toml`.
        key: &'static str,
        /// The address.
        address: std::net::SocketAddr,
        /// The cause.
        source: std::io::Error,
    },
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

/// Copies changes of the membership into the identity file, so that the node
/// still finds the cluster if it loses its disk after its first peers have left.
pub(crate) async fn keep_membership_current(control: Control, identity: Arc<IdentityFile>, job: JobHandle) {
    const RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);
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
            if let Err(error) = job.run(update).await {
                tracing::warn!(%error, "cannot update the membership in identity_file");
                tokio::time::sleep(RETRY_INTERVAL).await;
                continue;
            }
        }
        job.clear_failure();
        let is_changed = |next: &Arc<cbb_control_state::ControlState>| {
            !next.nodes.ptr_eq(&state.nodes)
                || !Arc::ptr_eq(&next.access.later_authorities, &state.access.later_authorities)
        };
        if states.wait_for(is_changed).await.is_err() {
            return;
        }
    }
}
