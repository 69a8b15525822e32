//! The cited robot's side: compares cited digests and tokens with the stored entries.

use std::io;
use std::sync::Arc;

use cbb_format::{
    DecodedSegment, RecordMetadata, Segment, SequenceRange, StoredRecord, StreamClass, StreamKey, Summary, Token,
};
use cbb_platform::WorkClass;
use tokio::time::Instant;

use crate::StitchError;
use crate::digest_file::DigestFile;
use crate::messages::{CheckCitations, CitedEntry, Comparison, Inspection};
use crate::pending::Arrival;
use crate::shared::StitcherState;

/// The metadata that one read returns.
pub(crate) const METADATA_PAGE_BYTES: usize = 256 << 10;
/// Targets closer than this are read together, since they probably share a block.
const COALESCED_GAP_ENTRIES: u64 = 1024;

/// Cited digests by stream, each with its target's sequence, in ascending order.
type CitedDigests = Vec<(StreamKey, Vec<(u64, u32)>)>;

/// Whether `record` stands for entries that retention has deleted.
pub(crate) fn is_tombstone(record: &RecordMetadata) -> bool {
    record.summary.flags.intersects(cbb_format::SummaryFlags::EXPIRED)
}

impl StitcherState {
    /// Compares the cited entries that have arrived. The comparison of each other one is `Unknown`.
    ///
    /// The streams of `request` are sealed ones. A citation of an entry with a revoked key is compared with that entry too.
    pub(crate) async fn check_citations(&self, request: CheckCitations) -> Vec<(Arrival, Vec<Comparison>)> {
        let (mut indexes, mut revoked_request) = (Vec::new(), Vec::new());
        for (index, (stream, cited)) in request.0.iter().enumerate() {
            let stream = StreamKey { class: StreamClass::AfterRevocation, ..*stream };
            if self.progress.lock().get(&stream).is_some() {
                indexes.push(index);
                revoked_request.push((stream, cited.clone()));
            }
        }
        let revoked_response = self.check_streams(CheckCitations(revoked_request)).await;
        let mut response = self.check_streams(request).await;
        for (index, (revoked_arrival, revoked_comparisons)) in indexes.into_iter().zip(revoked_response) {
            let (arrival, comparisons) = &mut response[index];
            revoked_arrival.held.get_ranges().iter().for_each(|range| arrival.held.insert(*range));
            arrival.head_boot = arrival.head_boot.max(revoked_arrival.head_boot);
            for (comparison, revoked) in comparisons.iter_mut().zip(revoked_comparisons) {
                if *comparison == Comparison::Unknown || revoked == Comparison::Equal {
                    *comparison = revoked;
                }
            }
        }
        response
    }

    async fn check_streams(&self, request: CheckCitations) -> Vec<(Arrival, Vec<Comparison>)> {
        let arrivals: Vec<Arrival> = request.0.iter().map(|(stream, _)| self.get_arrival(stream)).collect();
        let is_decidable = |arrival: &Arrival, entry: &CitedEntry| arrival.can_decide_entry(entry.sequence, entry.boot);
        let list_digests = |((stream, cited), arrival): (&(StreamKey, Vec<CitedEntry>), &Arrival)| {
            let decidable = cited.iter().filter(|entry| is_decidable(arrival, entry));
            (*stream, decidable.map(|entry| (entry.sequence, entry.digest)).collect())
        };
        let digests = request.0.iter().zip(&arrivals).map(list_digests).collect();
        let mut comparisons = self.compare_digests(digests).await.into_iter();
        let mut response = Vec::with_capacity(arrivals.len());
        for ((_, cited), arrival) in request.0.iter().zip(arrivals) {
            let take_comparison = |entry| match is_decidable(&arrival, entry) {
                true => comparisons.next().expect("each decidable entry has a comparison"),
                false => Comparison::Unknown,
            };
            let stream_comparisons = cited.iter().map(take_comparison).collect();
            response.push((arrival, stream_comparisons));
        }
        response
    }

    fn get_arrival(&self, stream: &StreamKey) -> Arrival {
        let progress = self.progress.lock();
        let arrival =
            progress.get(stream).map(|source| Arrival { held: source.examined.clone(), head_boot: source.head_boot });
        arrival.unwrap_or_default()
    }

