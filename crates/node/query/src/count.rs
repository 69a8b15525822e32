//! Counts of matches, grouped by site, robot, zone, type or day.

use std::collections::BTreeMap;

use cbb_causality::{Interval, Window};
use cbb_format::Name;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::QueryError;
use crate::scan::find_midpoint;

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
}

const FIELD_NAMES: [(CountField, &str); 5] = [
    (CountField::Site, "site"),
    (CountField::Robot, "robot"),
    (CountField::Zone, "zone"),
    (CountField::Type, "type"),
    (CountField::Day, "day"),
];

impl std::str::FromStr for CountField {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        let field = FIELD_NAMES.iter().find(|(_, name)| *name == text).map(|(field, _)| *field);
        field.ok_or_else(|| {
            QueryError::InvalidInput(format!("cannot count by {text:?}; expected site, robot, zone, type or day"))
        })
    }
}

/// The counts of one robot. A field that is not asked for is empty in each key.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// By type, zone and day.
    counts: BTreeMap<(Name, Name, Option<Date>), u64>,
    uncertain_count: u64,
}

impl Tally {
    pub(crate) fn get_row_count(&self) -> usize {
        self.counts.len()
    }
}

/// Adds events to tallies.
#[derive(Clone)]
pub(crate) struct Counter {
    has_type: bool,
    has_zone: bool,
    /// Set if the day is asked for.
    time_zone: Option<TimeZone>,
    window: Window,
}

impl Counter {
    pub(crate) fn new(fields: &[CountField], time_zone: &str, window: Window) -> Self {
        Self {
            has_type: fields.contains(&CountField::Type),
            has_zone: fields.contains(&CountField::Zone),
            // The name was checked when the site was created.
            time_zone: fields.contains(&CountField::Day).then(|| TimeZone::get(time_zone).unwrap_or(TimeZone::UTC)),
            window,
        }
    }

    /// Returns whether all of `interval` is in the window, and in one day if the day is asked for.
    pub(crate) fn is_certain(&self, interval: Interval) -> bool {
        self.window.from <= interval.earliest
            && interval.latest <= self.window.to
            && self.find_day(interval.earliest) == self.find_day(interval.latest)
    }

    fn find_day(&self, time: i64) -> Option<Date> {
        let time_zone = self.time_zone.as_ref()?;
        Some(time_zone.to_datetime(Timestamp::from_nanosecond(time.into()).ok()?).date())
    }

    /// Counts an event whose `interval` overlaps the window.
    pub(crate) fn add_event(&self, tally: &mut Tally, event_type: &str, zone: &str, interval: Interval) {
        let day = self.find_day(find_midpoint(interval, self.window));
        tally.uncertain_count += u64::from(!self.is_certain(interval));
        let [event_type, zone] = [(self.has_type, event_type), (self.has_zone, zone)]
            .map(|(is_asked, name)| Name::from(if is_asked { name } else { "" }));
        *tally.counts.entry((event_type, zone, day)).or_default() += 1;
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
    pub(crate) fn add_tally(
        &mut self,
        fields: &[CountField],
        site: &str,
        robot: &str,
        tally: Tally,
    ) -> Result<(), QueryError> {
        self.uncertain_count += tally.uncertain_count;
        for ((event_type, zone, day), count) in tally.counts {
            let get_value = |field: &CountField| match field {
                CountField::Site => site.to_owned(),
                CountField::Robot => robot.to_owned(),
                CountField::Zone => zone.to_string(),
                CountField::Type => event_type.to_string(),
                CountField::Day => day.map(|day| day.to_string()).unwrap_or_default(),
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

    #[test]
    fn counts_days_in_the_time_zone_and_reports_events_that_straddle_a_boundary() {
        let parse = |text: &str| format!("2027-01-08T{text}Z").parse::<Timestamp>().unwrap().as_nanosecond() as i64;
        let (fields, window) = ([CountField::Day], Window { from: parse("10:00:00"), to: parse("20:00:00") });
        let (counter, mut tally) = (Counter::new(&fields, "Asia/Tokyo", window), Tally::default());
        for (earliest, latest) in
            [("09:59:59", "10:00:01"), ("14:59:58", "14:59:59"), ("14:59:59", "15:00:05"), ("15:00:01", "15:00:02")]
        {
            counter.add_event(&mut tally, "brake", "", Interval::new(parse(earliest), parse(latest)));
        }
        let mut table = CountTable::default();
        table.add_tally(&fields, "plant", "cart", tally).unwrap();
        let rows = json!([{"day": "2027-01-08", "count": 2}, {"day": "2027-01-09", "count": 2}]);
        assert_eq!(json!(table.into_counts(&fields)), json!({"total_count": 4, "uncertain_count": 2, "counts": rows}));
    }
}
