//! Divides streamed entries into parts that the client fetches from the replicas, and serves those parts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use cbb_api::parts::{Frame, Part, PartList};
use cbb_control_state::ControlState;
use cbb_evidence::{Answer, PartSection, Redaction, Selection, StreamedEntries};
use cbb_format::{NANOSECONDS_PER_SECOND, NodeId, SigningKey};
use cbb_platform::{Platform, Progress};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::engine::Engine;
use crate::export::tickets::TicketKey;
use crate::replica::section_service::EncodeSection;
use crate::response::body::start_body;
use crate::rpc::replica_client::ReplicaClient;
use crate::{Body, QueryError, ScopedEngine};

/// A near client reads fastest with one request on each of about this many connections.
const TARGET_PART_COUNT: usize = 9;
/// A distant client gets up to this many parts, so that each fits in [`SLOW_START_WINDOWS`] initial congestion windows.
const MAX_DISTANT_PART_COUNT: usize = 40;
/// A connection sends about this many in its first five round trips.
const SLOW_START_WINDOWS: usize = 32;
/// Connections are predicted for this rate of each selected robot: 150 events of 180 stored bytes a second.
const TYPICAL_BYTES_PER_SECOND: f64 = 27_000.0;
/// A smaller answer has no parts.
const MIN_PREDICTED_BYTES: usize = 4 << 20;
/// The bounds on the size at which a part ends. Each part costs a request and a check of the credential.
const MIN_PART_BYTES: usize = 512 << 10;
const MAX_PART_BYTES: usize = 6 << 20;
const PART_SECTIONS: usize = 256;
/// The most sections of one part that are being encoded or wait to be sent.
const MAX_CONCURRENT_SECTIONS: usize = 4;
/// A ticket is valid for this long after a link of 2 Mbit/s would have reached its part.
const TICKET_LIFETIME_NS: i64 = 900 * NANOSECONDS_PER_SECOND;
const TICKET_LIFETIME_PER_BYTE_NS: i64 = 4000;

/// Returns the request for each of the `sections` that `ticket` lists.
fn list_requests(ticket: &[u8], sections: Vec<PartSection>, key: &SigningKey, user: u64) -> Vec<EncodeSection> {
    let (digest, signer) = (cbb_crypto::sha256(&[ticket]), key.get_public_key());
    let create_request = |(index, section): (u64, _)| EncodeSection {
        id: cbb_crypto::sha256(&[&digest.0, &index.to_le_bytes()]),
        section,
        signer,
        user,
        expiry_set: Default::default(),
    };
    (0..).zip(sections).map(create_request).collect()
}

/// The parts of one plan.
pub(crate) struct PlannedParts {
    pub(crate) list: PartList,
    /// Their sections, in order.
    pub(crate) requests: Vec<EncodeSection>,
    /// The key that signs the parts. The same key must sign the manifest of the bundle.
    pub(crate) key: SigningKey,
}

/// Issues the tickets of one request. Equal entries get equal tickets each time.
#[derive(Clone)]
pub struct PartIssuer {
    pub(crate) engine: ScopedEngine,
    pub(crate) user: String,
    pub(crate) redaction: Redaction,
    /// Keeps the sections of one export out of any other.
    nonce: u128,
    issued_at: i64,
    initial_window_bytes: Option<usize>,
}

fn get_node_url(state: &ControlState, node: NodeId) -> Option<String> {
    Some(format!("https://{}", state.nodes.get(node)?.api_address))
}

impl PartIssuer {
    /// Sizes the parts for a distant client, to which a new connection sends `initial_window_bytes` in its first round trip.
    pub fn with_initial_window(self, initial_window_bytes: Option<usize>) -> Self {
        Self { initial_window_bytes, ..self }
    }

    fn choose_part_bytes(&self, total_bytes: usize) -> usize {
        let slow_start_bytes = self.initial_window_bytes.map_or(usize::MAX, |bytes| bytes * SLOW_START_WINDOWS);
        let part_bytes = slow_start_bytes.clamp(total_bytes / MAX_DISTANT_PART_COUNT, total_bytes / TARGET_PART_COUNT);
        part_bytes.clamp(MIN_PART_BYTES, MAX_PART_BYTES)
    }

