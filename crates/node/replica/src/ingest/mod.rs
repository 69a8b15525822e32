//! The path from a robot's socket to its acknowledgement.

mod admission;
mod backlog_scheduler;
mod declarations;
mod holes;
mod overload;
mod pipeline;
mod registration;
mod session;
mod session_table;
mod verification;

use std::sync::Arc;

pub use self::pipeline::SubmitError;
pub use self::session_table::ConnectedRobot;
use crate::ReplicaOptions;
use crate::context::Context;

pub(crate) struct Ingest {
    pub sessions: session_table::SessionTable,
    admission: admission::Admission,
    pipelines: pipeline::Pipelines,
    registrations: registration::Registrations,
}

impl Ingest {
    pub fn new(options: &ReplicaOptions, event_loop_count: usize) -> (Self, pipeline::Queues) {
        let (pipelines, queues) = pipeline::Pipelines::new(event_loop_count);
        let admission = admission::Admission::new(options);
        (Self { sessions: Default::default(), admission, pipelines, registrations: Default::default() }, queues)
    }
}

pub(crate) fn start(context: &Arc<Context>, queues: pipeline::Queues) {
    pipeline::start(context, queues);
    registration::start(context);
    holes::start(context);
    overload::start(context);
    session_table::start(context);
    let handler_context = context.clone();
    context.mesh.set_robot_handler(move |connection| {
        handler_context.tasks.spawn(session::serve_robot(handler_context.clone(), connection));
    });
}
