//! Recomputes a segment's hashes and checks that its entries and seals are consistent.

use super::hashing::{compute_midstates, finish_hashes};
use super::{DecodedSegment, Segment};
use crate::system::{self, SystemEvent};
use crate::{BoundingBox, FormatError, Hash, SealBody};

/// Segments are hashed whenever this many bytes have been decompressed: enough to fill the lanes
/// with payloads of similar length, and few enough to be still in the second-level cache.
const HASH_GROUP_BYTES: usize = 192 << 10;

/// Performs [`DecodedSegment::decode`] on each of `segments`, into the element of `outputs` with
/// the same index, and returns each result. A batch of small segments costs less per entry than
/// the same segments one at a time.
pub fn decode_batch(segments: &[&Segment], outputs: &mut [DecodedSegment]) -> Vec<Result<(), FormatError>> {
    assert!(outputs.len() >= segments.len(), "outputs must have an element for each segment");
    let mut results: Vec<Result<(), FormatError>> = Vec::with_capacity(segments.len());
    let mut midstates = Vec::new();
    let (mut group_start, mut group_bytes) = (0, 0);
    for (index, segment) in segments.iter().enumerate() {
        results.push(outputs[index].decode_unverified(segment));
        group_bytes += segment.get_uncompressed_length();
        if group_bytes >= HASH_GROUP_BYTES || index + 1 == segments.len() {
            let group = (group_start..=index).filter(|&index| results[index].is_ok());
            compute_midstates(&group.map(|index| &outputs[index]).collect::<Vec<_>>(), &mut midstates);
            (group_start, group_bytes) = (index + 1, 0);
        }
    }
    let decoded = outputs.iter_mut().zip(&results).filter(|(_, result)| result.is_ok());
    finish_hashes(decoded.map(|(decoded, _)| decoded), &midstates);
    results
        .into_iter()
        .zip(segments.iter().zip(outputs))
        .map(|(result, (segment, decoded))| result.and_then(|()| decoded.check_hashed_entries(segment)))
        .collect()
}

/// Like [`decode_batch`], for consecutive `segments` of one chain of which only the first states its
/// `previous_hash`. Each other one follows the recomputed last hash of its predecessor.
pub fn decode_run(segments: &[Segment], outputs: &mut [DecodedSegment]) -> Result<(), FormatError> {
    let (outputs, mut midstates) = (&mut outputs[..segments.len()], Vec::new());
    segments.iter().zip(&mut *outputs).try_for_each(|(segment, decoded)| decoded.decode_unverified(segment))?;
    compute_midstates(&outputs.iter().collect::<Vec<_>>(), &mut midstates);
    let (mut entry_index, mut last_hash) = (0, None);
    for (segment, decoded) in segments.iter().zip(outputs) {
        decoded.previous_hash = last_hash.unwrap_or(segment.previous_hash);
        finish_hashes(std::iter::once(&mut *decoded), &midstates[entry_index..]);
        decoded.check_hashed_entries(segment)?;
        entry_index += decoded.get_entry_count();
        last_hash = decoded.hashes.last().copied();
    }
    Ok(())
}

impl DecodedSegment {
    fn check_hashed_entries(&mut self, segment: &Segment) -> Result<(), FormatError> {
        self.check_seal_hashes(segment)?;
        self.decode_system_events()?;
        self.check_order()?;
        self.check_seal_claims(segment)
    }

    fn check_seal_hashes(&self, segment: &Segment) -> Result<(), FormatError> {
        let first = segment.sequences.first;
        let genesis_claim = (first == 0).then_some((0, Hash(segment.chain.0)));
        let seal_claims = segment.seals.iter().map(|seal| (seal.body.sequence, seal.body.hash));
        for (sequence, expected) in seal_claims.chain(genesis_claim) {
            let actual = self.hashes[(sequence - first) as usize];
            if actual != expected {
                return Err(FormatError::BadHash { sequence, expected, actual });
            }
        }
        Ok(())
    }

    fn decode_system_events(&mut self) -> Result<(), FormatError> {
        if self.list_types().all(|name| !name.is_empty() && system::is_redactable_type(name)) {
            return Ok(());
        }
        if self.list_types().any(str::is_empty) {
            return Err(FormatError::malformed("type", "it is empty"));
        }
        for index in 0..self.rows.len() {
            if system::is_redactable_type(&self.names[self.rows[index].event_type as usize]) {
                continue;
            }
            let entry = self.get_entry(index);
            let payload = entry
                .payload
                .get_bytes()
                .ok_or_else(|| FormatError::malformed("system entry payload", "it is redacted"))?;
            if let Some(event) = SystemEvent::decode(entry.event_type, payload)? {
                self.system_events.push((index, event));
            }
        }
        Ok(())
    }

