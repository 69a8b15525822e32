//! Decodes and authenticates the segments of one robot.

use std::cell::RefCell;

use bytes::Bytes;
use cbb_crypto::{SignedMessage, verify_batch};
use cbb_format::system::SystemEvent;
use cbb_format::{AnchorSummary, DecodedSegment, Hash, KeyId, PublicKey, Seal, Segment, StreamClass, decode_batch};
use cbb_spill::SpillVec;
use smallvec::SmallVec;

use crate::entry_table::SegmentEntries;
use crate::{DecodeOptions, EvidenceError, EvidenceHeader, EvidenceSegment, Executor, Interval, Receipt, RobotRecord};

/// A task decodes this many uncompressed bytes at once, so that its buffers stay in the L2 cache.
const BATCH_BYTES: usize = 512 << 10;
/// Larger scratch buffers are released after use.
const MAX_SCRATCH_BYTES: usize = 2 * BATCH_BYTES;

type ParsedSegment = (Segment, EvidenceSegment);

/// A segment whose hashes have been recomputed.
#[derive(Clone, Debug)]
pub(crate) struct LoadedSegment {
    pub segment: Segment,
    pub decoded: SegmentEntries,
    /// The decompressed payload section, if it is kept.
    pub payloads: Option<Bytes>,
    pub class: StreamClass,
    pub is_saved: bool,
    /// In ascending order of sequence.
    pub receipts: SmallVec<[Receipt; 1]>,
    /// The anchor entries whose beacon a node of the fleet signed.
    pub anchors: Vec<AnchorSummary>,
    /// Set for an excerpt.
    pub attested_time: Option<Interval>,
    /// Whether a node has cut the entries out of a segment whose seal covers them.
    pub is_sealed_slice: bool,
}

impl LoadedSegment {
    fn new((segment, input): ParsedSegment, decoded: SegmentEntries) -> Self {
        let EvidenceSegment { received_at, earlier_receipts, class, is_saved, attested_time, .. } = input;
        let last_receipt = Receipt { sequence: segment.sequences.last, received_at };
        let mut receipts = SmallVec::from_iter(earlier_receipts.into_iter().chain([last_receipt]));
        receipts.sort_unstable();
        let (payloads, anchors, is_sealed_slice) = Default::default();
        Self { segment, decoded, payloads, class, is_saved, receipts, anchors, attested_time, is_sealed_slice }
    }

    /// Returns the input that this segment was decoded from.
    pub fn to_evidence(&self) -> EvidenceSegment {
        let mut earlier_receipts = self.receipts.to_vec();
        let received_at = earlier_receipts.pop().map_or(i64::MAX, |receipt| receipt.received_at);
        let Self { class, is_saved, attested_time, .. } = *self;
        EvidenceSegment {
            bytes: self.segment.get_bytes().clone(),
            received_at,
            earlier_receipts,
            class,
            is_saved,
            attested_time,
        }
    }

    /// Returns the hash of the entry before the one at `row`.
    #[inline]
    pub fn get_previous_hash(&self, row: usize) -> Hash {
        row.checked_sub(1).map_or(self.segment.previous_hash, |row| self.decoded.get_hashes()[row])
    }

    /// Returns whether the entry at `sequence`, which may be the one just before the segment, has `hash`.
    pub fn commits_to(&self, sequence: u64, hash: Hash) -> bool {
        let row = sequence.saturating_add(1).checked_sub(self.segment.sequences.first);
        row.is_some_and(|row| sequence <= self.segment.sequences.last && self.get_previous_hash(row as usize) == hash)
    }

    /// Returns the number of leading entries that a seal of this segment covers.
    pub fn get_sealed_count(&self) -> usize {
        match self.segment.seals.last() {
            _ if self.attested_time.is_some() || self.is_sealed_slice => self.decoded.get_entry_count(),
            Some(seal) if self.class != StreamClass::Unsealed => {
                (seal.body.sequence - self.segment.sequences.first) as usize + 1
            }
            _ => 0,
        }
    }
}

