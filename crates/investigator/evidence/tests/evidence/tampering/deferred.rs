//! Bundles with deferred payloads.

use cbb_evidence::{Answer, BundleContents, DeferredPayload, Redaction};
use cbb_format::{Compression, DecodedSegment, Payload, SegmentBuilder};
use cbb_merkle::LogProofs;

use super::Suite;
use super::forgery::{forge, open};
use crate::at;
use crate::recorder::{evaluate_all, export_answer, parse, select, to_strings, verify};
use crate::robot::{Input, Robot};

/// Returns an answer with a brake and three deferred frames, of which the first two are saved. Another saved
/// frame precedes the window.
fn answer_with_frames() -> Answer {
    let mut cart = Robot::start("cart");
    cart.anchor(at(1000));
    for (time, payload) in [(1500, "early"), (11_000, "frame 1"), (11_100, "frame 2"), (11_200, "frame 3")] {
        cart.record(at(time), Input { payload: payload.as_bytes(), is_deferred: true, ..Input::new("camera") });
    }
    cart.record(at(11_300), Input::new("brake"));
    cart.anchor(at(15_000));
    let payloads = cart.deferred_payloads.clone();
    let mut answer = evaluate_all(&[cart], select(10_000, 14_000));
    answer.add_deferred_payloads(payloads[..3].iter().cloned());
    answer
}

fn export_frames(redaction: Redaction) -> Vec<u8> {
    export_answer(&answer_with_frames(), redaction, &LogProofs::default())
}

fn change_first_payload(contents: &mut BundleContents) {
    let mut payloads = Vec::from_iter(std::mem::take(&mut contents.evidence.header.deferred_payloads).iter().cloned());
    payloads[0] = DeferredPayload::new(payloads[0].get_salt(), "frame 0".into());
    contents.evidence.header.deferred_payloads.extend(payloads);
}

/// Removes the brake's payload, and marks it as deferred.
fn defer_brake(contents: &mut BundleContents) {
    for segment in &mut contents.evidence.robots[0].segments {
        let (parsed, mut decoded) = (parse(segment), DecodedSegment::default());
        decoded.decode(&parsed).unwrap();
        let mut builder = SegmentBuilder::new(parsed.chain, parsed.sequences.first, parsed.previous_hash);
        for mut entry in decoded.iter_entries() {
            if entry.event_type == "brake" {
                entry.payload = Payload::Redacted { digest: entry.payload.compute_digest(entry.header.sequence) };
                entry.header.flags.deferred = true;
            }
            builder.push_entry(&entry);
        }
        parsed.seals.iter().for_each(|seal| builder.push_seal(seal));
        segment.bytes = builder.finish(Compression::None);
    }
}

impl Suite {
    pub fn add_deferred_payload_cases(&mut self) {
        let file = export_frames(Redaction::default());
        self.accept("deferred", "Three deferred payloads, of which the bundle has two", 0, file.clone());
        let redaction = Redaction { types: to_strings(&["camera"]), robots: Vec::new() };
        self.accept("deferred-redacted", "Deferred payloads withheld by type", 0, export_frames(redaction));
        let error = "no entry has";
        self.reject("deferred-changed", "A deferred payload was changed", 0, error, forge(&file, change_first_payload));
        let description = "A payload was removed, and its entry marked as deferred";
        self.reject("deferred-by-recorder", description, 0, "hash", forge(&file, defer_brake));
    }
}

#[test]
fn bundle_has_the_saved_payloads_of_its_events_and_states_the_absent_ones() {
    let describe_events = |redaction| {
        let answer = verify(&export_frames(redaction), 0).unwrap().answer;
        let mut reader = answer.payload_reader();
        Vec::from_iter(answer.events().map(|event| {
            let payload = reader.read(&event).unwrap().map(|bytes| String::from_utf8(bytes.to_vec()).unwrap());
            match (payload, event.is_payload_deferred(), event.is_redacted()) {
                (Some(text), false, false) => text,
                (None, true, false) => "deferred".to_owned(),
                (None, false, true) => "redacted".to_owned(),
                state => panic!("{event:?} has the state {state:?}"),
            }
        }))
    };
    assert_eq!(describe_events(Redaction::default()), ["frame 1", "frame 2", "deferred", "brake"]);
    assert_eq!(open(&export_frames(Redaction::default())).evidence.header.deferred_payloads.iter().count(), 2);
    let redaction = Redaction { types: to_strings(&["camera"]), robots: Vec::new() };
    assert_eq!(describe_events(redaction), ["redacted", "redacted", "redacted", "brake"]);
}