    /// Returns this node's URL, and then a replica's URL for each part that `selection` will probably have.
    pub fn predict_connections(&self, selection: &Selection) -> Vec<String> {
        let (cluster, mut robot_counts) = (&self.engine.0.cluster, BTreeMap::<_, usize>::new());
        let (state, names) = (cluster.control.get_state(), BTreeSet::from_iter(&selection.robots));
        let robots =
            state.sites.get_by_name(&selection.site).into_iter().flat_map(|site| state.robots.iter_site(site.id));
        for robot in robots.filter(|robot| names.is_empty() || names.contains(&robot.name)) {
            *robot_counts.entry(robot.shard).or_default() += 1;
        }
        let robot_count: usize = robot_counts.values().sum();
        // An area has few of its site's robots.
        let has_area = !selection.zones.is_empty() || selection.near.is_some();
        let selected_count = if has_area { robot_count.min(MAX_DISTANT_PART_COUNT) } else { robot_count };
        let seconds = selection.to.saturating_sub(selection.from) as f64 / NANOSECONDS_PER_SECOND as f64;
        let total_bytes = (selected_count as f64 * seconds * TYPICAL_BYTES_PER_SECOND) as usize;
        if total_bytes < MIN_PREDICTED_BYTES || !selection.types.is_empty() {
            return Vec::new();
        }
        let part_count = (total_bytes / self.choose_part_bytes(total_bytes)).min(MAX_DISTANT_PART_COUNT);
        // Each shard with a selected robot has a part.
        let part_count = part_count.max(robot_counts.len().min(selected_count));
        let mut shares = BTreeMap::<NodeId, f64>::new();
        for (shard, count) in robot_counts {
            let mut nodes = Vec::from_iter(state.shards.get(shard).into_iter().flat_map(|shard| shard.replicas));
            let best_rank = nodes.iter().map(|&node| cluster.rank_responsiveness(node)).min();
            nodes.retain(|&node| Some(cluster.rank_responsiveness(node)) == best_rank);
            let share = (part_count * count) as f64 / robot_count as f64;
            nodes.iter().for_each(|&node| *shares.entry(node).or_default() += share / nodes.len() as f64);
        }
        let nodes = shares.into_iter().flat_map(|(node, share)| std::iter::repeat_n(node, share.ceil() as usize));
        let nodes = std::iter::once(cluster.mesh.get_node_id()).chain(nodes);
        nodes.filter_map(|node| get_node_url(&state, node)).collect()
    }

    /// Returns the parts of the streamed entries of `answer`.
    pub(crate) fn issue_for_answer(&self, answer: &Answer) -> PlannedParts {
        let streamed =
            answer.get_robots().iter().filter_map(|robot| Some((&*robot.get_record().name, robot.get_streamed()?)));
        self.issue_parts(streamed, answer.list_stripped_sections(&self.redaction))
    }

    /// Returns the parts of the streamed entries of the named `robots`, and of `late_sections`.
    /// The entries that are certainly listed come first, in parts that do not depend on the others, and each group in the order of time.
    pub(crate) fn issue_parts<'a>(
        &self,
        robots: impl Iterator<Item = (&'a str, &'a StreamedEntries)>,
        late_sections: Vec<PartSection>,
    ) -> PlannedParts {
        let (engine, mut groups) = (&self.engine.0, BTreeMap::<_, Vec<_>>::new());
        let state = engine.cluster.control.get_state();
        for (name, entries) in robots {
            let shard = state.robots.get(entries.get_stream().robot).map(|robot| robot.shard);
            let group = groups.entry((!entries.is_certainly_listed(), shard)).or_default();
            group.extend(entries.list_sections(name, &self.redaction));
        }
        for section in late_sections {
            let shard = state.robots.get(section.stream.robot).map(|robot| robot.shard);
            groups.entry((true, shard)).or_default().push(section);
        }
        let (mut parts, mut total_bytes) = (Vec::new(), [0; 2]);
        for ((is_uncertain, _), sections) in &groups {
            total_bytes[usize::from(*is_uncertain)] += sections.iter().map(PartSection::estimate_length).sum::<usize>();
        }
        for ((is_uncertain, _), mut sections) in groups {
            let part_bytes = self.choose_part_bytes(total_bytes[usize::from(is_uncertain)]);
            sections.sort_by_key(|section| (section.get_earliest_time(), section.stream));
            let mut sections = sections.into_iter().peekable();
            while let Some(first) = sections.next() {
                let (mut byte_count, mut part) = (first.estimate_length(), vec![first]);
                while let Some(section) = sections
                    .next_if(|next| byte_count + next.estimate_length() / 2 < part_bytes && part.len() < PART_SECTIONS)
                {
                    byte_count += section.estimate_length();
                    part.push(section);
                }
                parts.push((is_uncertain, byte_count, part));
            }
        }
        parts.sort_by_key(|(is_uncertain, _, part)| (*is_uncertain, part[0].get_earliest_time()));

        let key = state.transparency.settings.derive_recorder_key();
        let ticket_key = TicketKey::new(&key, &self.user, &self.engine.1);
        let get_url = |node: NodeId| get_node_url(&state, node);
        let mut list =
            PartList { node_url: get_url(engine.cluster.mesh.get_node_id()).unwrap_or_default(), parts: Vec::new() };
        let (issuer, mut requests, mut loads) = (engine.cluster.mesh.get_node_id(), Vec::new(), BTreeMap::new());
        let mut expires_at = self.issued_at + TICKET_LIFETIME_NS;
        for (_, byte_count, sections) in parts {
            let mut nodes = engine.list_replicas(&sections[0]);
            nodes.sort_by_cached_key(|&node| (engine.cluster.rank_responsiveness(node), loads.get(&node).copied()));
            nodes.first().into_iter().for_each(|&node| *loads.entry(node).or_insert(0) += byte_count);
            expires_at += byte_count as i64 * TICKET_LIFETIME_PER_BYTE_NS;
            let (ticket, section_count) =
                (ticket_key.issue_ticket(expires_at, &(self.nonce, issuer, &sections)), sections.len());
            requests.extend(list_requests(&ticket, sections, &key, self.engine.2));
            list.parts.push(Part {
                ticket,
                section_count,
                byte_count,
                urls: nodes.into_iter().filter_map(get_url).collect(),
            });
        }
        PlannedParts { list, requests, key }
    }
}