    fn check_order(&self) -> Result<(), FormatError> {
        let fail =
            |index: usize, reason| Err(FormatError::BadOrder { sequence: self.rows[index].header.sequence, reason });
        let get_type = |index: usize| self.names[self.rows[index].event_type as usize].as_str();
        if self.rows[0].header.sequence == 0 && (get_type(0) != system::GENESIS || self.previous_hash != Hash::ZERO) {
            return fail(0, "the chain does not start with a genesis entry");
        }
        for (index, event) in &self.system_events {
            let header = &self.rows[*index].header;
            match event {
                SystemEvent::Genesis(_) if header.sequence != 0 => {
                    return fail(*index, "a genesis entry is inside the chain");
                }
                SystemEvent::Boot { .. } if *index > 0 && self.rows[index - 1].header.boot == header.boot => {
                    return fail(*index, "a boot entry does not increase boot");
                }
                _ => {}
            }
        }
        for index in 1..self.rows.len() {
            let (previous, header) = (&self.rows[index - 1].header, &self.rows[index].header);
            if header.hlc <= previous.hlc {
                return fail(index, "hlc does not increase");
            }
            if header.boot == previous.boot {
                if header.monotonic_time < previous.monotonic_time {
                    return fail(index, "monotonic_time decreases within a boot");
                }
            } else if header.boot < previous.boot || get_type(index) != system::BOOT {
                return fail(index, "boot decreases, or changes without a boot entry");
            }
        }
        Ok(())
    }

    /// Checks each seal's statement about its zone interval against the entries that this segment holds.
    fn check_seal_claims(&self, segment: &Segment) -> Result<(), FormatError> {
        let mut seals = segment.seals.iter().map(|seal| &seal.body).peekable();
        let (mut zone_interval_index, mut bounds) = (0, None);
        for (index, row) in self.rows.iter().enumerate() {
            let zone_interval = &self.rows[zone_interval_index];
            let is_same_zone = row.zone == zone_interval.zone
                || self.names[row.zone as usize] == self.names[zone_interval.zone as usize];
            if !is_same_zone || row.header.boot != zone_interval.header.boot {
                (zone_interval_index, bounds) = (index, None);
            }
            bounds = BoundingBox::union(bounds, row.header.pose.map(BoundingBox::from));
            if let Some(seal) = seals.next_if(|seal| seal.sequence == row.header.sequence)
                && let Some(reason) = self.find_false_claim(seal, index, zone_interval_index, bounds)
            {
                return Err(FormatError::BadSeal { sequence: seal.sequence, reason });
            }
        }
        Ok(())
    }

    fn find_false_claim(
        &self,
        seal: &SealBody,
        index: usize,
        zone_interval_index: usize,
        bounds: Option<BoundingBox>,
    ) -> Option<&'static str> {
        let (row, zone_interval) = (&self.rows[index], &self.rows[zone_interval_index].header);
        let is_zone_interval_start_valid = if seal.zone_since_sequence == zone_interval.sequence {
            seal.zone_since_monotonic_time == zone_interval.monotonic_time
        } else {
            zone_interval_index == 0
                && seal.zone_since_sequence < zone_interval.sequence
                && seal.zone_since_monotonic_time <= zone_interval.monotonic_time
        };
        if (seal.boot, seal.monotonic_time) != (row.header.boot, row.header.monotonic_time) {
            Some("boot or monotonic_time differs from the head entry")
        } else if seal.zone != self.names[row.zone as usize] {
            Some("zone differs from the head entry")
        } else if !is_zone_interval_start_valid {
            Some("zone_since does not name the first entry of the zone interval")
        } else if BoundingBox::union(seal.bounds, bounds) != seal.bounds {
            Some("bounds exclude a pose of the zone interval")
        } else {
            None
        }
    }
}

impl DecodedSegment {
    /// Decodes everything, recomputes the hashes, and checks the order of the entries and that the
    /// seals match them. The caller checks the seals' signatures.
    pub fn decode(&mut self, segment: &Segment) -> Result<(), FormatError> {
        decode_batch(&[segment], std::slice::from_mut(self)).remove(0)
    }
}
