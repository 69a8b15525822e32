//! Divides an answer into parts that the client fetches from the replicas, and serves those parts.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use cbb_api::parts::{Frame, ManifestRequest, Part, PartRequest, ReplicaParts, SectionReceipt};
use cbb_evidence::{
    Answer, Claims, ExportInfo, Manifest, Redaction, Section, encode_query_registry_section, encode_registry_section,
};
use cbb_format::{NANOSECONDS_PER_SECOND, NodeId};
use cbb_platform::WorkClass;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::bundle_body::{Page, SectionSource, await_sections};
use crate::holders::HolderClient;
use crate::response::start_body;
use crate::tickets::{FIRST_ROBOT_INDEX, PROOFS_INDEX, Permit, PlanIdentity, REGISTRY_INDEX, TicketKey};
use crate::{Body, BundleSources, QueryError, QueryResult, ScopedEngine};

/// A part ends at this many entries or sections. Each part costs a request and a check of the credential.
const PART_ENTRIES: u64 = 40_000;
const PART_SECTIONS: usize = 256;
/// The most sections of one part that are being encoded or wait to be sent.
const MAX_CONCURRENT_PAGES: usize = 8;
/// A ticket is valid for this long, and for as long again per entry as a link of 2 Mbit/s needs.
const TICKET_LIFETIME_NS: i64 = 900 * NANOSECONDS_PER_SECOND;
const TICKET_LIFETIME_PER_ENTRY_NS: i64 = 1_000_000;

/// The sections of one part, each with the payloads that it withholds.
#[derive(Default, Serialize, Deserialize)]
struct PartPermit {
    first_index: usize,
    pages: Vec<Page>,
}

impl Permit for PartPermit {
    const PURPOSE: &'static str = "part";
}

/// A manifest that lacks only the digests of its sections.
#[derive(Serialize, Deserialize)]
struct ManifestPermit {
    manifest: Manifest,
    section_count: usize,
}

impl Permit for ManifestPermit {
    const PURPOSE: &'static str = "manifest";
}

type AttachedFrame = (Frame, Bytes);

fn encode_frames(frames: impl Stream<Item = io::Result<AttachedFrame>> + Send + 'static) -> Body {
    frames.map_ok(|(frame, attachment)| stream::iter(frame.encode(attachment).map(Ok))).try_flatten().boxed()
}

/// Numbers the sections of one plan.
struct Planner {
    source: Arc<SectionSource>,
    key: TicketKey,
    identity: PlanIdentity,
    /// The number of the next section of a robot.
    next_index: AtomicUsize,
    /// Those of the robots' sections that the plan itself has sent.
    receipts: Mutex<Vec<SectionReceipt>>,
}

impl Planner {
    fn list_parts(&self) -> Frame {
        let engine = &self.source.engine;
        let mut pages_by_node: BTreeMap<NodeId, Vec<Page>> = BTreeMap::new();
        self.source.iter_pages().for_each(|page| pages_by_node.entry(page.1[0]).or_default().push(page));
        let state = engine.control.get_state();
        let get_url = |node: NodeId| Some(format!("https://{}", state.nodes.get(node)?.api_address));
        let describe_replica = |pages: Vec<Page>| {
            let mut nodes = Vec::new();
            for &node in pages.iter().flat_map(|(_, nodes)| nodes) {
                nodes.extend((!nodes.contains(&node)).then_some(node));
            }
            ReplicaParts { urls: nodes.into_iter().filter_map(get_url).collect(), parts: self.divide_pages(pages) }
        };
        let replicas = pages_by_node.into_values().map(describe_replica).collect();
        Frame::Parts { node_url: get_url(engine.mesh.get_node_id()).unwrap_or_default(), replicas }
    }

