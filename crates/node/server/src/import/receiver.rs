//! A member's side of an import.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_consensus::{Control, ControlError};
use cbb_control_state::{
    Annotation, Command, ConditionalCommand, ControlState, DiskOwner, ImportCommand, LineageCommand, Precondition,
    QUORUM_SIZE, RECOVERY_PASS_COUNT,
};
use cbb_format::{
    Finding, FindingKind, FleetId, NodeId, RobotId, SequenceSet, StoredRecord, StreamClass, StreamKey, Summary,
};
use cbb_platform::WorkClass;
use cbb_replica::{ForeignStream, Trust};
use futures::{StreamExt, TryStreamExt, stream};

use super::missing_payloads::{can_lack_payloads, find_missing_payloads, restore_payloads};
use super::protocol::{ImportError, ImportRequest, ImportResponse, PendingClosure};
use super::sender::find_quorum_sequences;
use crate::Node;

/// Keeps one node's proposals far below the limit of its queue.
const COMMANDS_PER_BATCH: usize = 1024;
/// How many requests of a batch, or comparisons of findings, run at a time.
const MAX_CONCURRENT_STEPS: usize = 16;
const OBSOLETE_LOSS_NOTE: &str = "an import has returned what this finding names";

/// Runs independent steps of the import `name`, which an administrator or a member sends.
pub async fn handle_batch(
    node: &Node,
    name: &str,
    requests: Vec<ImportRequest>,
) -> Result<Vec<ImportResponse>, ImportError> {
    node.control.confirm_version_across_election().await?;
    let steps = Vec::from_iter(requests.into_iter().map(|request| handle_request(node, name, request)));
    stream::iter(steps).buffered(MAX_CONCURRENT_STEPS).try_collect().await
}

async fn handle_request(node: &Node, name: &str, request: ImportRequest) -> Result<ImportResponse, ImportError> {
    let (state, mut response) = (node.control.get_state(), ImportResponse::default());
    match request {
        ImportRequest::Begin { fleet, mut robots, chains } => {
            fleet.map_or(Ok(()), |fleet| check_fleet(&state, fleet))?;
            robots.extend(chains.iter().filter_map(|chain| Some(state.robots.get_by_chain(chain)?.name.clone())));
            let command = ImportCommand::Begin { name: name.to_owned(), robots, time: node.get_wall_time() };
            node.control.propose(Command::Import(command)).await?;
        }
        ImportRequest::Merge { .. }
        | ImportRequest::Save(_)
        | ImportRequest::CloseGaps { .. }
        | ImportRequest::SaveAuditChain { .. }
            if state.imports.get(name).is_none() =>
        {
            return Err(ImportError::Invalid(format!("import {name} has ended meanwhile; repeat it")));
        }
        ImportRequest::Merge { state: imported, owner } => {
            check_fleet(&state, imported.fleet.id)?;
            let imported = Arc::from(imported);
            response.refused_changes = merge_state(node, &imported, owner).await?;
            if response.refused_changes.is_empty()
                && let Command::Lineage(LineageCommand::MergeHistory(history)) =
                    imported.create_merge_history_command(owner)
            {
                response.pending_closure = Some(PendingClosure {
                    history,
                    merged_at: node.control.get_state().get_head(),
                    tolerates_omissions: state.find_own_restoration(&imported).is_none(),
                });
            }
            // A restoration waits for the state of each disk, and its replicas then copy the records from that disk.
            if let Some(closure) = response.pending_closure.take_if(|_| state.is_being_restored()) {
                node.control.propose(Command::Lineage(LineageCommand::MergeHistory(closure.history))).await?;
            }
            response.fork_era = state.find_fork_era(&imported);
            // The log of this history can have records that only lost replicas hold.
            response.needs_log = response.fork_era.is_none() && !state.is_being_restored();
            if let Some(command) = node.control.get_state().create_log_command(&imported) {
                node.control.propose(command).await?;
                response.needs_log = true;
            }
        }
        ImportRequest::CloseGaps { history, merged_at } => {
            if !state.contains_mark(&merged_at) {
                return Err(ImportError::Invalid(format!(
                    "the cluster was rolled back during import {name}; repeat it"
                )));
            }
            node.control.propose(Command::Lineage(LineageCommand::MergeHistory(history))).await?;
        }
        ImportRequest::ReadObject { object, range } => {
            response.object_bytes = Some(node.history.archive.read_shared_object(&object, range).await);
        }
        ImportRequest::AddLogChains(chains) => {
            node.control.propose(Command::Import(ImportCommand::AddLogChains(chains))).await?;
        }
        ImportRequest::SaveAuditChain { chain, bytes } => {
            response
                .refused_changes
                .extend(node.audit.import_chain(chain, bytes).await.map_err(ImportError::Unavailable)?);
        }
        ImportRequest::AddRevocationHeads(heads) => {
            propose_commands(&node.control, state.revocation_heads.list_add_commands(heads)).await?;
        }
        request => return handle_transfer(node, name, request, Trust::Member).await,
    }
    Ok(response)
}

