//! The progress, the files and the coverage of one site of a table.

use std::collections::BTreeMap;

use cbb_api::window::format_time;
use cbb_evidence::{Reason, Window};
use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_query::RobotScan;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use serde_json::json;

const DAY_NS: i64 = 86_400 * NANOSECONDS_PER_SECOND;
/// A span is scanned again after as long as it has been provisional, within these bounds.
const MIN_RETRY_DELAY_NS: i64 = 10 * NANOSECONDS_PER_SECOND;
const MAX_RETRY_DELAY_NS: i64 = DAY_NS;
/// After this long, a span's reason and its rows stay as they are. Its late events are still added.
const RETRY_PERIOD_NS: i64 = 30 * DAY_NS;
/// Once a robot uploads late events, its incomplete span is scanned again within one part in this many of its length.
const UPLOAD_RETRY_DIVISOR: i64 = 20;

/// Returns the directory of `table`.
pub(crate) fn get_table_prefix(table: &str) -> String {
    format!("tables/{table}")
}

/// Returns the directory of `site`, whose name is escaped as in Hive.
pub(crate) fn get_site_prefix(table: &str, site: &str) -> String {
    let escape = |byte: u8| match byte {
        b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z' | b'-' | b'_' | b'.' => char::from(byte).to_string(),
        _ => format!("%{byte:02X}"),
    };
    format!("{}/site={}", get_table_prefix(table), String::from_iter(site.bytes().map(escape)))
}

/// Readers of Parquet directories skip a name that starts with an underscore.
pub(crate) fn get_manifest_path(site_prefix: &str) -> String {
    format!("{site_prefix}/_manifest.json")
}

/// A date, and the number of a file of that date.
pub(crate) type FileKey = (Date, u32);

pub(crate) fn get_file_path(site_prefix: &str, (date, number): FileKey) -> String {
    format!("{site_prefix}/date={date}/part-{number}.parquet")
}

pub(crate) fn parse_file_path(path: &str) -> Option<FileKey> {
    let (date, number) = path.rsplit_once("/date=")?.1.strip_suffix(".parquet")?.split_once("/part-")?;
    Some((date.parse().ok()?, number.parse().ok()?))
}

/// The dates of one site.
#[derive(Clone)]
pub(crate) struct Calendar(pub(crate) TimeZone);

impl Calendar {
    pub(crate) fn get_date(&self, time: i64) -> Date {
        self.0.to_datetime(Timestamp::from_nanosecond(time.into()).expect("every i64 is within jiff's range")).date()
    }

    /// Returns the first and the last nanosecond of `date`.
    pub(crate) fn get_window(&self, date: Date) -> Window {
        let get_start = |date: Date| {
            let time = date.to_zoned(self.0.clone()).map_or(0, |start| start.timestamp().as_nanosecond());
            time.clamp(i64::MIN.into(), i64::MAX.into()) as i64
        };
        Window { from: get_start(date), to: get_start(date.tomorrow().unwrap_or(date)).saturating_sub(1) }
    }
}

/// All that the writer of one site knows between its rounds.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// [`cbb_control_state::Table::id`] and the site's time zone. The files are built again if either changes.
    pub(crate) table_id: u64,
    pub(crate) time_zone: String,
    /// Random for each writer. Another value shows that the files can have changed.
    pub(crate) writer_id: u64,
    /// The last [`cbb_control_state::Tables::expiry_generation`] whose expired events no file has.
    pub(crate) expiry_generation: u64,
    /// The position in the event stream.
    pub(crate) cursor: String,
    /// The time that has been scanned. It starts at 0 once the history is filled in.
    pub(crate) scanned_from: i64,
    pub(crate) scanned_until: i64,
    /// Why the last round has failed.
    pub(crate) error: Option<String>,
    pub(crate) partitions: BTreeMap<Date, Partition>,
}

/// What is known of a file without reading it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileSummary {
    pub(crate) row_count: usize,
    pub(crate) byte_count: u64,
    /// Contains the time bounds of every row.
    pub(crate) earliest: i64,
    pub(crate) latest: i64,
}

/// Some time of one robot that must be scanned again.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ProvisionalSpan {
    pub(crate) from: i64,
    pub(crate) to: i64,
    /// Why the robot is incomplete there, if it is.
    reason: Option<String>,
    /// When the span was first found, and when it is scanned next.
    since: i64,
    pub(crate) due_at: i64,
}

/// One date of a site.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Partition {
    pub(crate) files: BTreeMap<u32, FileSummary>,
    /// The part of the date that was scanned for all robots.
    scanned: Option<(i64, i64)>,
    /// By robot: a reason that no upload can remove.
    pub(crate) final_reasons: BTreeMap<String, String>,
    /// By robot: where an upload can change the coverage, a delay or a retained value.
    pub(crate) provisional_spans: BTreeMap<String, ProvisionalSpan>,
    /// By robot: the first and the last time of the events that have arrived after their time was scanned.
    pub(crate) late_spans: BTreeMap<String, (i64, i64)>,
    /// By robot: the time that is scanned again once that suspended robot starts.
    #[serde(default)]
    pub(crate) suspended_spans: BTreeMap<String, (i64, i64)>,
    /// Where a repeated scan of the date continues, because a file was lost or changed.
    pub(crate) rescan_from: Option<i64>,
}

impl Manifest {
    pub(crate) fn iter_files(&self) -> impl Iterator<Item = (FileKey, FileSummary)> {
        self.partitions
            .iter()
            .flat_map(|(date, partition)| partition.files.iter().map(|(number, file)| ((*date, *number), *file)))
    }
}