    fn divide_pages(&self, pages: Vec<Page>) -> Vec<Part> {
        let (mut parts, mut remaining) = (Vec::new(), pages.into_iter().peekable());
        while remaining.peek().is_some() {
            let (mut pages, mut entry_count) = (Vec::new(), 0);
            while let Some(page) = remaining.next_if(|_| entry_count < PART_ENTRIES && pages.len() < PART_SECTIONS) {
                entry_count += page.0.get_range().sequences.get_count();
                pages.push(page);
            }
            let section_count = pages.len();
            let permit = PartPermit { first_index: self.next_index.fetch_add(section_count, Ordering::Relaxed), pages };
            parts.push(Part { ticket: self.key.issue_ticket(self.identity, &permit), section_count });
        }
        parts
    }

    /// Returns the frames up to the last section of a decoded robot, and the registry's receipt.
    async fn start_frames(
        self: Arc<Self>,
        encode_registry: fn(&Answer) -> Section,
    ) -> (impl Stream<Item = io::Result<AttachedFrame>>, SectionReceipt) {
        let registry = self.source.start_job(encode_registry).await;
        let receipt = self.key.issue_receipt(self.identity, REGISTRY_INDEX, registry.digest);
        let sections = await_sections(self.source.iter_decoded_sections()).map_ok(move |section| {
            let index = self.next_index.fetch_add(1, Ordering::Relaxed);
            let receipt = self.key.issue_receipt(self.identity, index, section.digest);
            self.receipts.lock().push(receipt);
            (Frame::Section(receipt), section.bytes)
        });
        (stream::iter([Ok((Frame::Registry(receipt), registry.bytes))]).chain(sections), receipt)
    }

    /// Returns the last frame of an export, which needs no further request unless there are parts.
    fn finish_export(&self, export: ExportInfo, last_receipts: [SectionReceipt; 2]) -> AttachedFrame {
        let (mut manifest, receipts) = (Manifest::new(self.source.get_answer(), export), self.receipts.lock());
        let section_count = self.next_index.load(Ordering::Relaxed);
        if receipts.len() + last_receipts.len() < section_count {
            let permit = ManifestPermit { manifest, section_count };
            return (Frame::ManifestTicket, self.key.issue_ticket(self.identity, &permit));
        }
        manifest.sections = receipts.iter().chain(&last_receipts).map(|receipt| receipt.digest).collect();
        let state = self.source.engine.control.get_state();
        (Frame::Manifest, manifest.sign(&state.transparency.settings.derive_recorder_key()).bytes)
    }
}

impl ScopedEngine {
    fn derive_ticket_key(&self, user: &str) -> TicketKey {
        TicketKey::new(&self.0.control.get_state().transparency.settings.derive_recorder_key(), user, &self.1)
    }

    /// Starts a body with the list of parts, and then the frames that `list_frames` returns.
    fn start_plan(
        &self,
        user: &str,
        result: QueryResult,
        redaction: Redaction,
        sources: BundleSources,
        list_frames: impl FnOnce(Arc<Planner>, BundleSources) -> BoxFuture<'static, Body>,
    ) -> Body {
        let (QueryResult { engine, charged, slot, .. }, mut sources) = (result, sources);
        let section_nodes = std::mem::take(&mut sources.section_nodes);
        let source = Arc::new(SectionSource { engine, charged, redaction, section_nodes });
        let outlines = source.get_answer().get_robots().iter().filter_map(|robot| robot.get_outline());
        let entry_count: u64 = outlines.map(|outline| outline.get_sequences().get_count()).sum();
        let platform = &self.0.platform;
        let expires_at =
            platform.clock.get_wall_time() + TICKET_LIFETIME_NS + entry_count as i64 * TICKET_LIFETIME_PER_ENTRY_NS;
        let planner = Arc::new(Planner {
            source,
            key: self.derive_ticket_key(user),
            identity: PlanIdentity { id: platform.generate_random(), expires_at },
            next_index: AtomicUsize::new(FIRST_ROBOT_INDEX),
            receipts: Mutex::default(),
        });
        let lister = planner.clone();
        let parts = platform.run_blocking(WorkClass::Query, move || Ok((lister.list_parts(), Bytes::new())));
        let body = encode_frames(stream::once(parts)).chain(list_frames(planner, sources).flatten_stream());
        start_body(body, slot)
    }