/// Runs one of the steps that a removed node may request too.
pub(super) async fn handle_transfer(
    node: &Node,
    name: &str,
    request: ImportRequest,
    trust: Trust,
) -> Result<ImportResponse, ImportError> {
    let mut response = ImportResponse::default();
    match request {
        ImportRequest::Begin { .. }
        | ImportRequest::Merge { .. }
        | ImportRequest::CloseGaps { .. }
        | ImportRequest::ReadObject { .. }
        | ImportRequest::AddRevocationHeads(_)
        | ImportRequest::AddLogChains(_)
        | ImportRequest::SaveAuditChain { .. } => {
            return Err(ImportError::Invalid("a removed node cannot change the registry or the audit log".to_owned()));
        }
        ImportRequest::Compare(stream) => {
            let state = node.control.get_state();
            if let Some(robot) = state.robots.get_by_chain(&stream.chain).filter(|_| trust == Trust::Member) {
                response
                    .revocation_times
                    .extend(robot.keys.iter().filter_map(|key| Some(key.revocation.as_ref()?.time)));
            }
            let (chain, is_archived) = (stream.chain, !stream.archived.is_empty());
            response.can_lack_payloads = can_lack_payloads(&state);
            response.replicas = node.replica.compare_stream(stream).await;
            // The sender would otherwise copy the stream's whole history out of the archive.
            if is_archived && response.replicas.len() < QUORUM_SIZE && state.robots.get_by_chain(&chain).is_some() {
                return Err(ImportError::Unavailable(format!("no quorum has compared chain {chain} with the archive")));
            }
        }
        ImportRequest::Save(bytes) => {
            let records = StoredRecord::parse_all(&bytes).map_err(|error| ImportError::Invalid(error.to_string()))?;
            let chain =
                records.first().map(|record| record.get_summary().stream.chain).filter(|_| trust == Trust::Member);
            if let Some(robot) = chain.and_then(|chain| node.control.get_state().find_log_chain_robot(&chain)) {
                return save_log_records(node, robot, records).await.map(|()| response);
            }
            let result = node.replica.import_records(records, trust, &format!("import {name}")).await;
            response.refused_ranges = result.map_err(|error| ImportError::Unavailable(error.to_string()))?;
        }
        ImportRequest::FindMissingPayloads { stream, sequences } => {
            response.missing_payloads = find_missing_payloads(node, stream, sequences).await?;
        }
        ImportRequest::RestorePayloads { stream, records } => {
            response.refused_changes.extend(restore_payloads(node, stream, records).await);
        }
        ImportRequest::Finish { complete_disk, fork_eras } => {
            annotate_obsolete_losses(node).await?;
            let state = node.control.get_state();
            let is_awaited = |owner: NodeId| state.imports.iter().any(|(_, import)| import.awaits_node(owner));
            let mut commands =
                Vec::from_iter(complete_disk.filter(|disk| is_awaited(disk.node)).map(ImportCommand::ResolveDisk));
            if let Some(DiskOwner { node, .. }) = complete_disk.filter(|_| trust == Trust::Member) {
                commands
                    .extend(fork_eras.into_iter().map(|fork_era| ImportCommand::ResolveHistoryDisk { fork_era, node }));
            }
            let end = state
                .imports
                .get(name)
                .filter(|_| trust == Trust::Member)
                .map(|_| ImportCommand::Finish { name: name.to_owned() });
            propose_commands(&node.control, commands.into_iter().chain(end).map(Command::Import).collect()).await?;
        }
    }
    Ok(response)
}

