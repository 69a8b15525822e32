//! Forgeries after witnessing, by the holder of every key of the fleet.

use cbb_evidence::{BundleContents, Selection};
use cbb_format::StreamClass;
use cbb_merkle::RangeLeaf;

use crate::incident::{CART, FORKLIFT, SWEEPER, TUG, record_incident, select_dock};
use crate::recorder::{EXPORT_TIME, create_proofs, export_witnessed, parse};
use crate::robot::{Robot, derive_key};
use crate::{SECOND, at};

use super::Suite;
use super::forgery::{
    forge, forge_consistently, get_window_segment, list_leaves, open, replace_forklift_by_seal, replace_payload,
    rewrite_forklift,
};

pub const WITNESSES: [&str; 2] = ["insurer", "regulator"];

impl Suite {
    /// The forger holds the keys of the recorder, the log and the robots, but not of the witnesses.
    pub fn add_operator_forgeries(&mut self, robots: &[Robot], witnessed: &[u8]) {
        let original = open(witnessed);
        let rewritten_robots = record_incident("accelerate");
        let rewritten = export_witnessed(&rewritten_robots, select_dock());
        let file = forge(&rewritten, |contents| contents.log_proofs = original.log_proofs.clone());
        self.reject(
            "resigned-chain",
            "A chain is rewritten and signed with the robot's real key",
            2,
            "history was rewritten",
            file,
        );
        let file = forge(&rewritten, |contents| {
            contents.log_proofs = original.log_proofs.clone();
            let shard = &mut contents.log_proofs.checkpoints[0].shards[0];
            shard.leaves.retain(|proof| proof.leaf.chain != robots[FORKLIFT].get_chain().0);
        });
        self.reject(
            "resigned-without-proofs",
            "The rewritten chain's proofs are dropped",
            2,
            "\"forklift\" is not in a checkpoint",
            file,
        );
        let file = forge(&rewritten, |contents| {
            let forged_leaves = list_leaves(contents);
            contents.log_proofs = original.log_proofs.clone();
            contents.log_proofs.checkpoints[0].shards[0]
                .leaves
                .iter_mut()
                .zip(forged_leaves)
                .for_each(|(proof, leaf)| proof.leaf = leaf);
        });
        self.reject(
            "resigned-with-edited-leaves",
            "The leaves are edited to match the rewritten chain",
            2,
            "is not in the tree",
            file,
        );
        let file = forge(&rewritten, |contents| {
            contents.log_proofs = create_proofs(&list_leaves(contents), robots, &["insurer"], EXPORT_TIME)
        });
        self.reject(
            "resigned-with-one-witness",
            "The log is rebuilt, and only one witness colludes",
            2,
            "2 trusted witnesses",
            file,
        );
        let file = forge(&rewritten, |contents| {
            contents.log_proofs = original.log_proofs.clone();
            let is_common =
                |leaf: &RangeLeaf| leaf.chain != robots[FORKLIFT].get_chain().0 || leaf.last_received_ns < at(11_400);
            contents.log_proofs.checkpoints[0].shards[0].leaves.retain(|proof| is_common(&proof.leaf));
        });
        self.reject(
            "resigned-after-last-leaf",
            "Only the proofs from before the rewritten entry are kept",
            2,
            "\"forklift\" is not in a checkpoint",
            file,
        );
        let file = forge_consistently(witnessed, |contents| {
            rewrite_forklift(contents, |entries, index, seals| {
                replace_payload(&mut entries[index]);
                seals.clear();
            });
            get_window_segment(contents).class = StreamClass::Unsealed;
        });
        self.reject(
            "edited-as-unsealed",
            "An edited chain is passed off as a salvaged tail",
            2,
            "\"forklift\" is not in a checkpoint",
            file,
        );
        let file =
            forge_consistently(witnessed, |contents| get_window_segment(contents).class = StreamClass::AfterRevocation);
        self.reject(
            "relabelled-class",
            "Sealed entries are passed off as signed with a revoked key",
            2,
            "\"forklift\" is not in a checkpoint",
            file,
        );
        let file = forge(witnessed, |contents| {
            rewrite_forklift(contents, |_, _, seals| {
                let mut body = seals.pop().unwrap().body;
                body.time_estimate.iter_mut().for_each(|estimate| estimate.earliest -= SECOND);
                seals.push(body.sign(&derive_key("forklift")));
            });
        });
        self.reject(
            "resigned-seal-time",
            "A seal is signed again with another time estimate",
            2,
            "is not the one that was logged",
            file,
        );
        let file = forge_consistently(witnessed, |contents| {
            let mut body = parse(get_window_segment(contents)).seals.pop().unwrap().body;
            (body.zone, body.bounds) = ("aisle-3".into(), None);
            let last_sequence = body.sequence;
            replace_forklift_by_seal(contents, body.sign(&derive_key("forklift")));
            let is_kept =
                |leaf: &RangeLeaf| leaf.chain != robots[FORKLIFT].get_chain().0 || leaf.last_sequence == last_sequence;
            contents.log_proofs.checkpoints[0].shards[0].leaves.retain(|proof| is_kept(&proof.leaf));
        });
        self.reject(
            "resigned-seal-zone",
            "A seal over the true head is signed again with another zone",
            2,
            "is not the one that was logged",
            file,
        );
        let file = forge_consistently(witnessed, |contents| {
            get_window_segment(contents)
                .earlier_receipts
                .iter_mut()
                .for_each(|receipt| receipt.received_at -= 5 * SECOND);
        });
        self.reject(
            "shifted-receipts",
            "Receipts are moved earlier, to pull events out of the window",
            2,
            "received later",
            file,
        );
        let file = forge_consistently(witnessed, |contents| contents.evidence.header.node_keys.clear());
        self.accept("omitted-node-keys", "The beacon keys are dropped; the logged seal still fixes the time", 2, file);
        let file = forge(witnessed, |contents| {
            contents.log_proofs =
                open(&export_witnessed(robots, Selection { from: at(20_000), to: at(21_000), ..select_dock() }))
                    .log_proofs;
        });
        self.reject("other-proofs", "The proofs are those of another bundle", 0, "which the bundle lacks", file);
        self.add_roster_forgeries(robots, witnessed);
        let file = forge(&rewritten, |contents| {
            contents.log_proofs =
                create_proofs(&list_leaves(contents), robots, &WITNESSES, EXPORT_TIME + 86_400 * SECOND);
        });
        self.accept(
            "resigned-and-logged-late",
            "A rewritten chain is logged a day later; it can only be labelled as late",
            2,
            file,
        );
    }

