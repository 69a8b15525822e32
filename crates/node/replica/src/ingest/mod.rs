//! The path from a robot's socket to its acknowledgement.

mod declarations;
mod disputed_chains;
mod holes;
mod imported_records;
mod pipeline;
mod positions;
mod proposals;
mod redirection;
mod registration;
mod revoked_copies;
mod session;
mod session_table;
mod socket_turns;
mod stored_proofs;
mod unserved_backlog;
mod verification;

use std::sync::Arc;

pub use self::imported_records::Trust;
pub use self::pipeline::SubmitError;
pub(crate) use self::pipeline::Upload;
pub use self::session_table::ConnectedRobot;
pub(crate) use self::stored_proofs::list_rotating_robots;
use crate::context::Context;

pub(crate) struct Ingest {
    pub sessions: session_table::SessionTable,
    pipelines: pipeline::Pipelines,
    /// One for each live event loop.
    socket_turns: Vec<socket_turns::SocketTurns>,
    pub unchecked_robots: stored_proofs::UncheckedRobots,
    proposals: proposals::Proposals,
    declarations: holes::UndecidedDeclarations,
    deferred_chains: registration::DeferredChains,
}

impl Ingest {
    pub fn new(event_loop_count: usize) -> (Self, pipeline::Queues) {
        let (pipelines, queues) = pipeline::Pipelines::new(event_loop_count);
        let ingest = Self {
            sessions: Default::default(),
            pipelines,
            socket_turns: (0..event_loop_count).map(|_| Default::default()).collect(),
            unchecked_robots: Default::default(),
            proposals: Default::default(),
            declarations: Default::default(),
            deferred_chains: Default::default(),
        };
        (ingest, queues)
    }
}

pub(crate) fn start(context: &Arc<Context>, queues: pipeline::Queues) {
    pipeline::start(context, queues);
    proposals::start(context);
    stored_proofs::start(context);
    holes::start(context);
    unserved_backlog::start(context);
    session_table::start(context);
    redirection::start(context);
    let handler_context = context.clone();
    context.mesh.set_robot_handler(move |connection| {
        handler_context.tasks.spawn(session::serve_robot(handler_context.clone(), connection));
    });
}