/// What a robot's segments are checked against.
pub(crate) struct SegmentDecoder<'a> {
    pub header: &'a EvidenceHeader,
    pub record: &'a RobotRecord,
    pub options: DecodeOptions,
}

impl SegmentDecoder<'_> {
    pub fn decode_all(
        &self,
        inputs: impl IntoIterator<Item = EvidenceSegment>,
        executor: &impl Executor,
    ) -> Result<SpillVec<LoadedSegment>, EvidenceError> {
        let (mut batches, mut batch_bytes) = (Vec::<SpillVec<ParsedSegment>>::new(), BATCH_BYTES);
        for input in inputs {
            let parsed = self.parse_envelope(input)?;
            if batch_bytes >= BATCH_BYTES {
                batches.push(SpillVec::new());
                batch_bytes = 0;
            }
            batch_bytes += parsed.0.get_uncompressed_length();
            batches.last_mut().expect("a batch was pushed").push(parsed);
        }
        let batches = executor.try_map(batches, |batch| self.decode_batch(batch))?;
        let mut segments = SpillVec::with_capacity(batches.iter().map(|batch| batch.len()).sum());
        segments.extend(batches.into_iter().flatten());
        Ok(segments)
    }

    fn parse_envelope(&self, input: EvidenceSegment) -> Result<ParsedSegment, EvidenceError> {
        let robot = || self.record.name.clone();
        let segment = Segment::parse(input.bytes.clone())
            .map_err(|cause| EvidenceError::InvalidSegment { robot: robot(), cause })?;
        if let Some(receipt) =
            input.earlier_receipts.iter().find(|receipt| !segment.sequences.contains(receipt.sequence))
        {
            return Err(EvidenceError::InvalidReceipt { robot: robot(), sequence: receipt.sequence });
        }
        if !self.record.chains.iter().any(|chain| chain.id == segment.chain) {
            return Err(EvidenceError::UnregisteredChain { robot: robot(), chain: segment.chain });
        }
        Ok((segment, input))
    }

    fn decode_batch(&self, batch: SpillVec<ParsedSegment>) -> Result<SpillVec<LoadedSegment>, EvidenceError> {
        thread_local!(static SCRATCH: RefCell<Vec<DecodedSegment>> = const { RefCell::new(Vec::new()) });
        cbb_spill::check_space()?;
        let mut batch = SCRATCH.with_borrow_mut(|scratch| {
            scratch.resize_with(scratch.len().max(batch.len()), DecodedSegment::default);
            let scratch = &mut scratch[..batch.len()];
            let results = decode_batch(&Vec::from_iter(batch.iter().map(|(segment, _)| segment)), scratch);
            if let Some(cause) = results.into_iter().find_map(Result::err) {
                return Err(EvidenceError::InvalidSegment { robot: self.record.name.clone(), cause });
            }
            let mut payloads = self.options.keep_payloads.then(|| concatenate_payloads(scratch));
            let inputs = batch.into_iter().zip(SegmentEntries::copy_all(scratch)).zip(&*scratch);
            let batch = SpillVec::from_iter(inputs.map(|((parsed, entries), decoded)| LoadedSegment {
                payloads: payloads.as_mut().map(|rest| rest.split_to(decoded.get_payloads().len())),
                ..LoadedSegment::new(parsed, entries)
            }));
            for (index, (loaded, decoded)) in batch.iter().zip(scratch).enumerate() {
                let byte_count = loaded.segment.get_uncompressed_length() + size_of_val(decoded.get_subjects());
                if byte_count > MAX_SCRATCH_BYTES / (index + 1) {
                    *decoded = DecodedSegment::default();
                }
            }
            Ok(batch)
        })?;
        self.verify_seals(batch.iter().flat_map(|loaded| &loaded.segment.seals))?;
        self.read_system_entries(&mut batch).map(|()| batch)
    }

    /// Checks that the robot's keys signed `seals`, unless the options skip that.
    pub fn verify_seals<'s>(&self, seals: impl Iterator<Item = &'s Seal>) -> Result<(), EvidenceError> {
        let robot = || self.record.name.clone();
        let mut signed = Vec::new();
        for seal in seals {
            // Ingest has checked the signature, but with a registry that can be newer than the evidence's.
            let (sequence, key_id) = (seal.body.sequence, seal.key_id);
            let public_key = find_key(&self.record.keys, key_id).ok_or_else(|| EvidenceError::UnregisteredKey {
                robot: robot(),
                sequence,
                key_id,
            })?;
            signed.extend(self.options.verify_seals.then(|| (seal, public_key, seal.get_signed_message())));
        }
        if signed.is_empty() {
            return Ok(());
        }
        let items: Vec<_> = signed
            .iter()
            .map(|(seal, public_key, message)| SignedMessage {
                public_key: *public_key,
                message,
                signature: seal.signature,
            })
            .collect();
        match verify_batch(&items).iter().position(|is_valid| !is_valid) {
            Some(index) => {
                Err(EvidenceError::InvalidSignature { robot: robot(), sequence: signed[index].0.body.sequence })
            }
            None => Ok(()),
        }
    }

    /// Returns whether a genesis entry of this robot may have `name`. From version 4, that of `cart~0123456789ab` may have `cart`.
    fn is_own_name(&self, name: &str) -> bool {
        name == self.record.name
            || (self.header.version >= crate::BundleVersion::V4
                && name == cbb_format::get_genesis_name(&self.record.name))
    }

    /// Checks genesis entries, and keeps the anchors whose beacon is authentic.
    fn read_system_entries(&self, batch: &mut [LoadedSegment]) -> Result<(), EvidenceError> {
        let mut candidates = Vec::new();
        for (segment_index, loaded) in batch.iter().enumerate() {
            for (row, event) in loaded.decoded.get_system_events() {
                match event {
                    SystemEvent::Genesis(genesis)
                        if genesis.fleet != self.header.fleet
                            || !self.is_own_name(&genesis.robot)
                            || !self.record.keys.contains(&genesis.public_key) =>
                    {
                        return Err(EvidenceError::WrongGenesis {
                            robot: self.record.name.clone(),
                            chain: loaded.segment.chain,
                        });
                    }
                    SystemEvent::Anchor(anchor) => {
                        let summary = AnchorSummary::new(loaded.decoded.get_header(*row), anchor);
                        let key = find_key(&self.header.node_keys, anchor.beacon.key_id);
                        let message = anchor.beacon.get_signed_message();
                        candidates
                            .extend(key.map(|key| (segment_index, summary, key, message, anchor.beacon.signature)));
                    }
                    _ => {}
                }
            }
        }
        let items: Vec<SignedMessage<'_>> = candidates
            .iter()
            .map(|(_, _, public_key, message, signature)| SignedMessage {
                public_key: *public_key,
                message,
                signature: *signature,
            })
            .collect();
        for ((segment_index, summary, ..), is_valid) in candidates.iter().zip(verify_batch(&items)) {
            if is_valid {
                batch[*segment_index].anchors.push(*summary);
            }
        }
        Ok(())
    }
}

fn concatenate_payloads(segments: &[DecodedSegment]) -> Bytes {
    let mut payloads = SpillVec::with_capacity(segments.iter().map(|decoded| decoded.get_payloads().len()).sum());
    segments.iter().for_each(|decoded| payloads.extend_from_slice(decoded.get_payloads()));
    payloads.into()
}

fn find_key(keys: &[PublicKey], key_id: KeyId) -> Option<PublicKey> {
    keys.iter().copied().find(|key| key.get_id() == key_id)
}