/// Saves `records`, which are of one chain of an imported log, under the recorder `robot`. A verifier checks their
/// content against the witnesses' cosignatures, so their seals prove nothing more.
async fn save_log_records(node: &Node, robot: RobotId, records: Vec<StoredRecord>) -> Result<(), ImportError> {
    let (chain, class) = (records[0].get_summary().stream.chain, StreamClass::Sealed);
    let relocate = |record: StoredRecord| {
        let summary = Summary { stream: StreamKey { robot, chain, class }, ..record.get_summary().clone() };
        record.replace_summary(summary)
    };
    let records = records.into_iter().filter(|record| record.get_summary().stream.chain == chain).map(relocate);
    node.replica.save_records(records.collect()).await.map_err(|error| ImportError::Unavailable(error.to_string()))
}

fn check_fleet(state: &ControlState, fleet: FleetId) -> Result<(), ImportError> {
    match fleet == state.fleet.id {
        true => Ok(()),
        false => Err(ImportError::Invalid(format!("the disk belongs to fleet {fleet}, not {}", state.fleet.id))),
    }
}

/// Commits what only `imported` has, and returns the causes of the changes that were refused.
async fn merge_state(
    node: &Node,
    imported: &Arc<ControlState>,
    owner: Option<NodeId>,
) -> Result<Vec<String>, ControlError> {
    let (control, mut refusals) = (&node.control, Vec::new());
    for _ in 0..RECOVERY_PASS_COUNT {
        let (state, imported) = (control.get_state(), imported.clone());
        let commands = node.platform.run_blocking(WorkClass::Repair, move || state.list_import_commands(&imported));
        refusals = propose_commands(control, commands.await).await?;
    }
    let state = control.get_state();
    if let Some(owner) = owner.filter(|_| state.is_being_restored()) {
        refusals.extend(propose_commands(control, state.list_replica_commands(imported, owner)).await?);
    }
    refusals.extend(propose_commands(control, state.list_history_imports(imported, node.get_wall_time())).await?);
    Ok(refusals)
}

async fn propose_commands(control: &Control, commands: Vec<Command>) -> Result<Vec<String>, ControlError> {
    let mut refusals = Vec::new();
    for batch in commands.chunks(COMMANDS_PER_BATCH) {
        for result in control.propose_all(batch.to_vec()).await {
            match result {
                Err(ControlError::Refused(error)) => refusals.push(format!("a change of the registry: {error}")),
                result => drop(result?),
            }
        }
    }
    Ok(refusals)
}

/// Whether a quorum holds the entries of the `recorder_loss` finding, or its placeholder is withdrawn.
async fn is_loss_obsolete(node: &Node, finding: &Finding) -> bool {
    let Some((chain, sequences)) = finding.chain.zip(finding.sequences) else {
        let state = node.control.get_state();
        let robot = finding.robot.and_then(|robot| state.robots.get(robot));
        return robot.is_some_and(|registered| registered.is_withdrawn_placeholder());
    };
    let (class, ranges, archived) = (StreamClass::Sealed, Vec::new(), SequenceSet::default());
    let replicas = node.replica.compare_stream(ForeignStream { chain, class, ranges, archived }).await;
    let copies = replicas.iter().map(|replica| replica.ranges.iter().map(|range| range.sequences).collect());
    find_quorum_sequences(&Vec::from_iter(copies)).covers(sequences)
}

