//! Conditions on single events, for searches.

use cbb_causality::{Circle, EventRegion, Interval, Presence, Window};
use cbb_convert::{FieldPath, FieldValues, PayloadFormat, is_json_container, normalize_field};
use cbb_evidence::{Answer, Event};
use cbb_format::system::is_system_type;
use cbb_format::{NameHash, Pose, Summary, SummaryFlags};
use memchr::memmem;
use serde::{Deserialize, Serialize};

use crate::QueryError;
use crate::matching::field_condition::{FieldCondition, FieldState};
use crate::matching::field_statistics::FieldStatistics;
use crate::matching::fixed_machines::FixedMachines;
use crate::matching::pose_tracks::{PoseTracks, TrackPoint};

/// The most fields that one search selects.
const MAX_SELECTED_PATHS: usize = 256;

/// The conditions of a search. An event must meet all that are set.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventFilter {
    /// The event has one of these types.
    pub types: Vec<String>,
    /// The event is in each of these.
    pub regions: Vec<EventRegion>,
    /// The machines that have a registered location.
    pub fixed_machines: FixedMachines,
    /// The event is flagged as urgent.
    pub is_urgent: bool,
    /// Without it, `cbb.*` entries match only when `types` names them.
    pub include_system: bool,
    /// The payload contains these bytes.
    pub text: Option<String>,
    /// The payload's fields meet all of these.
    pub fields: Vec<FieldCondition>,
    /// The fields that are returned with each match.
    pub selected_paths: Vec<FieldPath>,
}

/// What a search looks for in one site.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SiteFilter {
    /// The position among the searched sites.
    pub(crate) index: usize,
    pub(crate) name: String,
    pub(crate) time_zone: String,
    pub(crate) clock_error_bound_ns: i64,
    pub(crate) window: Window,
    /// Empty for all robots. A replica gets only the tasks of these.
    #[serde(skip)]
    pub(crate) robots: Vec<String>,
    /// The selected zones and circle, for the coordinator's evaluation of coverage.
    #[serde(skip)]
    pub(crate) area: (Vec<String>, Option<Circle>),
    pub(crate) filter: EventFilter,
}

impl SiteFilter {
    pub(crate) fn accepts_robot(&self, name: &str) -> bool {
        self.robots.is_empty() || self.robots.iter().any(|robot| robot == name)
    }
}

/// Returns the loaded poses of `answer` from `sites`, if one of those has an area with coordinates.
pub(crate) fn collect_poses(answer: &Answer, sites: &[SiteFilter]) -> PoseTracks {
    let mut tracks = PoseTracks::default();
    if sites.iter().any(|site| site.filter.has_shape()) {
        for event in answer.loaded_events().filter(|event| event.pose().is_some()) {
            let is_searched = |name: &str| sites.iter().any(|site| site.name == name);
            if event.robot_record().iter_sites(event.interval()).any(is_searched) {
                tracks.add_point(TrackPoint::from_event(&event));
            }
        }
    }
    tracks
}

/// Returns the index of the first of `sites` in whose window `event` can have happened, and whose conditions on headers it meets.
pub(crate) fn find_site(sites: &[SiteFilter], event: &Event<'_>, poses: &PoseTracks) -> Option<usize> {
    locate_in_sites(sites, event, poses).and_then(|(index, presence)| (presence == Presence::Inside).then_some(index))
}

/// Like [`find_site`], also for an event whose presence in the area is unknown. Returns the index with that presence.
pub(crate) fn locate_in_sites(
    sites: &[SiteFilter],
    event: &Event<'_>,
    poses: &PoseTracks,
) -> Option<(usize, Presence)> {
    let mut unlocated = None;
    for (index, SiteFilter { name, window, filter, .. }) in sites.iter().enumerate() {
        if !filter.matches_kind(event.event_type(), event.is_urgent()) {
            continue;
        }
        let interval = event.stated_interval().intersect(Interval::new(window.from, window.to));
        if interval.is_empty() || !event.robot_record().iter_sites(interval).any(|site| site == name) {
            continue;
        }
        match filter.locate_entry(event.event_type(), TrackPoint::from_event(event), interval, poses) {
            Some(Presence::Inside) => return Some((index, Presence::Inside)),
            presence => unlocated = unlocated.or(presence.map(|presence| (index, presence))),
        }
    }
    unlocated
}

