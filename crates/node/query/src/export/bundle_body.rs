//! Encodes the sections of an answer as the reader advances: a whole bundle, or a plan that leaves out its parts.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use cbb_api::parts::Frame;
use cbb_evidence::{
    Answer, BundleWriter, Claims, ExportInfo, Redaction, Section, encode_payload_section, encode_proofs_section,
    encode_query_registry_section, encode_registry_section, encode_robot_section, group_deferred_payloads,
};
use cbb_platform::{Platform, WorkClass};
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};

use crate::export::parts::{PlannedParts, encode_frames};
use crate::response::body::start_body;
use crate::response::render::ChargedAnswer;
use crate::{Body, BundleSources, PartIssuer, QueryResult};

/// The most sections of one response that are being encoded or wait to be sent.
const MAX_CONCURRENT_SECTIONS: usize = 24;
/// The same for sections of deferred payloads, each of which can have 9 MiB.
const MAX_CONCURRENT_PAYLOAD_SECTIONS: usize = 4;
/// Small robots are encoded in jobs of about this many entries.
const JOB_ENTRIES: usize = 2048;

/// What the sections of one answer are made from.
#[derive(Clone)]
struct SectionSource {
    platform: Platform,
    charged: Arc<ChargedAnswer>,
}

impl SectionSource {
    /// Starts `job` on the query pool.
    fn start_job<T: Send + 'static>(&self, job: impl FnOnce(&Answer) -> T + Send + 'static) -> BoxFuture<'static, T> {
        let charged = self.charged.clone();
        self.platform.run_blocking(WorkClass::Query, move || job((*charged).as_ref())).boxed()
    }

    /// Returns the sections of the deferred payloads.
    fn stream_payload_sections(&self, redaction: Redaction) -> impl Stream<Item = io::Result<Section>> + use<> {
        let source = self.clone();
        let groups = self.start_job(move |answer| stream::iter(group_deferred_payloads(answer, &redaction)));
        let start_job = move |group: Vec<_>| source.start_job(move |_| Ok(encode_payload_section(&group)));
        stream::once(groups).flatten().map(start_job).buffered(MAX_CONCURRENT_PAYLOAD_SECTIONS)
    }

    /// Returns the sections of the decoded entries and their deferred payloads. The first ones are encoded while the reader takes the parts.
    fn stream_robot_sections(&self, redaction: Redaction) -> impl Stream<Item = io::Result<Section>> + use<> {
        let (source, mut jobs, mut entry_count) = (self.clone(), Vec::<Vec<usize>>::new(), JOB_ENTRIES);
        let answer: &Answer = (*self.charged).as_ref();
        for (index, robot) in answer.get_robots().iter().enumerate().filter(|(_, robot)| robot.get_entry_count() > 0) {
            if entry_count >= JOB_ENTRIES {
                jobs.push(Vec::new());
                entry_count = 0;
            }
            entry_count += robot.get_entry_count();
            jobs.last_mut().expect("a job was pushed").push(index);
        }
        let payload_sections = self.stream_payload_sections(redaction.clone());
        let start_job = move |indexes: Vec<usize>| {
            let redaction = redaction.clone();
            source.start_job(move |answer| {
                let sections =
                    indexes.iter().filter_map(|&index| encode_robot_section(answer, index, &redaction).transpose());
                stream::iter(Vec::from_iter(sections.map(|section| section.map_err(io::Error::other))))
            })
        };
        let mut jobs = jobs.into_iter().map(start_job);
        let started = Vec::from_iter(jobs.by_ref().take(MAX_CONCURRENT_SECTIONS));
        let sections = stream::iter(started.into_iter().chain(jobs)).buffer_unordered(MAX_CONCURRENT_SECTIONS);
        sections.flatten().chain(payload_sections)
    }

    /// Returns the sections that follow `parts` in a bundle.
    fn stream_bundle_sections(
        self,
        issuer: &PartIssuer,
        parts: &PlannedParts,
        sources: BundleSources,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<> {
        let (exported_by, redaction, key) = (issuer.user.clone(), issuer.redaction.clone(), parts.key.clone());
        let BundleSources { mut proofs, are_rosters_checked, exported_at, .. } = sources;
        let encode_proofs = move |answer: &Answer| {
            // An import or a backdated enrolment outdates a roster. The bundle is then unwitnessed, and contradicts nothing.
            for checkpoint in proofs.checkpoints.iter_mut().filter(|_| !are_rosters_checked) {
                checkpoint.rosters.retain(|roster| answer.check_roster(roster).is_ok());
            }
            encode_proofs_section(&proofs)
        };
        // These two come last in the file, but can take as long as any robot's section.
        let last_sections = [self.start_job(encode_registry_section), self.start_job(encode_proofs)];
        let sections = self
            .stream_robot_sections(redaction.clone())
            .chain(stream::iter(last_sections).then(|section| section.map(Ok)));
        let export = ExportInfo { exported_by, exported_at, redaction };
        let finish = move |writer: BundleWriter| self.start_job(move |answer| writer.finish(answer, export, &key));
        let writer = BundleWriter::with_parts(parts.requests.iter().map(|request| request.id).collect());
        stream::try_unfold(Some((writer, sections.boxed(), finish)), |state| async move {
            let Some((mut writer, mut sections, finish)) = state else {
                return Ok(None);
            };
            Ok(Some(match sections.try_next().await? {
                Some(section) => (writer.add(section), Some((writer, sections, finish))),
                None => (finish(writer).await, None),
            }))
        })
    }
}