impl Engine {
    fn list_replicas(&self, section: &PartSection) -> Vec<NodeId> {
        let state = self.cluster.control.get_state();
        state.get_robot_shard(section.stream.robot).iter().flat_map(|shard| shard.list_nodes()).collect()
    }

    /// Returns the sections of `requests` in their order, and relays those that this node does not hold.
    pub(crate) fn stream_sections(
        self: &Arc<Self>,
        requests: Vec<EncodeSection>,
        concurrency: usize,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<> {
        let (engine, replica_client) = (self.clone(), Arc::new(ReplicaClient::new(self.cluster.clone())));
        let request_section = move |mut request: EncodeSection| {
            let (engine, replica_client) = (engine.clone(), replica_client.clone());
            async move {
                let (stream, sequences) = (request.section.stream, request.section.get_sequences());
                request.expiry_set = engine.cluster.control.get_state().select_read_expiries(stream.chain);
                let mut nodes = replica_client.rank_replicas(&stream, &engine.list_replicas(&request.section));
                let section =
                    replica_client.call(&mut nodes, &request, |(), bytes| std::future::ready(Ok(bytes))).await;
                let section: Bytes = section.ok_or_else(|| {
                    io::Error::other(format!(
                        "nodes {nodes:?} did not serve entries {sequences} of robot {}",
                        stream.robot
                    ))
                })?;
                engine.stats.read_bytes.fetch_add(section.len() as u64, Ordering::Relaxed);
                Ok(cbb_spill::retain_bytes(section))
            }
        };
        stream::iter(requests).map(request_section).buffered(concurrency)
    }
}

/// Returns the bytes of `frames`, each with its attachment.
pub(crate) fn encode_frames(frames: impl Stream<Item = io::Result<(Frame, Bytes)>> + Send + 'static) -> Body {
    frames.map_ok(|(frame, attachment)| stream::iter(frame.encode(attachment).map(Ok))).try_flatten().boxed()
}

/// Returns a frame for each of `sections`, and heartbeats while the next section is read.
fn insert_progress_frames(
    platform: &Platform,
    sections: Body,
) -> impl Stream<Item = io::Result<(Frame, Bytes)>> + use<> {
    let platform = platform.clone();
    let watch_next = move |sections: Body| platform.watch_progress(sections.into_future()).boxed();
    stream::unfold((watch_next(sections), watch_next), |(mut steps, watch_next)| async move {
        let frame = match steps.next().await? {
            Progress::Heartbeat => Ok((Frame::Progress, Bytes::new())),
            Progress::Done((section, rest)) => {
                steps = watch_next(rest);
                section?.map(|section| (Frame::Section, section))
            }
        };
        Some((frame, (steps, watch_next)))
    })
}

impl ScopedEngine {
    /// Starts a request of `user`, whose parts withhold what `redaction` names.
    pub fn create_part_issuer(&self, user: &str, redaction: Redaction) -> PartIssuer {
        let (nonce, issued_at) =
            (self.0.cluster.platform.generate_random(), self.0.cluster.platform.clock.get_wall_time());
        // The body of a bundle keeps its issuer, and must not keep the running slots.
        PartIssuer {
            engine: self.with_admission(None),
            user: user.to_owned(),
            redaction,
            nonce,
            issued_at,
            initial_window_bytes: None,
        }
    }

    /// Streams the sections of the part that `ticket` permits `user` to fetch.
    pub async fn serve_part(&self, user: &str, ticket: &[u8]) -> Result<Body, QueryError> {
        let (engine, now) = (&self.0, self.0.cluster.platform.clock.get_wall_time());
        let key = engine.cluster.control.get_state().transparency.settings.derive_recorder_key();
        let (_nonce, issuer, sections): (u128, NodeId, Vec<PartSection>) =
            TicketKey::new(&key, user, &self.1).open_ticket(ticket, now)?;
        let slot = self.acquire_part_slot()?;
        // A ticket can be older than an expiry. Like a query, the issuer and a node without a majority go on unconfirmed.
        let cluster = &engine.cluster;
        let is_confirmed = cluster.confirm_for_answers().await;
        if !is_confirmed && issuer != cluster.mesh.get_node_id() && cluster.has_live_majority() {
            return Err(QueryError::Unavailable("this node cannot confirm its expiry set; ask another node".into()));
        }
        let sections = engine.stream_sections(list_requests(ticket, sections, &key, self.2), MAX_CONCURRENT_SECTIONS);
        let frames = insert_progress_frames(&cluster.platform, sections.boxed());
        Ok(start_body(encode_frames(frames), slot))
    }
}