/// Parses the arguments of `--select`.
pub fn parse_selected_paths(texts: &[String]) -> Result<Vec<FieldPath>, QueryError> {
    if texts.len() > MAX_SELECTED_PATHS {
        return Err(QueryError::InvalidInput(format!(
            "{} fields are selected; the limit is {MAX_SELECTED_PATHS}",
            texts.len()
        )));
    }
    let mut paths = Vec::new();
    for text in texts {
        let invalid = |cause: &str| QueryError::InvalidInput(format!("selected field {text:?} {cause}"));
        let path =
            FieldPath::parse(text).ok_or_else(|| invalid("has an empty key; expected a form such as motor.current"))?;
        if paths.contains(&path) {
            return Err(invalid("is named twice"));
        }
        paths.push(path);
    }
    Ok(paths)
}

impl EventFilter {
    /// Whether the block that `summary` describes can hold a match by its own zones and poses.
    pub(crate) fn can_match_block(&self, summary: &Summary) -> bool {
        self.can_match_kind(summary) && self.can_match_area(summary)
    }

    /// Whether an entry of `summary` can meet [`Self::matches_kind`].
    pub(crate) fn can_match_kind(&self, summary: &Summary) -> bool {
        (!self.is_urgent || summary.flags.intersects(SummaryFlags::URGENT))
            && (self.types.is_empty() || self.types.iter().any(|name| summary.types.contains(&NameHash::new(name))))
    }

    /// Whether the zones or the poses of `summary` can be in each region.
    pub(crate) fn can_match_area(&self, summary: &Summary) -> bool {
        self.regions.iter().all(|region| region.can_contain_events(summary))
    }

    /// Whether a pose can put an event in a region.
    pub(crate) fn has_shape(&self) -> bool {
        self.regions.iter().any(EventRegion::has_shape)
    }

    /// Whether the conditions on the header hold for an event's own zone and pose.
    pub fn matches_header(&self, event_type: &str, zone: &str, pose: Option<Pose>, is_urgent: bool) -> bool {
        self.matches_kind(event_type, is_urgent) && self.regions.iter().all(|region| region.contains_event(zone, pose))
    }

    /// Whether the conditions on the type and the urgency hold.
    pub(crate) fn matches_kind(&self, event_type: &str, is_urgent: bool) -> bool {
        let has_type = if self.types.is_empty() {
            self.include_system || !is_system_type(event_type)
        } else {
            self.types.iter().any(|listed| listed == event_type)
        };
        has_type && (is_urgent || !self.is_urgent)
    }

    /// Locates the entry at `point`, whose event happened within `time`. Returns `None` if it is outside a region, and for
    /// an unlocated system entry: every recorder starts with some of those.
    pub(crate) fn locate_entry(
        &self,
        event_type: &str,
        point: TrackPoint<'_>,
        time: Interval,
        poses: &PoseTracks,
    ) -> Option<Presence> {
        let presences = self.regions.iter().enumerate().map(|(index, region)| {
            let registered = match point.vehicle {
                "" => self.fixed_machines.get_presence(point.chain, index, time),
                _ => Presence::Unknown,
            };
            region.locate_event(point.zone, point.pose, poses.find_neighbours(point), registered)
        });
        Some(presences.min().unwrap_or(Presence::Inside)).filter(|presence| match presence {
            Presence::Outside(_) => false,
            Presence::Unknown => !is_system_type(event_type),
            Presence::Inside => true,
        })
    }

    /// Whether an unlocated event of `event_type` with `payload` would match in the area. An absent payload can.
    pub(crate) fn can_match_payload(&self, event_type: &str, payload: Option<&[u8]>, format: &PayloadFormat) -> bool {
        let matches = |payload| self.match_payload(event_type, payload, format, &mut FieldStatistics::default());
        !self.has_payload_conditions() || payload.is_none_or(|payload| matches(payload).is_some())
    }

    /// Whether a summary can show that its entries have no match.
    pub(crate) fn has_header_conditions(&self) -> bool {
        self.is_urgent || !self.types.is_empty() || !self.regions.is_empty()
    }

    pub(crate) fn has_payload_conditions(&self) -> bool {
        self.text.is_some() || !self.fields.is_empty()
    }

    /// Whether payloads are decoded, which needs their schemas.
    pub(crate) fn reads_fields(&self) -> bool {
        !self.fields.is_empty() || !self.selected_paths.is_empty()
    }

    /// Whether there is a condition on the payload, or a selected field.
    pub fn needs_payload(&self) -> bool {
        self.text.is_some() || self.reads_fields()
    }

