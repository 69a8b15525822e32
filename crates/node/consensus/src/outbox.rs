//! What a node must record even without a majority: findings, and declarations that a peer is lost.
//! Both are durable on the node at once, and are proposed until the control state has them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::{
    Command, CommandError, FindingRecord, ImportCommand, MAX_NOTE_BYTES, NodeStatus, get_finding_quota, validate_name,
};
use cbb_format::{Finding, FindingId, FindingKind, NodeId, RobotId};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::ControlError;
use crate::journal::{Journal, JournalState};
use crate::liveness::Liveness;
use crate::member::Member;
use crate::messages::{LossDeclaration, Probe, ReadOutbox, StoreFindings};
use crate::peer_client::PeerClient;
use crate::proposer::Proposer;

/// The name of the outbox's file in the control directory.
pub(crate) const OUTBOX_FILE_NAME: &str = "outbox.log";
/// From this many pending findings on, only the first one of each robot and kind is kept.
const PENDING_FINDING_SOFT_LIMIT: usize = 16_384;
/// The most findings in one round of proposals or in one response.
const MAX_FINDINGS_PER_MESSAGE: usize = 1024;
const DRAIN_INTERVAL: Duration = Duration::from_millis(100);
/// Findings whose proposal takes longer are sent to peers, because the leader may have lost its majority.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(250);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a report waits for a failing disk. The finding is still proposed from memory.
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
/// How many nodes an operator's request contacts at a time.
const MAX_CONCURRENT_PEERS: usize = 64;

/// How many peers are asked to store a pending finding.
const FINDING_PEER_COUNT: usize = 2;

#[derive(Serialize, Deserialize)]
pub(crate) enum OutboxRecord {
    AddFinding(Finding),
    RemoveFinding(FindingId),
    AddDeclaration(LossDeclaration),
    RemoveDeclaration(NodeId),
}

/// The findings and declarations that the control state does not have yet.
#[derive(Default)]
pub(crate) struct Outbox {
    findings: BTreeMap<FindingId, Finding>,
    /// The pending findings that a peer has stored too. It is not saved.
    replicated_ids: BTreeSet<FindingId>,
    finding_counts: BTreeMap<(Option<RobotId>, FindingKind), u64>,
    declarations: BTreeMap<NodeId, LossDeclaration>,
}

impl Outbox {
    pub fn count_findings(&self) -> usize {
        self.findings.len()
    }

    /// Returns the first findings, or the first ones that concern `robot`.
    pub fn list_findings(&self, robot: Option<RobotId>) -> Vec<Finding> {
        let concerns_robot =
            |finding: &&Finding| robot.is_none() || [finding.robot, finding.other_robot].contains(&robot);
        self.findings.values().filter(concerns_robot).take(MAX_FINDINGS_PER_MESSAGE).cloned().collect()
    }

    pub fn list_declarations(&self) -> Vec<LossDeclaration> {
        self.declarations.values().cloned().collect()
    }

    fn has_capacity_for(&self, finding: &Finding) -> bool {
        let quota = get_finding_quota(finding.kind, self.findings.len() >= PENDING_FINDING_SOFT_LIMIT);
        self.finding_counts.get(&(finding.robot, finding.kind)).is_none_or(|count| *count < quota)
    }
}

impl JournalState for Outbox {
    type Record = OutboxRecord;

    const HAS_INDEPENDENT_RECORDS: bool = true;

    fn apply(&mut self, record: OutboxRecord) {
        match record {
            OutboxRecord::AddFinding(finding) => {
                let key = (finding.robot, finding.kind);
                if self.findings.insert(finding.get_report_id(), finding).is_none() {
                    *self.finding_counts.entry(key).or_default() += 1;
                }
            }
            OutboxRecord::RemoveFinding(id) => {
                self.replicated_ids.remove(&id);
                if let Some(finding) = self.findings.remove(&id) {
                    *self.finding_counts.entry((finding.robot, finding.kind)).or_default() -= 1;
                }
            }
            OutboxRecord::AddDeclaration(declaration) => drop(self.declarations.insert(declaration.node, declaration)),
            OutboxRecord::RemoveDeclaration(node) => drop(self.declarations.remove(&node)),
        }
    }