fn extend_span(spans: &mut BTreeMap<String, (i64, i64)>, robot: &str, window: Window) {
    let (from, to) = spans.entry(robot.to_owned()).or_insert((window.from, window.to));
    (*from, *to) = (window.from.min(*from), window.to.max(*to));
}

impl Partition {
    /// Returns the scanned part of `window`, if a loss of `robot` in it would change the coverage.
    pub(crate) fn find_lost_window(&self, robot: &str, window: Window) -> Option<Window> {
        let (from, to) = self.scanned.filter(|_| !self.final_reasons.contains_key(robot))?;
        Some(Window { from: from.max(window.from), to: to.min(window.to) }).filter(|part| part.from <= part.to)
    }

    /// Records that `window` was scanned for all robots. It must adjoin what was scanned before.
    pub(crate) fn extend_scanned_window(&mut self, window: Window) {
        let (from, to) = self.scanned.unwrap_or((window.from, window.to));
        self.scanned = Some((from.min(window.from), to.max(window.to)));
    }

    /// Records that an event of `robot` within `window` has arrived at `now`, after its time was scanned.
    pub(crate) fn add_late_event(&mut self, robot: &str, window: Window, now: i64) {
        extend_span(&mut self.late_spans, robot, window);
        if let Some(span) = self.provisional_spans.get_mut(robot).filter(|span| span.reason.is_some()) {
            (span.since, span.due_at) = (now, span.due_at.min(now + (span.to - span.from) / UPLOAD_RETRY_DIVISOR));
        }
    }

    /// Adds what a scan of `window` at `now` has found of `robot`. `previous` is the span that it has repeated, if any.
    pub(crate) fn add_robot_scan(
        &mut self,
        robot: &str,
        scan: &RobotScan,
        window: Window,
        previous: Option<&ProvisionalSpan>,
        now: i64,
    ) {
        use Reason::{BacklogPending, NotSealed, ReplicasUnavailable, TimeUnknown};
        if scan.is_suspended {
            extend_span(&mut self.suspended_spans, robot, window);
        }
        let reason = scan
            .reason
            .map(Reason::as_str)
            .or(scan.has_unread_payloads.then_some("payloads_undecodable"))
            .map(str::to_owned);
        let since = previous.map_or(now, |span| span.since);
        let can_change = scan.is_provisional
            || matches!(scan.reason, Some(NotSealed | BacklogPending | ReplicasUnavailable | TimeUnknown));
        if !can_change || now - since > RETRY_PERIOD_NS {
            return reason
                .into_iter()
                .for_each(|reason| _ = self.final_reasons.entry(robot.to_owned()).or_insert(reason));
        }
        let due_at = now + (now - since).clamp(MIN_RETRY_DELAY_NS, MAX_RETRY_DELAY_NS);
        let new_span = ProvisionalSpan { from: window.from, to: window.to, reason: None, since, due_at };
        let span = self.provisional_spans.entry(robot.to_owned()).or_insert(new_span);
        (span.from, span.to, span.reason) =
            (span.from.min(window.from), span.to.max(window.to), span.reason.take().or(reason));
    }

    /// Returns the contents of `_coverage.json`. `window` is the whole date.
    pub(crate) fn encode_coverage(&self, window: Window, has_registry_gap: bool) -> Vec<u8> {
        let provisional_reasons =
            self.provisional_spans.iter().filter_map(|(robot, span)| Some((robot, span.reason.as_ref()?)));
        let reasons = BTreeMap::from_iter(provisional_reasons.chain(&self.final_reasons));
        let is_scanned = self.scanned.is_some_and(|(from, to)| from <= window.from && window.to <= to);
        let is_changing = self.rescan_from.is_some() || !self.late_spans.is_empty();
        let coverage = json!({
            "from": self.scanned.map(|(from, _)| format_time(from.max(window.from))),
            "to": self.scanned.map(|(_, to)| format_time(to)),
            "row_count": self.files.values().map(|file| file.row_count).sum::<usize>(),
            "possibly_incomplete": Vec::from_iter(reasons.iter().map(|(robot, reason)| json!({"robot": robot, "reason": reason}))),
            "suspended": Vec::from_iter(self.suspended_spans.keys().filter(|robot| !reasons.contains_key(robot))),
            "incomplete": !reasons.is_empty() || has_registry_gap || is_changing || self.scanned.is_none(),
            "whole_date": is_scanned,
        });
        format!("{coverage}\n").into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_has_its_local_length_and_a_path_escapes_its_site() {
        let (calendar, date) = (Calendar(TimeZone::get("Europe/Berlin").unwrap()), Date::constant(2026, 10, 25));
        let Window { from, to } = calendar.get_window(date);
        assert_eq!((to + 1 - from, calendar.get_date(from), calendar.get_date(to)), (DAY_NS / 24 * 25, date, date));
        let path = get_file_path(&get_site_prefix("stops", "a/date=ü"), (date, 3));
        assert_eq!(path, "tables/stops/site=a%2Fdate%3D%C3%BC/date=2026-10-25/part-3.parquet");
        assert_eq!(parse_file_path(&path), Some((date, 3)));
    }

    #[test]
    fn provisional_span_is_retried_ever_less_often_and_then_becomes_final() {
        let (mut partition, window, mut now, mut scan_count) = (Partition::default(), Window { from: 0, to: 1 }, 0, 0);
        let scan = RobotScan { reason: Some(Reason::NotSealed), ..RobotScan::default() };
        partition.add_robot_scan("cart", &scan, window, None, now);
        while let Some(span) = partition.provisional_spans.remove("cart") {
            (now, scan_count) = (span.due_at, scan_count + 1);
            partition.add_robot_scan("cart", &scan, window, Some(&span), now);
        }
        assert_eq!((scan_count, &*partition.final_reasons["cart"]), (44, "not_sealed"));
    }
}