/// Adds a note to each obsolete `recorder_loss` finding. It commits in batches, so a repeated call has less to do.
async fn annotate_obsolete_losses(node: &Node) -> Result<(), ControlError> {
    let state = node.control.get_state();
    let losses = state.findings.iter().filter(|record| {
        record.finding.kind == FindingKind::RecorderLoss
            && record.annotations.iter().all(|annotation| annotation.text != OBSOLETE_LOSS_NOTE)
    });
    for records in Vec::from_iter(losses).chunks(COMMANDS_PER_BATCH) {
        let checks = Vec::from_iter(records.iter().map(|record| is_loss_obsolete(node, &record.finding)));
        let results: Vec<_> = stream::iter(checks).buffered(MAX_CONCURRENT_STEPS).collect().await;
        let annotation =
            Annotation { author: "cbb".to_owned(), time: node.get_wall_time(), text: OBSOLETE_LOSS_NOTE.to_owned() };
        let obsolete = records.iter().zip(results).filter(|(_, is_obsolete)| *is_obsolete);
        let commands =
            obsolete.map(|(record, _)| Command::AnnotateFinding { finding: record.id, annotation: annotation.clone() });
        propose_commands(&node.control, commands.collect()).await?;
    }
    Ok(())
}

fn list_node_names(state: &ControlState, nodes: &BTreeSet<NodeId>) -> String {
    Vec::from_iter(nodes.iter().filter_map(|node| Some(state.nodes.get(*node)?.name.as_str()))).join(", ")
}

/// Returns a sentence for each pending import, which says how to end it.
pub fn describe_pending_imports(state: &ControlState) -> impl Iterator<Item = String> {
    let deferral = state.imports.deferred_expiries.has_pending_changes().then(|| {
        "payloads that another history has expired are withheld, until every hold has been evaluated".to_owned()
    });
    let imports = state.imports.iter().map(|(name, import)| {
        let (robot_count, nodes) = (import.robots.len(), list_node_names(state, &import.lost_nodes));
        let cause = match import.lost_nodes.is_empty() {
            true => "has not ended; if it was interrupted, repeat it".to_owned(),
            false if import.fork_era.is_some() => format!(
                "awaits the disks that {nodes} had in another history of this cluster; run `cbb node import` for each"
            ),
            false => format!("awaits the disks of {nodes}; start these nodes or run `cbb node import`"),
        };
        format!("import {name} of {robot_count} robot(s) {cause}, or give it up with `cbb node abandon-import {name}`")
    });
    let removals = state.iter_merged_removals().map(|node| {
        let name = &node.name;
        format!(
            "{name} was removed in an imported history, and is drained and removed once no import is pending and other \
             nodes can take its shards; join a node if too few remain, or keep it with `cbb node activate {name}`"
        )
    });
    imports.chain(deferral).chain(removals)
}

/// Returns the command that ends the pending import `name`, and records what can be lost with it.
pub fn create_abandon_command(
    node: &Node,
    state: &ControlState,
    name: &str,
    actor: &str,
) -> Option<ConditionalCommand> {
    let import = state.imports.get(name)?;
    let (detail, robots) = match import.lost_nodes.is_empty() {
        true => (
            format!("import {name} was abandoned, so its disk can have events that are not served"),
            BTreeSet::from([None]),
        ),
        false => (
            format!(
                "the robot's last acknowledged events can be lost with {}",
                list_node_names(state, &import.lost_nodes)
            ),
            import.robots.iter().map(|name| Some(state.robots.get_by_name(name)?.id)).collect(),
        ),
    };
    let finding = Finding {
        discriminator: import.started_at as u64,
        submitted_by: actor.to_owned(),
        ..Finding::new(FindingKind::RecorderLoss, node.id, node.get_wall_time(), detail)
    };
    let reports =
        robots.into_iter().map(|robot| Command::ReportFinding(Box::new(Finding { robot, ..finding.clone() })));
    let commands = reports.chain([Command::Import(ImportCommand::Finish { name: name.to_owned() })]).collect();
    let precondition = Precondition::ImportIsPending { name: name.to_owned(), import: import.clone() };
    Some(Command::Atomic(commands).require([precondition]))
}
