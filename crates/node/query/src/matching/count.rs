//! Counts of matches, grouped by site, robot, zone, type, hour, day or week.

use std::collections::BTreeMap;

use cbb_causality::{Interval, Window};
use cbb_format::Name;
use jiff::civil::Date;
use jiff::tz::{Offset, TimeZone};
use jiff::{Span, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::QueryError;
use crate::matching::filter::SiteFilter;

/// The most rows that one count returns.
pub(crate) const MAX_ROW_COUNT: usize = 100_000;

/// What matches can be grouped by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CountField {
    /// The site in which the robot was.
    Site,
    /// The robot.
    Robot,
    /// The zone that the event names.
    Zone,
    /// The event type.
    Type,
    /// The date in the site's time zone.
    Day,
    /// The hour in the site's time zone.
    Hour,
    /// The ISO 8601 week in the site's time zone.
    Week,
}

const FIELD_NAMES: [(CountField, &str); 7] = [
    (CountField::Site, "site"),
    (CountField::Robot, "robot"),
    (CountField::Zone, "zone"),
    (CountField::Type, "type"),
    (CountField::Day, "day"),
    (CountField::Hour, "hour"),
    (CountField::Week, "week"),
];

impl std::str::FromStr for CountField {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        let field = FIELD_NAMES.iter().find(|(_, name)| *name == text).map(|(field, _)| *field);
        field.ok_or_else(|| {
            QueryError::InvalidInput(format!(
                "cannot count by {text:?}; expected site, robot, zone, type, hour, day or week"
            ))
        })
    }
}

/// The shortest period that is asked for: its first date, and for an hour also its number and its UTC offset in seconds.
type Period = (Date, Option<(i8, i32)>);

/// The counts of one robot. A field that is not asked for is empty in each key.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct MatchCounts {
    /// By type, zone and period.
    counts: BTreeMap<(Name, Name, Option<Period>), u64>,
    uncertain_count: u64,
    /// The last counted interval, the period of that interval, and whether the period is certain. Events of one record
    /// often have equal intervals.
    #[serde(skip)]
    last_interval: Option<(Interval, Option<Period>, bool)>,
}

/// Adds events to tallies.
pub(crate) struct Counter {
    has_type: bool,
    has_zone: bool,
    /// The shortest period that is asked for, and the site's time zone.
    period: Option<(CountField, TimeZone)>,
    window: Window,
}

impl Counter {
    pub(crate) fn new(fields: &[CountField], site: &SiteFilter) -> Self {
        let unit = [CountField::Hour, CountField::Day, CountField::Week].into_iter().find(|unit| fields.contains(unit));
        Self {
            has_type: fields.contains(&CountField::Type),
            has_zone: fields.contains(&CountField::Zone),
            // The name was checked when the site was created.
            period: unit.map(|unit| (unit, TimeZone::get(&site.time_zone).unwrap_or(TimeZone::UTC))),
            window: site.window,
        }
    }

    /// Returns whether all of `interval` is in the window, and in one period if a period is asked for.
    pub(crate) fn is_certain(&self, interval: Interval) -> bool {
        self.window.from <= interval.earliest
            && interval.latest <= self.window.to
            && self.find_period(interval.earliest) == self.find_period(interval.latest)
    }

    fn find_period(&self, time: i64) -> Option<Period> {
        let ((unit, time_zone), timestamp) = (self.period.as_ref()?, Timestamp::from_nanosecond(time.into()).ok()?);
        let offset = time_zone.to_offset(timestamp);
        let local_time = offset.to_datetime(timestamp);
        let day_count = if *unit == CountField::Week { local_time.weekday().to_monday_zero_offset() } else { 0 };
        let hour = (*unit == CountField::Hour).then(|| (local_time.hour(), offset.seconds()));
        Some((local_time.date().saturating_sub(Span::new().days(day_count)), hour))
    }

    /// Counts an event whose `interval` overlaps the window, in the period that has the middle of that overlap.
    pub(crate) fn add_event(&self, match_counts: &mut MatchCounts, event_type: &str, zone: &str, interval: Interval) {
        match_counts.last_interval.take_if(|(last, ..)| *last != interval);
        let &mut (_, period, is_certain) = match_counts.last_interval.get_or_insert_with(|| {
            let midpoint = interval.earliest.max(self.window.from).midpoint(interval.latest.min(self.window.to));
            (interval, self.find_period(midpoint), self.is_certain(interval))
        });
        match_counts.uncertain_count += u64::from(!is_certain);
        let [event_type, zone] = [(self.has_type, event_type), (self.has_zone, zone)]
            .map(|(is_asked, name)| Name::from(if is_asked { name } else { "" }));
        *match_counts.counts.entry((event_type, zone, period)).or_default() += 1;
    }
}

/// Returns the value of `unit` for `period`: `2027-01-08T14:00:00+09:00`, `2027-01-08` or `2027-W01`.
fn format_period(unit: CountField, (date, hour): Period) -> String {
    match (unit, hour) {
        (CountField::Hour, Some((hour, offset_seconds))) => {
            let time_zone = Offset::from_seconds(offset_seconds).unwrap_or(Offset::UTC).to_time_zone();
            let start = date.at(hour, 0, 0, 0).to_zoned(time_zone);
            start.map(|start| start.strftime("%FT%T%:z").to_string()).unwrap_or_default()
        }
        (CountField::Week, _) => date.strftime("%G-W%V").to_string(),
        _ => date.to_string(),
    }
}