    /// Keeps the digests of `records`, which are uploaded backlog of `stream`, in the digest file.
    pub(crate) async fn file_digests(&self, stream: StreamKey, records: &[RecordMetadata]) {
        let is_consecutive =
            |left: &RecordMetadata, right: &RecordMetadata| left.summary.range.is_continued_by(&right.summary.range);
        let concatenate = |run: &[RecordMetadata]| {
            (
                run[0].summary.range.sequences.first,
                Vec::from_iter(run.iter().map(RecordMetadata::get_token_digests)).concat(),
            )
        };
        let runs: Vec<_> = records.chunk_by(is_consecutive).map(concatenate).collect();
        let result = async {
            let file = self.open_digest_file().await?;
            let append = move || runs.iter().try_for_each(|(first, digests)| file.append(stream, *first, digests));
            self.platform.run_blocking(WorkClass::Reserved, append).await
        };
        if let Err(error) = result.await {
            tracing::debug!(%error, "cannot write the digest file");
        }
    }

    async fn open_digest_file(&self) -> io::Result<Arc<DigestFile>> {
        let mut current = self.digest_file.lock().await;
        let file = match current.take() {
            Some((file, _)) => file,
            None => {
                let (file_system, options) = (self.platform.file_system.clone(), self.options.clone());
                let create = move || DigestFile::create(&*file_system, &options.directory, options.max_filed_digests);
                Arc::new(self.platform.run_blocking(WorkClass::Reserved, create).await?)
            }
        };
        *current = Some((file.clone(), Instant::now()));
        Ok(file)
    }

    /// Returns, for each stream of `request`, the comparisons that the digest cache and file settle.
    async fn confirm_recent_digests(&self, request: CitedDigests) -> (CitedDigests, Vec<Vec<Comparison>>) {
        let compare_with_cache = |(stream, cited): &(StreamKey, Vec<(u64, u32)>)| {
            let progress = self.progress.lock();
            let cache = progress.get(stream).map(|source| &source.digests);
            let is_cached =
                |&(sequence, digest): &(u64, u32)| cache.and_then(|cache| cache.get(sequence)) == Some(digest);
            cited.iter().map(|row| if is_cached(row) { Comparison::Equal } else { Comparison::Unknown }).collect()
        };
        let mut comparisons: Vec<Vec<Comparison>> = request.iter().map(compare_with_cache).collect();
        if comparisons.iter().flatten().all(|comparison| *comparison == Comparison::Equal) {
            return (request, comparisons);
        }
        let Some((file, _)) = self.digest_file.lock().await.clone() else {
            return (request, comparisons);
        };
        let compare_with_file = move || {
            for ((stream, cited), comparisons) in request.iter().zip(&mut comparisons) {
                // The store answers for what cannot be read here.
                let _ = file.confirm_digests(stream, cited, comparisons);
            }
            (request, comparisons)
        };
        self.platform.run_blocking(WorkClass::Reserved, compare_with_file).await
    }

    async fn compare_digests(&self, request: CitedDigests) -> Vec<Comparison> {
        let (request, mut comparisons) = self.confirm_recent_digests(request).await;
        for ((stream, cited), comparisons) in request.into_iter().zip(&mut comparisons) {
            let misses: Vec<usize> =
                (0..cited.len()).filter(|index| comparisons[*index] != Comparison::Equal).collect();
            let is_near =
                |left: &usize, right: &usize| cited[*right].0.saturating_sub(cited[*left].0) <= COALESCED_GAP_ENTRIES;
            for group in misses.chunk_by(is_near) {
                let indexes = group[0]..=group[group.len() - 1];
                let result = self.compare_with_store(&stream, &cited[indexes.clone()], &mut comparisons[indexes]).await;
                if let Err(error) = result {
                    tracing::debug!(robot = %stream.robot, %error, "cannot read cited entries");
                }
            }
            tokio::task::consume_budget().await;
        }
        comparisons.concat()
    }

    async fn compare_with_store(
        &self,
        stream: &StreamKey,
        cited: &[(u64, u32)],
        comparisons: &mut [Comparison],
    ) -> Result<(), StitchError> {
        let mut next_sequence = Some(cited[0].0);
        while let Some(first) = next_sequence {
            let (records, next) =
                self.read_digests(stream, SequenceRange::new(first, cited[cited.len() - 1].0)).await?;
            for record in records {
                let sequences = record.summary.range.sequences;
                let start = cited.partition_point(|(sequence, _)| *sequence < sequences.first);
                let inside = cited[start..].iter().take_while(|(sequence, _)| *sequence <= sequences.last);
                for ((sequence, digest), comparison) in inside.zip(&mut comparisons[start..]) {
                    if record.get_token_digests().get((sequence - sequences.first) as usize)
                        == Some(&digest.to_le_bytes())
                    {
                        *comparison = Comparison::Equal;
                    } else if is_tombstone(&record) && *comparison != Comparison::Equal {
                        *comparison = Comparison::Expired;
                    }
                }
            }
            next_sequence = next;
            tokio::task::consume_budget().await;
        }
        let unequal = comparisons.iter_mut().filter(|comparison| **comparison == Comparison::Unknown);
        unequal.for_each(|comparison| *comparison = Comparison::Different);
        Ok(())
    }