    /// Returns the paths of the conditions, and then the selected ones.
    pub(crate) fn list_paths(&self) -> Vec<&FieldPath> {
        self.fields.iter().map(|condition| &condition.path).chain(&self.selected_paths).collect()
    }

    /// Returns the selected fields of an event of `event_type`, if its `payload` meets the conditions. `statistics` counts a
    /// `payload` whose fields are read.
    pub fn match_payload<'a>(
        &self,
        event_type: &str,
        payload: &'a [u8],
        format: &PayloadFormat,
        statistics: &mut FieldStatistics,
    ) -> Option<FieldValues<'a>> {
        if self.text.as_deref().is_some_and(|text| memmem::find(payload, text.as_bytes()).is_none()) {
            return None;
        }
        if !self.reads_fields() {
            return Some(Vec::new());
        }
        statistics.add_payload();
        // Without an escape in JSON, a key appears literally, so most payloads need no parse.
        let is_json = matches!(format, PayloadFormat::Json) && is_json_container(payload);
        let can_have_field = |path: &FieldPath| {
            let has_key =
                |key: &String| key.parse::<usize>().is_ok() || memmem::find(payload, key.as_bytes()).is_some();
            !is_json || path.get_keys().iter().all(has_key) || payload.contains(&b'\\')
        };
        let (paths, can_match) =
            (self.list_paths(), self.fields.iter().all(|condition| can_have_field(&condition.path)));
        let can_raise_state =
            |index: usize| statistics.get_state(index) < FieldState::Comparable && can_have_field(paths[index]);
        if !can_match && !(0..paths.len()).any(can_raise_state) {
            return None;
        }
        let Some(mut values) = format.read_fields(payload, &paths) else {
            if can_match {
                statistics.mark_as_undecodable(event_type);
            }
            return self.fields.is_empty().then(|| vec![None; paths.len()]);
        };
        let mut is_match = true;
        for (index, value) in values.iter().enumerate() {
            let (is_met, state) = match (self.fields.get(index), value) {
                (condition, None) => (condition.is_none(), FieldState::Absent),
                (Some(condition), Some(value)) => condition.evaluate_field(value),
                (None, Some(_)) => (true, FieldState::Comparable),
            };
            statistics.raise_state(index, state);
            is_match &= is_met;
        }
        values.drain(..self.fields.len());
        is_match.then_some(values)
    }

    /// Like [`Self::match_payload`], for an event whose payload has expired or is withheld.
    pub(crate) fn match_absent_payload(&self) -> Option<FieldValues<'static>> {
        (!self.has_payload_conditions()).then(|| vec![None; self.selected_paths.len()])
    }

    /// Returns a JSON object with the selected `values` by their paths, unless no field is selected.
    pub(crate) fn encode_fields(&self, values: &FieldValues<'_>) -> Option<String> {
        let members = self.selected_paths.iter().zip(values).map(|(path, value)| {
            format!(
                "{}:{}",
                serde_json::Value::from(path.to_string()),
                normalize_field(value.as_deref().unwrap_or("null"))
            )
        });
        (!values.is_empty()).then(|| format!("{{{}}}", Vec::from_iter(members).join(",")))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn matches_field(condition: &str, payload: &str) -> bool {
        let filter = EventFilter { fields: vec![condition.parse().unwrap()], ..EventFilter::default() };
        filter.match_payload("", payload.as_bytes(), &PayloadFormat::Json, &mut FieldStatistics::default()).is_some()
    }

    #[test]
    fn compares_fields_by_their_type() {
        let payload = r#"{"motor": {"current": 12.5, "ok": false}, "state": "over=heat", "id": "7",
            "wheels": [3, 4], "time": 1800000000000000001}"#;
        for (condition, expected) in [
            ("motor.current>12", true),
            ("motor.current > 100", false),
            ("motor.current<=12.5", true),
            ("motor.ok=false", true),
            ("motor.ok!=false", false),
            ("state=over=heat", true),
            ("state==\"over=heat\"", true),
            ("state~heat", true),
            ("id=7", true),
            ("wheels.1=4", true),
            ("wheels.2", false),
            ("motor", true),
            ("missing!=1", false),
            ("time=1800000000000000000", false),
            ("time>1800000000000000000", true),
        ] {
            assert_eq!(matches_field(condition, payload), expected, "{condition}");
        }
    }

    #[test]
    fn reads_escaped_keys_and_byte_order_mark() {
        assert!(matches_field("état=1", r#"{"\u00e9tat": 1}"#));
        assert!(matches_field("state=1", "\u{feff}{\"state\": 1}\r\n"));
        assert!(!matches_field("state=1", "state=1"));
    }

    #[test]
    fn reads_valid_json_that_exceeds_the_limits_of_a_parsed_value() {
        for other in ["1e999", r#""\ud83d""#, r#"{"\ud83d": 1}"#, &("[".repeat(130) + &"]".repeat(130))] {
            let payload = format!(r#" {{"\udc00": 0, "state": "blocked", "other": {other}}} "#);
            assert!(matches_field("state=blocked", &payload) && matches_field("other", &payload), "{payload}");
            assert!(!matches_field("state=free", &payload), "{payload}");
        }
        assert!(matches_field("range>1e300", r#"{"range": 1e999}"#));
        assert!(matches_field("label~cut", r#"{"label": "cut \ud83d"}"#));
        assert!(!matches_field("state=blocked", r#"{"state": "blocked", "other": }"#));
    }

    #[test]
    fn reads_the_invalid_json_that_the_connectors_accept() {
        let payload = r#" {"état": "NaN", "ranges": [Infinity, -Infinity, NaN], "state": "collision"}"#;
        for condition in
            ["state=collision", "état=NaN", "ranges.0>1e300", "ranges.0=Infinity", "ranges.1<0", "ranges.2=NaN"]
        {
            assert!(matches_field(condition, payload), "{condition}");
        }
        for condition in ["state=free", "ranges.0<5", "ranges.1>0", "ranges.2>0", "ranges.2<=0", "ranges.2.0"] {
            assert!(!matches_field(condition, payload), "{condition}");
        }
        let filter = EventFilter { fields: vec!["state=1".parse().unwrap()], ..EventFilter::default() };
        let payload = b"{\"name\": \"M\xfcller\", \"state\": 1}\0";
        assert!(filter.match_payload("", payload, &PayloadFormat::Json, &mut FieldStatistics::default()).is_some());
    }

    /// Returns the response's counts and the kinds of its warnings, after a search of `payloads`.
    fn describe_search(conditions: &[&str], payloads: &[&[u8]]) -> Value {
        let fields = conditions.iter().map(|condition| condition.parse().unwrap()).collect();
        let (filter, mut statistics) = (EventFilter { fields, ..EventFilter::default() }, FieldStatistics::default());
        payloads
            .iter()
            .for_each(|payload| _ = filter.match_payload("lidar", payload, &PayloadFormat::Json, &mut statistics));
        let (counts, warnings) = statistics.describe_fields(&filter.list_paths());
        let counts = json!(counts);
        let kinds = Vec::from_iter(warnings.iter().map(|warning| warning.kind));
        json!([counts["undecodable_payload_count"], counts["unknown_fields"], kinds])
    }

    #[test]
    fn counts_payloads_that_are_not_json() {
        let decodable: [&[u8]; 5] = [b"", b"42", b"\"text\"", br#"{"speed": NaN}"#, br#"{"speed": 2}"#];
        let undecodable: [&[u8]; 5] = [b"\0\x01\0\0", b"speed=2", br#"{"speed": 2"#, b"{'speed': 2}", b"\n{\x12\x03"];
        assert_eq!(describe_search(&["speed>1"], &decodable), json!([0, [], []]));
        let payloads = [decodable, undecodable].concat();
        assert_eq!(describe_search(&["speed>1"], &payloads), json!([5, [], ["payloads_undecodable"]]));
    }

    #[test]
    fn names_a_field_that_no_payload_has_or_that_is_never_comparable() {
        let payloads: [&[u8]; 2] = [br#"{"speed": 2, "ok": true}"#, br#"{"speed": null, "state": "spede"}"#];
        for (conditions, expected) in [
            (&["speed>9", "state=stop", "ok=false", "speed=null", "speed=3"][..], json!([0, [], []])),
            (&["spede>1", "speed>1"], json!([0, ["spede"], ["unknown_field"]])),
            (&["speed.x"], json!([0, ["speed.x"], ["unknown_field"]])),
            (&["speed=2m/s"], json!([0, [], ["incomparable_field"]])),
            (&["ok=True"], json!([0, [], ["incomparable_field"]])),
            (&["speed~2"], json!([0, [], ["incomparable_field"]])),
        ] {
            assert_eq!(describe_search(conditions, &payloads), expected, "{conditions:?}");
        }
        assert_eq!(describe_search(&["spede>1"], &[]), json!([0, [], []]));
    }
}