    /// Starts streaming the plan of a bundle, whose tickets are valid for `export.exported_by`.
    pub fn start_export_plan(&self, result: QueryResult, export: ExportInfo, sources: BundleSources) -> Body {
        let (user, redaction) = (export.exported_by.clone(), export.redaction.clone());
        self.start_plan(&user, result, redaction, sources, |planner, sources| {
            let proofs = planner.source.encode_proofs(sources.proofs, sources.are_rosters_checked);
            async move {
                let (frames, registry_receipt) = planner.clone().start_frames(encode_registry_section).await;
                let finish = async move {
                    let proofs = proofs.await;
                    let receipt = planner.key.issue_receipt(planner.identity, PROOFS_INDEX, proofs.digest);
                    let platform = planner.source.engine.platform.clone();
                    let finish = move || planner.finish_export(export, [registry_receipt, receipt]);
                    let last_frame = platform.run_blocking(WorkClass::Query, finish).await;
                    stream::iter([(Frame::Proofs(receipt), proofs.bytes), last_frame].map(Ok))
                };
                encode_frames(frames.chain(finish.flatten_stream()))
            }
            .boxed()
        })
    }

    /// Starts streaming the plan of a result of [`Self::run_client_query`], with tickets for `user`.
    pub fn start_query_plan(&self, result: QueryResult, user: &str, sources: BundleSources) -> Body {
        result.get_answer().keep_whole_segments();
        self.start_plan(user, result, Redaction::default(), sources, |planner, _| {
            async move {
                let claims = planner.source.start_job(|answer| {
                    Ok((Frame::Claims, serde_json::to_vec(&Claims::new(answer.get_summary()))?.into()))
                });
                let (frames, _) = planner.start_frames(encode_query_registry_section).await;
                encode_frames(frames.chain(stream::once(claims)))
            }
            .boxed()
        })
    }

    /// Streams the sections of a part in their order, and relays those that this node does not hold.
    pub async fn serve_part(&self, user: &str, request: PartRequest) -> Result<Body, QueryError> {
        let (engine, key) = (self.0.clone(), self.derive_ticket_key(user));
        let (identity, PartPermit { first_index, pages }) =
            key.open_ticket(&request.ticket, engine.platform.clock.get_wall_time())?;
        let refuse = |resource| QueryError::Overloaded(format!("other readers leave this node no {resource}; retry"));
        let slot = engine.part_slots.clone().try_acquire_owned().map_err(|_| refuse("slot for a part"))?;
        let holders = Arc::new(HolderClient::new(engine.clone()));
        let request_page = move |(index, mut page): (usize, Page)| {
            engine.sort_by_preference(&mut page.1);
            holders.clone().request_page(page).map(move |section| Ok((index, section?)))
        };
        let sections = stream::iter((first_index..).zip(pages).skip(request.skipped_count)).map(request_page);
        let frames = encode_frames(sections.buffered(MAX_CONCURRENT_PAGES).map_ok(move |(index, section)| {
            (Frame::Section(key.issue_receipt(identity, index, section.digest)), section.bytes)
        }));
        Ok(start_body(frames, slot))
    }

    /// Returns the manifest section of an export. Nodes have made and authenticated all that it states.
    pub async fn sign_manifest(&self, user: &str, request: ManifestRequest) -> Result<Bytes, QueryError> {
        let (engine, key) = (self.0.clone(), self.derive_ticket_key(user));
        let sign = move || {
            let (identity, ManifestPermit { manifest, section_count }) =
                key.open_ticket(&request.ticket, engine.platform.clock.get_wall_time())?;
            let sections = key.check_receipts(identity, section_count, &request.receipts)?;
            let recorder_key = engine.control.get_state().transparency.settings.derive_recorder_key();
            Ok(Manifest { sections, ..manifest }.sign(&recorder_key).bytes)
        };
        self.0.platform.run_blocking(WorkClass::Query, sign).await
    }
}
