//! The events of one boot, at about three bytes each. Types and payloads are not stored: they are
//! regenerated from the event's index.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Events per block. A lookup decodes one block.
const BLOCK_EVENT_COUNT: u32 = 256;
/// Resolution of stored times: an event happened in `[time_ns, time_ns + TIME_RESOLUTION_NS)`.
pub const TIME_RESOLUTION_NS: i64 = 1_000;

const HAS_CITATIONS: u64 = 1;
const SKIPS_SEQUENCES: u64 = 2;

/// Names one event of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventId {
    /// Index of the robot in the plan.
    pub robot_index: u32,
    /// Index into that robot's boots, over all its chains.
    pub boot_index: u32,
    /// The entry's sequence number.
    pub sequence: u64,
}

/// What a citation really refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CitationTruth {
    /// The unchanged token of this event.
    Genuine(EventId),
    /// The token of this event, with a field changed.
    Forged(EventId),
    /// A token of a chain that does not exist.
    Nonexistent,
}

/// One recorded event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventTruth {
    /// The entry's sequence number.
    pub sequence: u64,
    /// Number of events that the robot recorded before this one, over all its boots.
    pub event_index: u64,
    /// True time of the recording.
    pub time_ns: i64,
    /// Its citations, in order.
    pub citations: SmallVec<[CitationTruth; 1]>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Block {
    sequences: RangeInclusive<u64>,
    first_event_index: u64,
    /// First and last time, in units of `TIME_RESOLUTION_NS`.
    times: RangeInclusive<i64>,
    event_count: u32,
    bytes: Vec<u8>,
}

/// An append-only log of events with increasing sequences, times and indexes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct EventLog {
    blocks: Vec<Block>,
}

fn write_varint(bytes: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

fn read_varint(bytes: &mut std::slice::Iter<u8>) -> u64 {
    let mut value = 0;
    for (shift, &byte) in (0..64).step_by(7).zip(bytes) {
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    value
}

impl EventLog {
    /// Appends an event whose `event_index` is one above that of the previous event.
    pub fn append_event(&mut self, sequence: u64, event_index: u64, time_ns: i64, citations: &[CitationTruth]) {
        let time = time_ns.div_euclid(TIME_RESOLUTION_NS);
        if self.blocks.last().is_none_or(|block| block.event_count == BLOCK_EVENT_COUNT) {
            let capacity = self.blocks.last().map_or(0, |block| block.bytes.len() + 64);
            self.blocks.push(Block {
                sequences: sequence..=sequence,
                first_event_index: event_index,
                times: time..=time,
                event_count: 0,
                bytes: Vec::with_capacity(capacity),
            });
        }
        let block = self.blocks.last_mut().expect("a block was just added");
        assert!(time >= *block.times.end(), "true time decreased at sequence={sequence}");
        let sequence_step = sequence - block.sequences.end();
        let flags =
            if citations.is_empty() { 0 } else { HAS_CITATIONS } | if sequence_step == 1 { 0 } else { SKIPS_SEQUENCES };
        write_varint(&mut block.bytes, ((time - block.times.end()) as u64) << 2 | flags);
        if sequence_step != 1 {
            write_varint(&mut block.bytes, sequence_step);
        }
        for (index, citation) in citations.iter().enumerate() {
            let (tag, target) = match citation {
                CitationTruth::Genuine(target) => (0, Some(target)),
                CitationTruth::Forged(target) => (1, Some(target)),
                CitationTruth::Nonexistent => (2, None),
            };
            let has_next = u64::from(index + 1 < citations.len());
            let boot_index = target.map_or(0, |target| u64::from(target.boot_index));
            write_varint(&mut block.bytes, boot_index << 3 | tag << 1 | has_next);
            if let Some(target) = target {
                write_varint(&mut block.bytes, target.robot_index.into());
                write_varint(&mut block.bytes, target.sequence);
            }
        }
        block.sequences = *block.sequences.start()..=sequence;
        block.times = *block.times.start()..=time;
        block.event_count += 1;
    }

    /// Returns the true times of the first and last event.
    pub fn get_time_span(&self) -> Option<RangeInclusive<i64>> {
        let (first, last) = (self.blocks.first()?, self.blocks.last()?);
        Some(first.times.start() * TIME_RESOLUTION_NS..=last.times.end() * TIME_RESOLUTION_NS)
    }

    /// Iterates over the true times and event counts of consecutive runs of events.
    pub fn iter_blocks(&self) -> impl Iterator<Item = (RangeInclusive<i64>, u64)> + '_ {
        let describe_block = |block: &Block| {
            (
                block.times.start() * TIME_RESOLUTION_NS..=block.times.end() * TIME_RESOLUTION_NS,
                block.event_count.into(),
            )
        };
        self.blocks.iter().map(describe_block)
    }

    /// Iterates over the events with true times in `times_ns`.
    pub fn iter_times(&self, times_ns: RangeInclusive<i64>) -> impl Iterator<Item = EventTruth> + '_ {
        let (from_ns, to_ns) = times_ns.into_inner();
        let start = self.blocks.partition_point(|block| block.times.end() * TIME_RESOLUTION_NS < from_ns);
        (self.blocks[start..].iter().flat_map(Block::iter_events))
            .skip_while(move |event| event.time_ns < from_ns)
            .take_while(move |event| event.time_ns <= to_ns)
    }

    /// Iterates over the events from `sequence` on.
    pub fn iter_from_sequence(&self, sequence: u64) -> impl Iterator<Item = EventTruth> + '_ {
        let start = self.blocks.partition_point(|block| *block.sequences.end() < sequence);
        self.blocks[start..].iter().flat_map(Block::iter_events).skip_while(move |event| event.sequence < sequence)
    }

    /// Returns the last event whose sequence is at most `sequence`.
    pub fn find_last_event_up_to(&self, sequence: u64) -> Option<EventTruth> {
        let end = self.blocks.partition_point(|block| *block.sequences.start() <= sequence);
        self.blocks[..end].last()?.iter_events().take_while(|event| event.sequence <= sequence).last()
    }

    /// Counts the events whose sequence lies in `sequences`.
    pub fn count_events(&self, sequences: &RangeInclusive<u64>) -> u64 {
        let first = self.iter_from_sequence(*sequences.start()).next();
        (first.zip(self.find_last_event_up_to(*sequences.end())))
            .map_or(0, |(first, last)| (last.event_index + 1).saturating_sub(first.event_index))
    }
}

