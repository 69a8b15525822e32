//! The path from a robot's socket to its acknowledgement.

mod captures;
mod declarations;
mod disputed_chains;
mod holes;
mod imported_records;
mod live_loops;
mod named_robots;
mod pipeline;
mod positions;
mod proposals;
mod redirection;
mod registration;
mod revoked_copies;
mod salvage;
mod session;
mod session_table;
mod socket_turns;
mod stored_proofs;
mod substitute_chains;
mod unserved_backlog;
mod verification;

use std::sync::Arc;

use self::captures::Captures;
use self::holes::HoleReporter;
use self::imported_records::RecordImporter;
use self::pipeline::{Pipelines, UploadProcessor};
use self::proposals::Proposals;
use self::registration::Registrar;
use self::salvage::SegmentSalvager;
use self::session::RobotServer;
use self::session_table::SessionTable;
use self::stored_proofs::StoredProofs;
use self::unserved_backlog::BacklogMonitor;
use self::verification::SegmentVerifier;
use crate::findings::Reporter;
use crate::local_node::LocalNode;
use crate::quarantine::Quarantine;
use crate::quorum::QuorumWriter;
use crate::repair::Inventories;
use crate::scheduler::start_controller;
use crate::time::TimeSource;
use crate::unchecked_robots::UncheckedRobots;

pub use self::captures::{HeldPayloads, RequestedPayloads};
pub use self::imported_records::Trust;
pub use self::session_table::ConnectedRobot;
pub(crate) use self::session_table::prioritize;

/// The components of the ingest path that the rest of the node calls.
pub(crate) struct Ingest {
    pub sessions: Arc<SessionTable>,
    pub captures: Arc<Captures>,
    pub proposals: Arc<Proposals>,
    pub importer: Arc<RecordImporter>,
    pub salvager: Arc<SegmentSalvager>,
}

impl Ingest {
    /// Assembles the ingest path, and starts accepting the connections of robots.
    pub fn start(
        node: &Arc<LocalNode>,
        time: &Arc<TimeSource>,
        reporter: &Arc<Reporter>,
        quarantine: &Arc<Quarantine>,
        quorum: &Arc<QuorumWriter>,
        inventories: &Arc<Inventories>,
        unchecked_robots: &Arc<UncheckedRobots>,
    ) -> Self {
        let sessions = Arc::<SessionTable>::default();
        let captures = Captures::new(node, &sessions);
        let proposals = Proposals::new(node, time);
        let verifier = SegmentVerifier::new(node, time, &proposals);
        let holes = HoleReporter::new(node, reporter, inventories);
        let registrar = Registrar::new(node, reporter, &proposals, &verifier, &holes, quarantine);
        let (pipelines, queues) = Pipelines::new(node.platform.executor.count_event_loops());
        let uploads = UploadProcessor::new(node, time, reporter, quorum, &verifier, &registrar, pipelines);
        let backlog_monitor = BacklogMonitor::new(node, &sessions, &holes);
        let server = RobotServer::new(node, time, reporter, &sessions, &captures, &uploads, &backlog_monitor);

        start_controller(node, uploads.live_admission.clone(), server.clone());
        server.site_budgets.start(node);
        pipeline::start(&uploads, queues);
        proposals::start(&proposals);
        stored_proofs::start(&StoredProofs::new(node, unchecked_robots, &proposals, &verifier, &registrar));
        holes::start(&holes);
        unserved_backlog::start(&backlog_monitor);
        session_table::start(node, &sessions);
        captures::start(&captures);
        redirection::start(node);
        let tasks = node.tasks.clone();
        node.mesh.set_robot_handler(move |connection| tasks.spawn(session::serve_robot(server.clone(), connection)));
        Self {
            importer: RecordImporter::new(node, time, quorum, &proposals, &verifier, &registrar),
            salvager: SegmentSalvager::new(node, quorum, &verifier, &registrar),
            sessions,
            captures,
            proposals,
        }
    }
}
