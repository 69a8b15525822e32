//! The prefix of a [`PresenceRecord`]: the entries of a chain that precede its first zone.
//!
//! A seal without a zone does not show whether its robot recorded an event meanwhile. Only the entries do.

use cbb_format::system::{self, is_redactable_type, is_system_type};
use cbb_format::{Compression, DecodedSegment, Entry, Hash, Payload, Seal, SealBody, Segment, SegmentBuilder};

use crate::{ClockPolicy, FIRST_LOCATION_LEAD_NS, Interval, MAX_HISTORY_ENTRIES, PresenceRecord, Window};

/// A robot with a larger uncompressed prefix is read in full.
const MAX_PREFIX_BYTES: usize = 256 << 10;

/// Returns a segment without seals of the entries from sequence 0 to `last_sequence`, if the ascending `segments`
/// have them all and each is a system entry. The segment has no salt seed, and no payload that an export can redact.
pub fn encode_prefix(segments: impl IntoIterator<Item = Segment>, last_sequence: u64) -> Option<Vec<u8>> {
    let (mut builder, mut decoded) = (None, DecodedSegment::default());
    for segment in segments {
        let builder = builder.get_or_insert_with(|| SegmentBuilder::new(segment.chain, 0, Hash::ZERO));
        decoded.decode_unverified(&segment).ok()?;
        // A resent segment can overlap its predecessor.
        let skipped_count = (builder.get_entry_count() as u64).checked_sub(segment.sequences.first)?;
        for entry in decoded.iter_entries().skip(skipped_count as usize) {
            let sequence = entry.header.sequence;
            if !is_system_type(entry.event_type) || builder.get_uncompressed_length() > MAX_PREFIX_BYTES {
                return None;
            }
            let payload = match is_redactable_type(entry.event_type) {
                true => Payload::Redacted { digest: entry.payload.compute_digest(sequence) },
                false => entry.payload.conceal_seed(sequence),
            };
            builder.push_entry(&Entry { payload, ..entry });
            if sequence == last_sequence {
                return Some(builder.finish(Compression::None).into());
            }
        }
    }
    None
}

/// Returns whether `seal` can be on the last entry of a prefix, and `next` of the zone interval after that entry.
pub(crate) fn can_end_prefix(seal: &SealBody, next: &SealBody) -> bool {
    seal.zone.is_empty()
        && seal.sequence < MAX_HISTORY_ENTRIES
        && [seal.boot, next.boot] == [1; 2]
        && !next.zone.is_empty()
        && next.zone_since_sequence == seal.sequence + 1
}

/// Returns whether `entry` is no event, has no location, and follows no lost event.
fn can_precede_first_zone(entry: Entry<'_>) -> bool {
    is_system_type(entry.event_type)
        && ![system::OVERFLOW, system::RECOVERY].contains(&entry.event_type)
        && entry.zone.is_empty()
        && entry.header.pose.is_none()
        && entry.subjects.is_empty()
}

impl PresenceRecord {
    /// Returns the seals whose zones locate the robot. The seal of a prefix only authenticates its entries.
    pub fn get_locating_seals(&self) -> &[Seal] {
        self.seals.get(usize::from(self.prefix.is_some())..).unwrap_or_default()
    }

    /// Checks that the prefix, if there is one, has all entries before the first zone, and that none is an event.
    pub fn check_prefix(&self) -> Result<(), &'static str> {
        let Some(prefix) = &self.prefix else { return Ok(()) };
        let seal = match &self.seals[..] {
            [seal, next, ..] if can_end_prefix(&seal.body, &next.body) => &seal.body,
            _ => return Err("the zone interval after their prefix is not the robot's first, in boot 1"),
        };
        let mut decoded = DecodedSegment::default();
        let is_sealed = Segment::parse(prefix.clone().into()).is_ok_and(|segment| {
            (segment.chain, segment.sequences.first, segment.sequences.last) == (seal.chain, 0, seal.sequence)
                && segment.seals.is_empty()
                && decoded.decode(&segment).is_ok()
                && decoded.get_hashes().last() == Some(&seal.hash)
        });
        if !is_sealed {
            return Err("their prefix is not the entries from sequence 0 to the first seal");
        }
        let is_clean = |(previous, entry): (Entry<'_>, Entry<'_>)| {
            entry.header.boot <= 1
                && (previous.header.boot == entry.header.boot
                    || previous.header.sequence == 0
                    || previous.event_type == system::SHUTDOWN)
        };
        let is_valid = decoded.iter_entries().all(can_precede_first_zone)
            && decoded.iter_entries().zip(decoded.iter_entries().skip(1)).all(is_clean);
        is_valid.then_some(()).ok_or("their prefix has an event, a location or a discontinuity")
    }

    /// Returns the bounds that the seals give on the start of boot 1 and on the first zone, if the record has a prefix.
    fn get_prefix_times(&self, policy: &ClockPolicy) -> Option<[Interval; 2]> {
        let (Some(_), [seal, next, ..]) = (&self.prefix, &self.seals[..]) else { return None };
        Some([seal, next].map(|seal| self.get_time_at(&next.body, seal.body.zone_since_monotonic_time, policy)))
    }

    /// Returns whether the zone after the prefix, if there is one, certainly stands for the start of `window`.
    ///
    /// The lead counts from the enrolment only if `follows_enrolment` accepts the bounds on the start of boot 1. For example,
    /// a robot that records before its enrolment must be located within [`FIRST_LOCATION_LEAD_NS`] of `window.from`.
    pub fn is_first_zone_prompt(
        &self,
        window: Window,
        policy: &ClockPolicy,
        follows_enrolment: impl FnOnce(Interval) -> bool,
    ) -> bool {
        let Some([boot_start, zone_start]) = self.get_prefix_times(policy) else { return self.prefix.is_none() };
        let is_prompt = |start: i64| zone_start.latest <= window.to.min(start.saturating_add(FIRST_LOCATION_LEAD_NS));
        is_prompt(window.from) || (is_prompt(policy.earliest_plausible_time) && follows_enrolment(boot_start))
    }
}
