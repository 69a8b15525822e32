//! Enforces the expiry set on records that are about to be served.

use cbb_format::{
    DecodedSegment, Entry, FormatError, Hash, Header, Payload, Segment, SequenceRange, StoredRecord, StreamClass,
    Summary, SummaryFlags, slice_segment,
};

use crate::{ChainExpiry, ExpirySet, TypeSelection, Verdict, redact_payload, rewrite_payloads};

impl ExpirySet {
    /// Whether [`Self::filter_records`] can change the record of `summary`.
    pub fn may_filter(&self, summary: &Summary) -> bool {
        self.get_chain(&summary.stream.chain).judge_summary(summary) != Verdict::Unexpired
    }

    /// Returns `records` as a user may read them: without expired and withheld payloads. Every route that serves or
    /// matches a payload calls this function. It blocks if [`Self::may_filter`] holds for a record.
    ///
    /// The result must not be stored, because a withheld payload can be the only copy of an acknowledged event.
    pub fn filter_records(
        &self,
        records: Vec<StoredRecord>,
        digest_secret: u64,
    ) -> Result<Vec<StoredRecord>, FormatError> {
        let (mut output, mut decoded) = (Vec::with_capacity(records.len()), DecodedSegment::default());
        for record in records {
            if record.is_tombstone() || !self.may_filter(record.get_summary()) {
                output.push(record);
                continue;
            }
            let expiry = self.get_chain(&record.get_summary().stream.chain);
            let (tombstone, remainder) = omit_revoked_copy(expiry, record, digest_secret, Verdict::Withheld, |_| true)?;
            output.extend(tombstone);
            output.extend(
                remainder.map(|remainder| redact_record(expiry, remainder, digest_secret, &mut decoded)).transpose()?,
            );
        }
        Ok(output)
    }

    /// Returns `records` without those entries of a revoked key that satisfy `can_be_copy`, and for which every rule has
    /// expired by their own receipts. [`Self::filter_records`] has omitted them until then. It blocks.
    pub fn omit_expired_copies(
        &self,
        records: Vec<StoredRecord>,
        digest_secret: u64,
        can_be_copy: impl Fn(&Header) -> bool,
    ) -> Result<Vec<StoredRecord>, FormatError> {
        let mut output = Vec::with_capacity(records.len());
        for record in records {
            let expiry = self.get_chain(&record.get_summary().stream.chain);
            let can_be_copy = |header: &Header| !header.flags.retained && can_be_copy(header);
            let (tombstone, remainder) =
                omit_revoked_copy(expiry, record, digest_secret, Verdict::Expired, can_be_copy)?;
            output.extend(tombstone.into_iter().chain(remainder));
        }
        Ok(output)
    }

    /// Returns the digests of the deferred payloads whose entries in `records` have expired or are withheld. A deferred
    /// payload has a receipt of its own, so only its entry shows whether a release concerns it. It blocks.
    pub fn list_expired_deferred_digests(&self, records: &[StoredRecord]) -> Result<Vec<Hash>, FormatError> {
        let mut digests = Vec::new();
        for record in records.iter().filter(|record| self.may_filter(record.get_summary())) {
            let &Summary { stream, received_at, .. } = record.get_summary();
            let expiry = self.get_chain(&stream.chain);
            let has_expired =
                |entry: &Entry<'_>| expiry.judge_entry(entry, stream.class, received_at) != Verdict::Unexpired;
            digests.extend(list_deferred_digests(record, has_expired)?);
        }
        Ok(digests)
    }
}

/// Returns the digests of the deferred payloads of those entries of `record` that satisfy `is_selected`. It blocks.
pub(crate) fn list_deferred_digests(
    record: &StoredRecord,
    is_selected: impl Fn(&Entry<'_>) -> bool,
) -> Result<Vec<Hash>, FormatError> {
    if record.is_tombstone() || !record.get_summary().flags.intersects(SummaryFlags::DEFERRED) {
        return Ok(Vec::new());
    }
    let mut decoded = DecodedSegment::default();
    decoded.decode_unverified(&Segment::parse(record.segment.clone())?)?;
    let entries = decoded.iter_entries().filter(|entry| entry.header.flags.deferred && is_selected(entry));
    Ok(entries.map(|entry| entry.payload.compute_digest(entry.header.sequence)).collect())
}

fn redact_record(
    expiry: &ChainExpiry,
    record: StoredRecord,
    digest_secret: u64,
    decoded: &mut DecodedSegment,
) -> Result<StoredRecord, FormatError> {
    let &Summary { stream, received_at, .. } = record.get_summary();
    let must_redact = |entry: &Entry<'_>| {
        !matches!(entry.payload, Payload::Redacted { .. })
            && expiry.judge_entry(entry, stream.class, received_at) != Verdict::Unexpired
    };
    // Most records have been rewritten already, which their headers show.
    decoded.decode_headers(&Segment::parse(record.segment.clone())?)?;
    if !decoded.iter_entries().any(|entry| must_redact(&entry)) {
        return Ok(record);
    }
    let redacted =
        rewrite_payloads(&record, digest_secret, |entry| must_redact(entry) && redact_payload(entry).is_some())?;
    Ok(redacted.unwrap_or(record))
}

/// Splits `record` into a tombstone for its first entries and a record of the others, if those first entries repeat
/// deleted ones under a revoked key. Their headers would mark events from before the revocation as later than it.
/// Such an entry has `verdict`, and satisfies `can_be_copy`.
fn omit_revoked_copy(
    expiry: &ChainExpiry,
    record: StoredRecord,
    digest_secret: u64,
    verdict: Verdict,
    can_be_copy: impl Fn(&Header) -> bool,
) -> Result<(Option<StoredRecord>, Option<StoredRecord>), FormatError> {
    let summary = record.get_summary();
    let class = summary.stream.class;
    if class != StreamClass::AfterRevocation
        || record.is_tombstone()
        || expiry.judge_start(summary, TypeSelection::is_all) != verdict
    {
        return Ok((None, Some(record)));
    }
    let (segment, mut decoded) = (Segment::parse(record.segment.clone())?, DecodedSegment::default());
    decoded.decode(&segment)?;
    let is_copy = |entry: &Entry<'_>| {
        expiry.judge_header(&entry.header, class, summary.received_at) == verdict && can_be_copy(&entry.header)
    };
    let copy_count = decoded.iter_entries().take_while(is_copy).count();
    let Some(last_index) = copy_count.checked_sub(1) else { return Ok((None, Some(record))) };
    let mut omitted = summary.clone();
    omitted.range.sequences.last = segment.sequences.first + last_index as u64;
    (omitted.range.last_hash, omitted.last) = (decoded.get_hashes()[last_index], decoded.get_header(last_index).into());
    if omitted.range == summary.range {
        return Ok((Some(StoredRecord::new_tombstone(omitted)), None));
    }
    let sequences = SequenceRange::new(omitted.range.sequences.last + 1, segment.sequences.last);
    let segment = Segment::parse(slice_segment(&segment, sequences, omitted.range.last_hash)?)?;
    decoded.decode(&segment)?;
    let mut remainder = Summary::extract(summary.stream, &segment, &decoded, summary.received_at, |_| true);
    remainder.anchors.retain(|anchor| summary.anchors.contains(anchor));
    remainder.flags.insert_if(decoded.has_redaction(), SummaryFlags::REDACTED);
    let remainder = StoredRecord::new(remainder, &segment, &decoded, Some(digest_secret));
    Ok((Some(StoredRecord::new_tombstone(omitted)), Some(remainder)))
}