    /// Returns one page of metadata with digests, and the sequence at which the next page starts.
    /// Records that compaction has stored without digests are hashed again.
    pub(crate) async fn read_digests(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
    ) -> Result<(Vec<RecordMetadata>, Option<u64>), StitchError> {
        let page = self.store.read_metadata(stream, sequences, METADATA_PAGE_BYTES).await?;
        if page.records.iter().all(|record| is_tombstone(record) || !record.get_token_digests().is_empty()) {
            return Ok((page.records, page.next_sequence));
        }
        let page = self.store.read_records(stream, sequences, 16 * METADATA_PAGE_BYTES).await?;
        let secret = self.digest_secret;
        let rehash = move || {
            let mut decoded = DecodedSegment::default();
            let rehash_record = |record: StoredRecord| {
                if record.is_tombstone() {
                    return Ok(record.metadata);
                }
                let segment = Segment::parse(record.segment)?;
                decoded.decode(&segment)?;
                Ok(StoredRecord::new(record.metadata.summary, &segment, &decoded, Some(secret)).metadata)
            };
            page.records.into_iter().map(rehash_record).collect::<Result<Vec<_>, StitchError>>()
        };
        Ok((self.platform.run_blocking(WorkClass::Reserved, rehash).await?, page.next_sequence))
    }

    /// Returns the verified segments of all branches that hold `sequences`.
    pub(crate) async fn decode_segments(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
    ) -> Result<Vec<(Segment, DecodedSegment)>, StitchError> {
        let page = self.store.read_records(stream, sequences, usize::MAX).await?;
        let decode = |record: StoredRecord| {
            let (segment, mut decoded) = (Segment::parse(record.segment)?, DecodedSegment::default());
            decoded.decode(&segment)?;
            Ok((segment, decoded))
        };
        self.platform
            .run_blocking(WorkClass::Reserved, move || {
                page.records.into_iter().filter(|record| !record.is_tombstone()).map(decode).collect()
            })
            .await
    }

    /// Compares `token` with the sealed `stream` or, if that cannot decide, with the entries that have a revoked key.
    pub(crate) async fn inspect_target(&self, stream: StreamKey, token: Token) -> Result<Inspection, StitchError> {
        let revoked_stream = StreamKey { class: StreamClass::AfterRevocation, ..stream };
        let can_decide = |stream| self.get_arrival(stream).can_decide_entry(token.sequence, token.boot);
        let is_revoked = !can_decide(&stream) && can_decide(&revoked_stream);
        self.inspect_stream(if is_revoked { revoked_stream } else { stream }, token).await
    }

    async fn inspect_stream(&self, stream: StreamKey, token: Token) -> Result<Inspection, StitchError> {
        let mut contradiction = None;
        for (segment, decoded) in
            self.decode_segments(&stream, SequenceRange::new(token.sequence, token.sequence)).await?
        {
            let held = decoded.get_token((token.sequence - segment.sequences.first) as usize);
            if held == token {
                return Ok(Inspection::Resolved);
            }
            contradiction = Some(segment.get_final_seal().filter(|_| held.hash != token.hash).cloned());
        }
        let has_later_boot = move |summary: &Summary| summary.last.boot > token.boot;
        let block = self.store.find_first_block(&stream, SequenceRange::new(0, token.sequence), has_later_boot).await?;
        let segments = match block {
            Some(block) => self.decode_segments(&stream, block.range.sequences).await?,
            None => Vec::new(),
        };
        for (segment, decoded) in segments {
            let Some(entry) = decoded.iter_entries().find(|entry| entry.header.boot > token.boot) else {
                continue;
            };
            let boot_sequence = entry.header.sequence;
            if (token.durable_count..=token.sequence).contains(&boot_sequence) {
                return Ok(Inspection::LostTail { boot_sequence });
            }
            if boot_sequence < token.durable_count {
                contradiction.get_or_insert(segment.get_final_seal().cloned());
            }
            break;
        }
        let seal = contradiction
            .ok_or_else(|| StitchError::Unavailable(format!("sequence {} is not held here", token.sequence)))?;
        Ok(Inspection::Contradicted { seal: seal.map(Box::new) })
    }
}