    fn add_roster_forgeries(&mut self, robots: &[Robot], witnessed: &[u8]) {
        let remove_cart = |contents: &mut BundleContents| {
            contents.evidence.robots.remove(CART);
            contents.log_proofs.checkpoints[0].shards[0]
                .leaves
                .retain(|proof| proof.leaf.chain != robots[CART].get_chain().0);
        };
        self.reject(
            "omitted-robot",
            "A robot is left out",
            2,
            "is left out",
            forge_consistently(witnessed, remove_cart),
        );
        let file = forge_consistently(witnessed, |contents| {
            remove_cart(contents);
            contents.log_proofs.checkpoints[0].rosters.clear();
        });
        self.reject(
            "omitted-roster",
            "A robot is left out, and so is the logged roster",
            2,
            "list of the site's robots",
            file,
        );
        let file = forge_consistently(witnessed, |contents| {
            remove_cart(contents);
            contents.log_proofs.checkpoints[0].rosters.clear();
            let mut old = create_proofs(&list_leaves(contents)[..1], &robots[CART + 1..], &WITNESSES, at(0));
            old.checkpoints[0].shards.clear();
            contents.log_proofs.checkpoints.extend(old.checkpoints);
        });
        self.reject(
            "stale-roster",
            "A robot is left out, with a roster from before its enrolment",
            2,
            "list of the site's robots",
            file,
        );
        let file = forge_consistently(witnessed, |contents| {
            contents.evidence.robots[SWEEPER].record.placements[0].to = Some(at(9000))
        });
        self.reject(
            "backdated-retirement",
            "An incomplete robot is said to have been retired",
            2,
            "for longer than",
            file,
        );
        let file = forge_consistently(witnessed, |contents| contents.evidence.robots[TUG].record.defects.clear());
        self.reject(
            "omitted-finding",
            "A gap finding is dropped, so that the hole looks like backlog",
            2,
            "gap finding",
            file,
        );
        let file = forge_consistently(witnessed, |contents| {
            let [forklift, tug] = contents.evidence.robots.get_disjoint_mut([FORKLIFT, TUG]).unwrap();
            std::mem::swap(&mut forklift.record.name, &mut tug.record.name);
        });
        self.reject("swapped-names", "Two robots' names are swapped", 2, "not the logged ones", file);
    }
}
