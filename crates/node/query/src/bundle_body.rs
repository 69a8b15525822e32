//! Streams a bundle. Its sections are encoded as the reader advances, most of them by the replicas.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cbb_evidence::{
    Answer, BundleWriter, ExportInfo, PageSection, Section, encode_proofs_section, encode_registry_section,
    encode_robot_section,
};
use cbb_format::{NodeId, RobotId};
use cbb_platform::WorkClass;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use crate::engine::Engine;
use crate::holders::HolderClient;
use crate::outline_service::EncodeSection;
use crate::render::ChargedAnswer;
use crate::{Body, BundleSources, QueryResult};

/// The most sections of one response that are being encoded or wait to be sent.
const MAX_CONCURRENT_SECTIONS: usize = 24;

/// What the sections of one bundle are made from.
struct SectionSource {
    engine: Arc<Engine>,
    charged: Arc<ChargedAnswer>,
    export: ExportInfo,
    holders: HolderClient,
    section_nodes: BTreeMap<RobotId, Vec<NodeId>>,
}

impl QueryResult {
    /// Starts streaming the answer's bundle, signed with the recorder's key.
    pub fn into_bundle(self, export: ExportInfo, sources: BundleSources) -> Body {
        let key = self.engine.control.get_state().transparency.settings.derive_recorder_key();
        let (Self { engine, charged, slot, .. }, BundleSources { mut proofs, are_rosters_checked, section_nodes, .. }) =
            (self, sources);
        let (platform, responder) = (engine.platform.clone(), engine.responder.clone());
        let source = Arc::new(SectionSource {
            holders: HolderClient::new(engine.clone()),
            engine,
            charged,
            export,
            section_nodes,
        });
        let (registry_source, proof_source) = (source.clone(), source.clone());
        let encode_proofs = move || {
            // The registry may have changed since the roster, which proves nothing without a witness.
            for checkpoint in proofs.checkpoints.iter_mut().filter(|_| !are_rosters_checked) {
                checkpoint.rosters.retain(|roster| proof_source.get_answer().check_roster(roster).is_ok());
            }
            encode_proofs_section(&proofs)
        };
        // These two come last in the file, but can take as long as any robot's section.
        let last_sections = [
            platform
                .run_blocking(WorkClass::Query, move || encode_registry_section(registry_source.get_answer()))
                .boxed(),
            platform.run_blocking(WorkClass::Query, encode_proofs).boxed(),
        ];
        let sections = (stream::iter(source.clone().iter_robot_sections()).buffer_unordered(MAX_CONCURRENT_SECTIONS))
            .filter_map(|section| std::future::ready(section.transpose()))
            .chain(stream::iter(last_sections).then(|section| section.map(Ok)))
            .boxed();
        let finish = move |writer: BundleWriter| {
            platform
                .run_blocking(WorkClass::Query, move || writer.finish(source.get_answer(), source.export.clone(), &key))
        };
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
        responder.start_body(preamble.chain(rest), slot)
    }
}

impl SectionSource {
    fn get_answer(&self) -> &Answer {
        (*self.charged).as_ref()
    }

    /// Returns the sections of the decoded robots, the largest first, and then those of the outlined ones.
    fn iter_robot_sections(self: Arc<Self>) -> impl Iterator<Item = BoxFuture<'static, io::Result<Option<Section>>>> {
        let robots = self.get_answer().get_robots();
        let robot_indexes = 0..robots.len();
        let mut decoded = Vec::from_iter(robot_indexes.clone().filter(|&index| robots[index].get_entry_count() > 0));
        decoded.sort_by_key(|&index| std::cmp::Reverse(robots[index].get_entry_count()));
        let (encoder, lister) = (self.clone(), self.clone());
        let pages = robot_indexes
            .flat_map(move |index| lister.get_answer().list_page_sections(index, &lister.export.redaction));
        (decoded.into_iter().map(move |index| encoder.clone().encode_robot(index).boxed()))
            .chain(pages.map(move |page| self.clone().request_page(page).boxed()))
    }

    async fn encode_robot(self: Arc<Self>, robot_index: usize) -> io::Result<Option<Section>> {
        let platform = self.engine.platform.clone();
        let encode = move || encode_robot_section(self.get_answer(), robot_index, &self.export.redaction);
        platform.run_blocking(WorkClass::Query, encode).await.map_err(io::Error::other)
    }

    async fn request_page(self: Arc<Self>, page: PageSection) -> io::Result<Option<Section>> {
        let (robot, sequences) = (page.stream.robot, page.get_range().sequences);
        let mut nodes = self.section_nodes[&robot].clone();
        nodes.sort_by_key(|&node| !self.engine.control.is_node_live(node));
        let accept = |digest, bytes| std::future::ready(Ok(Section { bytes, digest }));
        let section = self.holders.call(&mut nodes, &EncodeSection(page), accept).await;
        let section = section.ok_or_else(|| {
            io::Error::other(format!("nodes {nodes:?} did not serve entries {sequences} of robot {robot}"))
        })?;
        self.engine.stats.read_bytes.fetch_add(section.bytes.len() as u64, Ordering::Relaxed);
        Ok(Some(section))
    }
}
