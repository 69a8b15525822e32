//! Encodes the sections of an answer as the reader advances, most of them on the replicas.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cbb_evidence::{
    Answer, BundleWriter, ExportInfo, PageSection, Redaction, Section, encode_proofs_section, encode_registry_section,
    encode_robot_section,
};
use cbb_format::{NodeId, RobotId};
use cbb_merkle::LogProofs;
use cbb_platform::WorkClass;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};

use crate::engine::Engine;
use crate::holders::HolderClient;
use crate::outline_service::EncodeSection;
use crate::render::ChargedAnswer;
use crate::response::start_body;
use crate::{Body, BundleSources, QueryResult};

/// The most sections of one response that are being encoded or wait to be sent.
const MAX_CONCURRENT_SECTIONS: usize = 24;

/// A section of an outlined robot, and the replicas to ask for it.
pub(crate) type Page = (PageSection, Vec<NodeId>);
type PendingSection = BoxFuture<'static, io::Result<Option<Section>>>;

/// What the sections of one answer are made from.
pub(crate) struct SectionSource {
    pub(crate) engine: Arc<Engine>,
    pub(crate) charged: Arc<ChargedAnswer>,
    pub(crate) redaction: Redaction,
    pub(crate) section_nodes: BTreeMap<RobotId, Vec<NodeId>>,
}

impl QueryResult {
    /// Starts streaming the answer's bundle, signed with the recorder's key.
    pub fn into_bundle(self, export: ExportInfo, sources: BundleSources) -> Body {
        let key = self.engine.control.get_state().transparency.settings.derive_recorder_key();
        let (Self { engine, charged, slot, .. }, BundleSources { proofs, are_rosters_checked, section_nodes, .. }) =
            (self, sources);
        let holders = Arc::new(HolderClient::new(engine.clone()));
        let source = Arc::new(SectionSource { engine, charged, redaction: export.redaction.clone(), section_nodes });
        // These two come last in the file, but can take as long as any robot's section.
        let last_sections =
            [source.start_job(encode_registry_section), source.encode_proofs(proofs, are_rosters_checked)];
        let pages =
            source.iter_pages().map(move |page| holders.clone().request_page(page).map(|it| it.map(Some)).boxed());
        let sections = await_sections(source.iter_decoded_sections().chain(pages))
            .chain(stream::iter(last_sections).then(|section| section.map(Ok)))
            .boxed();
        let finish = move |writer: BundleWriter| source.start_job(move |answer| writer.finish(answer, export, &key));
        let writer = BundleWriter::new();
        let preamble = stream::iter([Ok(writer.start())]);
        let rest = stream::try_unfold(Some((writer, sections, finish)), |state| async move {
            let Some((mut writer, mut sections, finish)) = state else {
                return Ok(None);
            };
            Ok(Some(match sections.try_next().await? {
                Some(section) => (writer.add(section), Some((writer, sections, finish))),
                None => (finish(writer).await, None),
            }))
        });
        start_body(preamble.chain(rest), slot)
    }
}

/// Returns `sections` as they become ready.
pub(crate) fn await_sections(
    sections: impl Iterator<Item = PendingSection>,
) -> impl Stream<Item = io::Result<Section>> {
    let sections = stream::iter(sections).buffer_unordered(MAX_CONCURRENT_SECTIONS);
    sections.filter_map(|section| std::future::ready(section.transpose()))
}

impl SectionSource {
    pub(crate) fn get_answer(&self) -> &Answer {
        (*self.charged).as_ref()
    }

    /// Starts `job` on the query pool.
    pub(crate) fn start_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Answer) -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let charged = self.charged.clone();
        self.engine.platform.run_blocking(WorkClass::Query, move || job((*charged).as_ref())).boxed()
    }

    pub(crate) fn encode_proofs(
        &self,
        mut proofs: LogProofs,
        are_rosters_checked: bool,
    ) -> BoxFuture<'static, Section> {
        self.start_job(move |answer| {
            // The registry may have changed since the roster, which proves nothing without a witness.
            for checkpoint in proofs.checkpoints.iter_mut().filter(|_| !are_rosters_checked) {
                checkpoint.rosters.retain(|roster| answer.check_roster(roster).is_ok());
            }
            encode_proofs_section(&proofs)
        })
    }

    /// Returns the sections of the decoded robots, the largest first.
    pub(crate) fn iter_decoded_sections(self: &Arc<Self>) -> impl Iterator<Item = PendingSection> + use<> {
        let (source, robots) = (self.clone(), self.get_answer().get_robots());
        let mut indexes = Vec::from_iter((0..robots.len()).filter(|&index| robots[index].get_entry_count() > 0));
        indexes.sort_by_key(|&index| std::cmp::Reverse(robots[index].get_entry_count()));
        indexes.into_iter().map(move |index| {
            let redaction = source.redaction.clone();
            source.start_job(move |answer| encode_robot_section(answer, index, &redaction).map_err(io::Error::other))
        })
    }

    /// Returns the sections of the outlined robots.
    pub(crate) fn iter_pages(self: &Arc<Self>) -> impl Iterator<Item = Page> + use<> {
        let source = self.clone();
        (0..self.get_answer().get_robots().len()).flat_map(move |index| {
            let pages = source.get_answer().list_page_sections(index, &source.redaction);
            let nodes = pages.first().map(|page| source.section_nodes[&page.stream.robot].clone()).unwrap_or_default();
            pages.into_iter().map(move |page| (page, nodes.clone()))
        })
    }
}

impl HolderClient {
    pub(crate) async fn request_page(self: Arc<Self>, (page, mut nodes): Page) -> io::Result<Section> {
        let (robot, sequences) = (page.stream.robot, page.get_range().sequences);
        nodes.sort_by_key(|&node| !self.engine.control.is_node_live(node));
        let accept = |digest, bytes| std::future::ready(Ok(Section { bytes, digest }));
        let section = self.call(&mut nodes, &EncodeSection(page), accept).await.ok_or_else(|| {
            io::Error::other(format!("nodes {nodes:?} did not serve entries {sequences} of robot {robot}"))
        })?;
        self.engine.stats.read_bytes.fetch_add(section.bytes.len() as u64, Ordering::Relaxed);
        Ok(section)
    }
}