    fn list_records(&self) -> Vec<OutboxRecord> {
        let findings = self.findings.values().cloned().map(OutboxRecord::AddFinding);
        findings.chain(self.list_declarations().into_iter().map(OutboxRecord::AddDeclaration)).collect()
    }
}

/// Fills the outbox, copies its contents to peers, and proposes them.
pub(crate) struct OutboxService {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    client: Arc<PeerClient>,
    proposer: Arc<Proposer>,
    pub journal: Arc<Journal<Outbox>>,
}

impl OutboxService {
    pub fn new(
        member: &Arc<Member>,
        liveness: &Arc<Liveness>,
        client: &Arc<PeerClient>,
        proposer: &Arc<Proposer>,
        journal: &Arc<Journal<Outbox>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            liveness: liveness.clone(),
            client: client.clone(),
            proposer: proposer.clone(),
            journal: journal.clone(),
        })
    }

    /// Adds `finding` to the outbox unless it is known or over the quota.
    pub fn queue_finding(&self, mut finding: Finding) {
        for text in [&mut finding.detail, &mut finding.submitted_by] {
            text.truncate(text.floor_char_boundary(MAX_NOTE_BYTES));
        }
        finding.evidence.truncate(Finding::MAX_EVIDENCE_BYTES);
        let (id, report_id) = (finding.get_id(), finding.get_report_id());
        // A finding enters the state before it leaves the outbox, so read in this order.
        if self.journal.lock().findings.contains_key(&report_id) || self.member.get_state().findings.contains(&finding)
        {
            return;
        }
        if !self.journal.lock().has_capacity_for(&finding)
            || !self.member.get_state().findings.has_capacity_for(&finding)
        {
            self.member.stats.findings_suppressed.fetch_add(1, Ordering::Relaxed);
            return;
        }
        tracing::warn!(%id, kind = ?finding.kind, robot = ?finding.robot, detail = ?finding.detail, "new finding");
        self.member.stats.findings_reported.fetch_add(1, Ordering::Relaxed);
        self.journal.append(OutboxRecord::AddFinding(finding));
    }

    /// Makes the pending findings of a peer durable on this node.
    pub async fn store_findings(&self, findings: Vec<Finding>) -> Result<(), ControlError> {
        for finding in findings {
            let is_pending = self.journal.lock().findings.contains_key(&finding.get_report_id());
            if !is_pending
                && !self.member.get_state().findings.contains(&finding)
                && self.journal.lock().has_capacity_for(&finding)
            {
                self.journal.append(OutboxRecord::AddFinding(finding));
            }
        }
        self.sync_outbox().await
    }

    /// Sends to live peers the pending findings that no peer has stored, and waits briefly until one peer has stored
    /// them.
    pub async fn replicate_findings(&self) {
        let findings: Vec<Finding> = {
            let outbox = self.journal.lock();
            let unreplicated = outbox.findings.iter().filter(|(id, _)| !outbox.replicated_ids.contains(id));
            unreplicated.map(|(_, finding)| finding.clone()).take(MAX_FINDINGS_PER_MESSAGE).collect()
        };
        if !findings.is_empty() {
            self.send_findings(findings).await;
        }
    }

    /// Fails if the finding with `report_id` is pending, and no other member has stored it.
    pub async fn replicate_finding(&self, report_id: FindingId) -> Result<(), ControlError> {
        if let Some(finding) = self.find_single_copy(report_id) {
            self.send_findings(vec![finding]).await;
        }
        match self.find_single_copy(report_id) {
            Some(_) if self.member.get_state().nodes.count_members() > 1 => Err(ControlError::UnreplicatedFinding),
            _ => Ok(()),
        }
    }

    fn find_single_copy(&self, report_id: FindingId) -> Option<Finding> {
        let (state, outbox) = (self.member.get_state(), self.journal.lock());
        let finding = outbox.findings.get(&report_id)?;
        (!outbox.replicated_ids.contains(&report_id) && !state.findings.contains(finding)).then(|| finding.clone())
    }

    async fn send_findings(&self, findings: Vec<Finding>) {
        let mut peers = Vec::from_iter(self.member.get_state().nodes.iter_members().map(|node| node.id));
        peers.retain(|node| *node != self.member.id && self.liveness.has_heard_recently(*node));
        peers.sort_by_cached_key(|node| self.liveness.is_node_unwritable(*node));
        peers.truncate(FINDING_PEER_COUNT);
        let calls = peers.into_iter().map(|node| self.client.call(node, StoreFindings(findings.clone()), PEER_TIMEOUT));
        if FuturesUnordered::from_iter(calls).any(|result| std::future::ready(result.is_ok())).await {
            let Outbox { findings: pending, replicated_ids, .. } = &mut *self.journal.lock();
            replicated_ids.extend(findings.iter().map(Finding::get_report_id).filter(|id| pending.contains_key(id)));
        }
    }

    pub async fn sync_outbox(&self) -> Result<(), ControlError> {
        let result = tokio::time::timeout(SYNC_TIMEOUT, self.journal.sync()).await;
        result.map_err(|_| ControlError::storage(OUTBOX_FILE_NAME, format!("no sync within {SYNC_TIMEOUT:?}")))
    }

    /// Proposes the contents of the outbox, and removes what the state has.
    pub async fn drain_outbox(self: Arc<Self>) {
        loop {
            tokio::time::sleep(DRAIN_INTERVAL).await;
            let state = self.member.get_state();
            let (findings, declarations) = {
                let outbox = self.journal.lock();
                (outbox.list_findings(None), outbox.list_declarations())
            };
            let mut pending = Vec::new();
            for declaration in declarations {
                let removal = OutboxRecord::RemoveDeclaration(declaration.node);
                if declaration.is_recorded(&state) {
                    self.journal.append(removal);
                } else {
                    let LossDeclaration { node, time, actor } = declaration;
                    let change = Command::SetNodeStatus { node, status: NodeStatus::Lost, time, actor };
                    let import = Command::Import(ImportCommand::AwaitLostReplicas { node, time });
                    pending.push((Command::Atomic(vec![change, import]), removal));
                }
            }
            pending.extend(findings.into_iter().map(|finding| {
                let removal = OutboxRecord::RemoveFinding(finding.get_report_id());
                match state.findings.exceeds_soft_limit(&finding) && state.findings.has_capacity_for(&finding) {
                    true => (Command::Import(ImportCommand::AddFinding(Box::new(finding))), removal),
                    false => (Command::ReportFinding(Box::new(finding)), removal),
                }
            }));
            if !self.liveness.has_leader() {
                self.replicate_findings().await;
                continue;
            }
            let mut proposals = join_all(pending.iter().map(|(command, _)| self.proposer.submit(command)));
            let results = loop {
                match tokio::time::timeout(COMMIT_TIMEOUT, &mut proposals).await {
                    Ok(results) => break results,
                    Err(_) => self.replicate_findings().await,
                }
            };
            for ((command, removal), result) in pending.into_iter().zip(results) {
                // Other pending findings can have used up the quota.
                if let (Command::ReportFinding(finding), Ok(_)) = (&command, &result)
                    && let findings = &self.member.get_state().findings
                    && !findings.contains(finding)
                {
                    if findings.exceeds_soft_limit(finding) && findings.has_capacity_for(finding) {
                        continue;
                    }
                    self.member.stats.findings_suppressed.fetch_add(1, Ordering::Relaxed);
                }
                if matches!(result, Ok(_) | Err(ControlError::Refused(_))) {
                    self.journal.append(removal);
                }
            }
        }
    }

    /// Sends the message that `create_message` returns to every member, this node included.
    async fn call_members<M: crate::messages::Message>(
        &self,
        create_message: impl Fn() -> M,
        is_included: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, Option<M::Response>)> {
        let state = self.member.get_state();
        let calls: Vec<_> = (state.nodes.iter_members().map(|node| node.id))
            .filter(|node| is_included(*node))
            .map(|node| {
                let call = self.client.call(node, create_message(), PEER_TIMEOUT);
                async move { (node, call.await.ok()) }
            })
            .collect();
        stream::iter(calls).buffered(MAX_CONCURRENT_PEERS).collect().await
    }

    pub async fn list_findings(&self, robot: Option<RobotId>) -> FindingList {
        let responses = self.call_members(|| ReadOutbox { robot }, |node| self.liveness.is_node_live(node)).await;
        let (mut version, mut pending, mut node_versions) = (0, BTreeMap::new(), BTreeMap::new());
        for (node, response) in responses {
            let Some((node_version, findings)) = response else {
                continue;
            };
            version = version.max(node_version);
            for report in findings {
                let known = pending.entry(report.get_id()).or_insert_with(|| report.clone());
                *known = known.revise(&report).unwrap_or_else(|| known.clone());
            }
            node_versions.insert(node, node_version);
        }
        // A finding that has just left a peer's outbox is in that peer's version of the state.
        let _ = tokio::time::timeout(PEER_TIMEOUT, self.member.store.wait_for_version(version)).await;
        let state = self.member.get_state();
        pending.retain(|id, _| state.findings.get(id).is_none());
        FindingList {
            recorded: match robot {
                Some(robot) => state.findings.iter_robot(robot).cloned().collect(),
                None => state.findings.iter().cloned().collect(),
            },
            pending: pending.into_values().collect(),
            unreachable_nodes: state
                .nodes
                .iter_members()
                .map(|node| node.id)
                .filter(|id| node_versions.get(id).is_none_or(|version| *version > state.version))
                .collect(),
        }
    }

    /// Whether the control state or a pending declaration says that the data of `node` is gone.
    pub fn is_declared_lost(&self, node: NodeId) -> bool {
        self.journal.lock().declarations.contains_key(&node) || self.member.get_state().nodes.is_gone(node)
    }

    pub async fn save_loss_declaration(&self, declaration: LossDeclaration) {
        let is_known = self.journal.lock().declarations.contains_key(&declaration.node);
        if !is_known && !declaration.is_recorded(&self.member.get_state()) {
            tracing::warn!(node = %declaration.node, actor = ?declaration.actor, "an operator declared a node lost");
            self.journal.append(OutboxRecord::AddDeclaration(declaration));
        }
        // A node whose disk fails does not vote, so it cannot act on an unsynced declaration.
        let _ = self.sync_outbox().await;
    }

    /// Fails if `node` is unknown or answers.
    pub async fn check_stopped(&self, node: NodeId) -> Result<(), ControlError> {
        let state = self.member.get_state();
        let name = &state.nodes.get(node).ok_or_else(|| CommandError::not_found("node", node))?.name;
        if self.client.call(node, Probe { version: state.version }, PEER_TIMEOUT).await.is_ok() {
            let message = format!("node {name} is running; drain it, or stop it before declaring it lost");
            return Err(CommandError::Conflict(message).into());
        }
        Ok(())
    }

    /// Delivers a declaration to all reachable members, and returns those that stored it.
    pub async fn declare_lost(&self, node: NodeId, actor: String) -> Result<Vec<NodeId>, ControlError> {
        validate_name("actor", &actor)?;
        self.check_stopped(node).await?;
        let declaration = LossDeclaration { node, time: self.member.platform.clock.get_wall_time(), actor };
        self.save_loss_declaration(declaration.clone()).await;
        self.sync_outbox().await?;
        let responses = self.call_members(|| declaration.clone(), |member| member != node).await;
        Ok(responses.into_iter().filter_map(|(member, response)| response.map(|()| member)).collect())
    }

    /// Returns the declarations that the control state does not have yet.
    pub fn list_loss_declarations(&self) -> Vec<LossDeclaration> {
        self.journal.lock().list_declarations()
    }

    /// Returns the findings in this node's outbox, or those that concern `robot`.
    pub fn list_pending_findings(&self, robot: Option<RobotId>) -> Vec<Finding> {
        self.journal.lock().list_findings(robot)
    }
}

/// The findings of a cluster.
#[derive(Clone, Debug)]
pub struct FindingList {
    /// The findings in the control state, oldest first.
    pub recorded: Vec<Arc<FindingRecord>>,
    /// The findings that are so far only in the outboxes of nodes.
    pub pending: Vec<Finding>,
    /// The nodes whose outboxes could not be read, or whose control state this node has not reached.
    pub unreachable_nodes: Vec<NodeId>,
}
