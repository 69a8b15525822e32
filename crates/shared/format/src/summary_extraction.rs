//! Computes the summary of a decoded segment.

use smallvec::SmallVec;

use crate::summary::{AnchorSummary, NameHash, Summary, SummaryFlags, insert_names};
use crate::system::{Anchor, SystemEvent};
use crate::{BoundingBox, DecodedSegment, EntryDelay, Header, Segment, StreamKey, Timestamp};

impl Summary {
    /// Summarizes a segment that `decoded` has verified. It omits anchors for which
    /// `is_anchor_valid` returns false.
    pub fn extract(
        stream: StreamKey,
        segment: &Segment,
        decoded: &DecodedSegment,
        received_at: Timestamp,
        mut is_anchor_valid: impl FnMut(&Anchor) -> bool,
    ) -> Self {
        let last_entry = decoded.get_entry(decoded.get_entry_count() - 1);
        let mut summary = Self {
            stream,
            range: decoded.get_range(),
            first: decoded.get_header(0).into(),
            last: (&last_entry.header).into(),
            received_at,
            time_estimate: segment.get_final_seal().and_then(|seal| seal.body.time_estimate),
            anchors: Vec::new(),
            flags: SummaryFlags::default(),
            citation_count: decoded.get_citations().len() as u64,
            max_unmerged_hlc: 0,
            payload_bytes: decoded.get_payloads().len() as u64,
            types: SmallVec::new(),
            retained_types: SmallVec::new(),
            zones: SmallVec::new(),
            subjects: SmallVec::new(),
            last_zone: last_entry.zone.into(),
            bounds: None,
        };
        insert_names(&mut summary.types, decoded.list_types().map(NameHash::new));
        insert_names(&mut summary.zones, decoded.list_zones().map(NameHash::new));
        insert_names(&mut summary.subjects, decoded.get_subjects().iter().map(|name| NameHash::new(name)));
        for index in 0..decoded.get_entry_count() {
            let header = decoded.get_header(index);
            summary.flags.insert_if(header.flags.urgent, SummaryFlags::URGENT);
            summary.flags.insert_if(header.flags.retained, SummaryFlags::RETAINED);
            summary.flags.insert_if(header.flags.delay != EntryDelay::ZERO, SummaryFlags::DELAYED);
            summary.flags.insert_if(header.flags.deferred, SummaryFlags::DEFERRED);
            if header.flags.retained {
                let entry = decoded.get_entry(index);
                let key = [entry.event_type, crate::OriginalTimes::split_source(entry.source).0].join("\0");
                insert_names(&mut summary.retained_types, NameHash::create_pair(&key).into_iter());
            }
            summary.bounds = BoundingBox::union(summary.bounds, header.pose.map(BoundingBox::from));
        }
        for (index, citation) in decoded.iter_indexed_citations() {
            if citation.token.hlc >= decoded.get_header(index).hlc {
                summary.record_unmerged_edge(citation.token.hlc);
            }
        }
        let mut clock = None;
        for (index, event) in decoded.get_system_events() {
            let flag = match event {
                SystemEvent::Anchor(anchor) if is_anchor_valid(anchor) => {
                    let anchor = AnchorSummary::new(decoded.get_header(*index), anchor);
                    let first_boot = clock.take().filter(|&(boot, _)| boot == anchor.boot).map(|(_, first)| first);
                    let boot = first_boot.map_or(anchor.boot, |first_boot| anchor.boot.min(first_boot));
                    summary.anchors.push(AnchorSummary { boot, ..anchor });
                    continue;
                }
                SystemEvent::Clock { first_boot } => {
                    clock = Some((decoded.get_header(*index).boot, *first_boot));
                    continue;
                }
                SystemEvent::Boot { .. } => SummaryFlags::BOOT,
                SystemEvent::Shutdown => SummaryFlags::SHUTDOWN,
                SystemEvent::Overflow { .. } => SummaryFlags::OVERFLOW,
                SystemEvent::Key { .. } => SummaryFlags::KEY,
                _ => continue,
            };
            summary.flags.insert_if(true, flag);
        }
        summary
    }
}

impl AnchorSummary {
    /// Summarizes the anchor entry that has `header`.
    pub fn new(header: &Header, anchor: &Anchor) -> Self {
        Self {
            sequence: header.sequence,
            boot: header.boot,
            proven_earliest: anchor.beacon.issued.earliest,
            request_monotonic_time: anchor.request_monotonic_time,
            reply_monotonic_time: anchor.reply_monotonic_time,
            node_time: anchor.node_time,
        }
    }
}
