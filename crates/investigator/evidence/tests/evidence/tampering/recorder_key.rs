//! Forgeries by an outsider, and by the holder of the recorder's key.

use cbb_evidence::{EvidenceSegment, Interval, Reason, Selection, write_unchecked_bundle};
use cbb_format::{Entry, Payload, Seal};

use crate::at;
use crate::bundle::{export_path, record_busy_pair, select_reader};
use crate::incident::{FORKLIFT, PICKER, SWEEPER};
use crate::recorder::{export, parse};
use crate::robot::{Robot, derive_key};

use super::Suite;
use super::forgery::{
    forge, get_presence, get_window_segment, open, replace_forklift_by_seal, replace_payload, rewrite_forklift,
    truncate_forklift,
};

impl Suite {
    pub fn add_outsider_forgeries(&mut self, plain: &[u8]) {
        let mut changed = plain.to_vec();
        changed[plain.len() / 4] ^= 1;
        self.reject(
            "changed-byte",
            "One bit of a segment is changed",
            0,
            "does not match the signed manifest",
            changed,
        );
        self.reject(
            "truncated-file",
            "The file lacks its last byte",
            0,
            "truncated",
            plain[..plain.len() - 1].to_vec(),
        );
        let file = write_unchecked_bundle(&open(plain), &derive_key("outsider"));
        self.reject(
            "untrusted-signer",
            "The manifest is signed with a key that the trust root lacks",
            0,
            "does not list",
            file,
        );
    }

    /// The forger holds the recorder's key. No witness is needed to reject these.
    pub fn add_recorder_forgeries(&mut self, robots: &[Robot], plain: &[u8]) {
        type Change = fn(&mut Vec<Entry<'_>>, usize, &mut Vec<Seal>);
        let changes: [(_, _, Change); 7] = [
            ("edited-event", "A payload is replaced", |entries, index, _| replace_payload(&mut entries[index])),
            ("removed-event", "An event is removed", |entries, index, _| entries.drain(index..=index).for_each(drop)),
            ("inserted-event", "An event is inserted", |entries, index, _| {
                let mut inserted = entries[index + 1];
                (inserted.event_type, inserted.header.hlc) = ("warning", inserted.header.hlc - 1);
                entries.insert(index + 1, inserted);
            }),
            ("swapped-events", "Two events change places", |entries, index, _| {
                let [first, second] = [entries[index + 1], entries[index + 2]];
                (entries[index + 1], entries[index + 2]) =
                    (Entry { header: first.header, ..second }, Entry { header: second.header, ..first });
            }),
            ("shifted-event", "An event's clocks are shifted", |entries, index, _| {
                entries[index].header.monotonic_time -= 50_000_000
            }),
            ("renamed-type", "An event's type is renamed", |entries, index, _| {
                entries[index].event_type = "diagnostic"
            }),
            ("renamed-zone", "A robot's zone is renamed", |entries, _, seals| {
                entries.iter_mut().for_each(|entry| entry.zone = "aisle-1");
                seals.iter_mut().for_each(|seal| seal.body.zone = "aisle-1".into());
            }),
        ];
        for (name, description, change) in changes {
            self.reject(
                name,
                description,
                0,
                "invalid signature",
                forge(plain, |contents| rewrite_forklift(contents, change)),
            );
        }
        let file = forge(plain, |contents| {
            rewrite_forklift(contents, |entries, index, _| {
                entries[index].payload =
                    Payload::Redacted { digest: entries[index].payload.compute_digest(entries[index].header.sequence) };
            });
        });
        self.reject("undeclared-redaction", "A payload is withheld without saying so", 0, "does not declare", file);
        let file = forge(plain, |contents| truncate_forklift(contents, robots, at(11_200)));
        self.reject(
            "truncated-as-covered",
            "A chain is cut before the impact and still claimed as covered",
            0,
            "covered robots",
            file,
        );
        let file = forge(plain, |contents| {
            contents.manifest.claims.incomplete.remove(0);
            contents.manifest.claims.covered.push("sweeper".to_owned());
        });
        self.reject("incomplete-as-covered", "An incomplete robot is claimed as covered", 0, "covered robots", file);
        let file = forge(plain, |contents| contents.manifest.claims.incomplete[1].1 = Reason::BacklogPending);
        self.reject("relabelled-reason", "A gap is claimed to be a pending backlog", 0, "incomplete robots", file);
        let file = forge(plain, |contents| get_presence(contents, SWEEPER).holes.clear());
        self.reject(
            "silent-as-elsewhere",
            "A silent robot's last seal is passed off as proof of absence",
            0,
            "do not place the robot outside",
            file,
        );
        let file = forge(plain, |contents| {
            let seal = parse(get_window_segment(contents)).seals.pop().unwrap();
            replace_forklift_by_seal(contents, seal);
        });
        self.reject(
            "present-as-elsewhere",
            "A robot in the zone is passed off as elsewhere",
            0,
            "do not place the robot outside",
            file,
        );
        let file = forge(plain, |contents| {
            let seal = parse(get_window_segment(contents)).seals.pop().unwrap();
            replace_forklift_by_seal(contents, seal);
            get_presence(contents, FORKLIFT).holes.push(cbb_causality::Hole::ALL);
        });
        let description = "A robot in the zone is passed off as incomplete and outside";
        self.reject("present-behind-hole", description, 0, "do not place the robot outside", file);
        let file = forge(plain, |contents| drop(get_presence(contents, PICKER).seals.remove(0)));
        self.reject(
            "omitted-stay",
            "The proof of absence lacks its first stay",
            0,
            "do not place the robot outside",
            file,
        );
        let file = forge(plain, |contents| contents.evidence.header.selection.to = at(23_500));
        self.reject("widened-window", "The window is extended past the evidence", 0, "presence seals", file);
        let file = forge(&export(&record_busy_pair(20), Selection { from: at(3500), ..select_reader() }), |contents| {
            let mut excerpt: EvidenceSegment = record_busy_pair(1)[1].segments.remove(0);
            excerpt.attested_time = Some(Interval::new(at(0), at(1)));
            contents.evidence.robots[1].segments.push(excerpt);
        });
        self.reject(
            "uncited-excerpt",
            "An excerpt that no listed event cites is added",
            0,
            "no listed entry cites",
            file,
        );
        let file = forge(&export_path(robots), |contents| contents.evidence.header.path.reverse());
        self.reject("reversed-path", "A path proof claims the opposite order", 0, "neither cites", file);
    }
}
