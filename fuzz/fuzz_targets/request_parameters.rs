//! Text in requests and arguments: windows, event references, payload conditions and invitations.

#![no_main]

use cbb_api::ClientConfig;
use cbb_api::window::{format_time, parse_window};
use cbb_fuzz::{join_parts, split_text_parts};
use cbb_query::{EventFilter, EventReference, FieldStatistics};

fn list_seeds() -> Vec<Vec<u8>> {
    vec![
        join_parts(["2027-01-08T14:02:00.5+01:00", "2262-04-11T23:47:16Z", "", "UTC"]),
        join_parts(["01:59", "03:00:30", "2027-03-28", "Europe/Berlin"]),
        join_parts(["wheels.0.speed>=1.5", r#"{"wheels":[{"speed":2e0}]}"#]),
        join_parts(["mode~stop", r#"{"mode":"emergency stop"}"#]),
        "robot-1:42".into(),
    ]
}

fn check_input(input: &[u8]) -> Option<()> {
    match split_text_parts(input)?[..] {
        [from, to, date, time_zone] => {
            let window = parse_window(from, to, Some(date).filter(|date| !date.is_empty()), time_zone).ok()?;
            assert_eq!(parse_window(&format_time(window.0), &format_time(window.1), None, "UTC").unwrap(), window);
            Some(())
        }
        [condition, payload] => {
            let filter = EventFilter { fields: vec![condition.parse().ok()?], ..EventFilter::default() };
            filter.match_payload("", payload.as_bytes(), &Default::default(), &mut FieldStatistics::default()).map(drop)
        }
        [text] => {
            _ = ClientConfig::from_invitation(text);
            text.parse::<EventReference>().ok().map(drop)
        }
        _ => None,
    }
}

cbb_fuzz::define_target!(list_seeds, check_input);
