//! The path from a robot's socket to its acknowledgement.

mod declarations;
mod holes;
mod pipeline;
mod registration;
mod session;
mod session_table;
mod verification;

use std::sync::Arc;

pub use self::pipeline::SubmitError;
pub use self::session_table::ConnectedRobot;
use crate::context::Context;

pub(crate) struct Ingest {
    pub sessions: session_table::SessionTable,
    pipelines: pipeline::Pipelines,
    registrations: registration::Registrations,
}

impl Ingest {
    pub fn new(event_loop_count: usize) -> (Self, pipeline::Queues) {
        let (pipelines, queues) = pipeline::Pipelines::new(event_loop_count);
        (Self { sessions: Default::default(), pipelines, registrations: Default::default() }, queues)
    }
}

pub(crate) fn start(context: &Arc<Context>, queues: pipeline::Queues) {
    pipeline::start(context, queues);
    registration::start(context);
    holes::start(context);
    session_table::start(context);
    let handler_context = context.clone();
    context.mesh.set_robot_handler(move |connection| {
        handler_context.tasks.spawn(session::serve_robot(handler_context.clone(), connection));
    });
}