impl QueryResult {
    fn create_source(&self) -> SectionSource {
        SectionSource { platform: self.platform.clone(), charged: self.charged.clone() }
    }

    /// Starts streaming the answer's bundle, signed with the recorder's key.
    pub fn into_bundle(self, issuer: &PartIssuer, sources: BundleSources) -> Body {
        let parts = issuer.issue_for_answer(self.get_answer());
        let last_sections = self.create_source().stream_bundle_sections(issuer, &parts, sources);
        let part_sections = issuer.engine.0.stream_sections(parts.requests, MAX_CONCURRENT_SECTIONS);
        let body = stream::iter([Ok(BundleWriter::new().start())]).chain(part_sections).chain(last_sections);
        start_body(body, self.slot)
    }

    /// Starts streaming the plan of the answer's bundle.
    pub fn into_export_plan(self, issuer: &PartIssuer, sources: BundleSources) -> Body {
        let parts = issuer.issue_for_answer(self.get_answer());
        let sections = self.create_source().stream_bundle_sections(issuer, &parts, sources);
        self.start_plan(parts, sections, std::future::ready(Ok(Bytes::new())))
    }

    /// Starts streaming the plan of a result of [`run_client_query`](crate::ScopedEngine::run_client_query).
    pub fn into_query_plan(self, issuer: &PartIssuer) -> Body {
        self.get_answer().keep_whole_segments();
        let (source, parts) = (self.create_source(), issuer.issue_for_answer(self.get_answer()));
        let registry = stream::once(source.start_job(encode_query_registry_section).map(Ok));
        let sections =
            registry.chain(source.stream_robot_sections(Redaction::default())).map_ok(|registry| registry.bytes);
        let claims = source.start_job(|answer| Ok(serde_json::to_vec(&Claims::from_answer(answer))?.into()));
        self.start_plan(parts, sections, claims)
    }

    fn start_plan(
        self,
        parts: PlannedParts,
        sections: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
        last_attachment: impl Future<Output = io::Result<Bytes>> + Send + 'static,
    ) -> Body {
        let frames = stream::iter([Ok((Frame::Parts(parts.list), Bytes::new()))])
            .chain(sections.map_ok(|section| (Frame::Section, section)))
            .chain(stream::once(last_attachment).map_ok(|attachment| (Frame::End, attachment)));
        start_body(encode_frames(frames), self.slot)
    }
}
