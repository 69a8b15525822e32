//! Divides streamed entries into parts that the client fetches from the replicas, and serves those parts.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use cbb_api::parts::{Frame, Part, PartList};
use cbb_evidence::{Answer, PartSection, Redaction, StreamedEntries};
use cbb_format::{NANOSECONDS_PER_SECOND, NodeId, SigningKey};
use cbb_platform::{Platform, Progress};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::engine::Engine;
use crate::holders::HolderClient;
use crate::response::start_body;
use crate::section_service::EncodeSection;
use crate::tickets::TicketKey;
use crate::{Body, QueryError, ScopedEngine};

/// A client that is far away reads fastest with one request on each of about this many connections.
const TARGET_PART_COUNT: usize = 9;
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
    /// Signs them, and so must sign their manifest.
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
}

impl PartIssuer {
    /// Returns the parts of the streamed entries of `answer`.
    pub(crate) fn issue_for_answer(&self, answer: &Answer) -> PlannedParts {
        self.issue_parts(answer.get_robots().iter().filter_map(|it| Some((&*it.get_record().name, it.get_streamed()?))))
    }

    /// Returns the parts of the streamed entries of the named `robots`. Those that are certainly listed come first, in
    /// parts that do not depend on the others, and each group in the order of time.
    pub(crate) fn issue_parts<'a>(&self, robots: impl Iterator<Item = (&'a str, &'a StreamedEntries)>) -> PlannedParts {
        let (engine, mut groups) = (&self.engine.0, BTreeMap::<_, Vec<_>>::new());
        let state = engine.cluster.control.get_state();
        for (name, entries) in robots {
            let shard = state.robots.get(entries.get_stream().robot).map(|robot| robot.shard);
            let group = groups.entry((!entries.is_certainly_listed(), shard)).or_default();
            group.extend(entries.list_sections(name, &self.redaction));
        }
        let (mut parts, mut total_bytes) = (Vec::new(), [0; 2]);
        for ((is_uncertain, _), sections) in &groups {
            total_bytes[usize::from(*is_uncertain)] += sections.iter().map(PartSection::estimate_length).sum::<usize>();
        }
        for ((is_uncertain, _), mut sections) in groups {
            let part_bytes =
                (total_bytes[usize::from(is_uncertain)] / TARGET_PART_COUNT).clamp(MIN_PART_BYTES, MAX_PART_BYTES);
            sections.sort_by_key(|section| (section.get_earliest_time(), section.stream));
            let mut sections = sections.into_iter().peekable();
            while let Some(first) = sections.next() {
                let (mut byte_count, mut part) = (first.estimate_length(), vec![first]);
                while let Some(section) = sections.next_if(|_| byte_count < part_bytes && part.len() < PART_SECTIONS) {
                    byte_count += section.estimate_length();
                    part.push(section);
                }
                parts.push((is_uncertain, byte_count, part));
            }
        }
        parts.sort_by_key(|(is_uncertain, _, part)| (*is_uncertain, part[0].get_earliest_time()));

        let key = state.transparency.settings.derive_recorder_key();
        let ticket_key = TicketKey::new(&key, &self.user, &self.engine.1);
        let get_url = |node: NodeId| Some(format!("https://{}", state.nodes.get(node)?.api_address));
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
        let (engine, holders) = (self.clone(), Arc::new(HolderClient::new(self.cluster.clone())));
        let request_section = move |mut request: EncodeSection| {
            let (engine, holders) = (engine.clone(), holders.clone());
            async move {
                let (stream, sequences) = (request.section.stream, request.section.get_sequences());
                request.expiry_set = engine.cluster.control.get_state().select_read_expiries(stream.chain);
                let mut nodes = holders.rank_holders(&stream, &engine.list_replicas(&request.section));
                let section = holders.call(&mut nodes, &request, |(), bytes| std::future::ready(Ok(bytes))).await;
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
        PartIssuer { engine: self.with_admission(None), user: user.to_owned(), redaction, nonce, issued_at }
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