/// The counts of a whole search, by the values of the requested fields.
#[derive(Default)]
pub(crate) struct CountTable {
    rows: BTreeMap<Vec<String>, u64>,
    uncertain_count: u64,
}

/// A [`CountTable`] as a response has it.
#[derive(Serialize)]
pub(crate) struct Counts {
    total_count: u64,
    pub(crate) uncertain_count: u64,
    counts: Vec<Map<String, Value>>,
}

impl CountTable {
    pub(crate) fn add_counts(
        &mut self,
        fields: &[CountField],
        site: &str,
        robot: &str,
        match_counts: MatchCounts,
    ) -> Result<(), QueryError> {
        self.uncertain_count += match_counts.uncertain_count;
        for ((event_type, zone, period), count) in match_counts.counts {
            let get_value = |field: &CountField| match field {
                CountField::Site => site.to_owned(),
                CountField::Robot => robot.to_owned(),
                CountField::Zone => zone.to_string(),
                CountField::Type => event_type.to_string(),
                CountField::Hour | CountField::Day | CountField::Week => {
                    period.map(|period| format_period(*field, period)).unwrap_or_default()
                }
            };
            *self.rows.entry(fields.iter().map(get_value).collect()).or_default() += count;
        }
        if self.rows.len() > MAX_ROW_COUNT {
            let message =
                format!("the counts have over {MAX_ROW_COUNT} rows; count by fewer fields, or narrow the search");
            return Err(QueryError::InvalidInput(message));
        }
        Ok(())
    }

    pub(crate) fn into_counts(self, fields: &[CountField]) -> Counts {
        let total_count = self.rows.values().sum();
        let create_row = |(values, count): (Vec<String>, u64)| {
            let names = fields.iter().map(|field| FIELD_NAMES[*field as usize].1.to_owned());
            let values = values.into_iter().map(|value| Value::from(Some(value).filter(|value| !value.is_empty())));
            names.zip(values).chain([("count".to_owned(), count.into())]).collect()
        };
        Counts {
            total_count,
            uncertain_count: self.uncertain_count,
            counts: self.rows.into_iter().map(create_row).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Returns the counts by `fields` of events with `intervals`, in a site of `time_zone`. The window is `intervals[0]`.
    fn count_intervals(fields: &[CountField], time_zone: &str, intervals: &[(&str, &str)]) -> Value {
        let parse = |text: &str| format!("{text}Z").parse::<Timestamp>().unwrap().as_nanosecond() as i64;
        let (window, time_zone) = (Window { from: parse(intervals[0].0), to: parse(intervals[0].1) }, time_zone.into());
        let (name, robots, filter) = Default::default();
        let site = SiteFilter {
            index: 0,
            name,
            time_zone,
            clock_error_bound_ns: 0,
            window,
            robots,
            area: Default::default(),
            filter,
        };
        let (counter, mut match_counts, mut table) =
            (Counter::new(fields, &site), MatchCounts::default(), CountTable::default());
        for (earliest, latest) in &intervals[1..] {
            counter.add_event(&mut match_counts, "brake", "", Interval::new(parse(earliest), parse(latest)));
        }
        table.add_counts(fields, "plant", "cart", match_counts).unwrap();
        json!(table.into_counts(fields))
    }

    #[test]
    fn counts_days_in_the_time_zone_and_reports_events_that_straddle_a_boundary() {
        let intervals = [
            ("2027-01-08T10:00:00", "2027-01-08T20:00:00"),
            ("2027-01-08T09:59:59", "2027-01-08T10:00:01"),
            ("2027-01-08T14:59:58", "2027-01-08T14:59:59"),
            ("2027-01-08T14:59:59", "2027-01-08T15:00:05"),
            ("2027-01-08T15:00:01", "2027-01-08T15:00:02"),
        ];
        let rows = json!([{"day": "2027-01-08", "count": 2}, {"day": "2027-01-09", "count": 2}]);
        let expected = json!({"total_count": 4, "uncertain_count": 2, "counts": rows});
        assert_eq!(count_intervals(&[CountField::Day], "Asia/Tokyo", &intervals), expected);
    }

    #[test]
    fn separates_a_repeated_local_hour_and_starts_weeks_on_monday() {
        let times = ["2026-10-25T00:30:00", "2026-10-25T01:30:00", "2027-01-03T22:59:00", "2027-01-03T23:00:00"];
        let intervals =
            [&[("2026-01-01T00:00:00", "2028-01-01T00:00:00")][..], &times.map(|time| (time, time))].concat();
        let counts = count_intervals(&[CountField::Hour], "Europe/Berlin", &intervals[..3]);
        let rows =
            ["+01:00", "+02:00"].map(|offset| json!({"hour": format!("2026-10-25T02:00:00{offset}"), "count": 1}));
        assert_eq!(counts["counts"], json!(rows));
        let rows = [("2026-W43", 2), ("2026-W53", 1), ("2027-W01", 1)]
            .map(|(week, count)| json!({"week": week, "count": count}));
        assert_eq!(count_intervals(&[CountField::Week], "Europe/Berlin", &intervals)["counts"], json!(rows));
    }
}