impl Block {
    fn iter_events(&self) -> impl Iterator<Item = EventTruth> + '_ {
        let (mut bytes, mut sequence, mut time) = (self.bytes.iter(), *self.sequences.start(), *self.times.start());
        (0..u64::from(self.event_count)).map(move |offset| {
            let head = read_varint(&mut bytes);
            time += (head >> 2) as i64;
            sequence += if head & SKIPS_SEQUENCES == 0 { 1 } else { read_varint(&mut bytes) };
            let mut citations = SmallVec::new();
            let mut has_next = head & HAS_CITATIONS != 0;
            while has_next {
                let citation_head = read_varint(&mut bytes);
                let mut read_target = || EventId {
                    boot_index: (citation_head >> 3) as u32,
                    robot_index: read_varint(&mut bytes) as u32,
                    sequence: read_varint(&mut bytes),
                };
                citations.push(match citation_head >> 1 & 3 {
                    0 => CitationTruth::Genuine(read_target()),
                    1 => CitationTruth::Forged(read_target()),
                    _ => CitationTruth::Nonexistent,
                });
                has_next = citation_head & 1 != 0;
            }
            EventTruth {
                sequence,
                event_index: self.first_event_index + offset,
                time_ns: time * TIME_RESOLUTION_NS,
                citations,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_appended_events_by_time_and_sequence() {
        let target = EventId { robot_index: 70_000, boot_index: 17, sequence: 1 << 40 };
        let citations = [CitationTruth::Genuine(target), CitationTruth::Nonexistent, CitationTruth::Forged(target)];
        let events: Vec<EventTruth> = (0..1_000_u64)
            .map(|index| EventTruth {
                sequence: 2 + index + index / 7 * 3,
                event_index: 40 + index,
                time_ns: 1_800_000_000_000_000_000 + (index * index) as i64 * TIME_RESOLUTION_NS,
                citations: citations[..(index % 4) as usize].into(),
            })
            .collect();
        let mut log = EventLog::default();
        events
            .iter()
            .for_each(|event| log.append_event(event.sequence, event.event_index, event.time_ns, &event.citations));

        assert_eq!(Vec::from_iter(log.iter_from_sequence(0)), events);
        assert_eq!(Vec::from_iter(log.iter_times(events[255].time_ns + 1..=events[600].time_ns)), events[256..=600]);
        assert_eq!(log.find_last_event_up_to(events[7].sequence - 1).as_ref(), Some(&events[6]));
        assert_eq!(log.count_events(&(events[7].sequence - 1..=events[700].sequence)), 694);
        assert_eq!(log.count_events(&(events[7].sequence - 2..=events[7].sequence - 1)), 0);
    }
}
