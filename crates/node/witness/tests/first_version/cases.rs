//! The released bundle vectors, logged again beside their true history and with a witness that reads the leaves.

use std::path::Path;

use cbb_evidence::{
    BundleContents, ChainRecord, Claims, DecodeOptions, DefectRecord, Reason, Roster, Serial, TrustRoot, evaluate,
    read_bundle, write_unchecked_bundle,
};
use cbb_format::{ChainId, NANOSECONDS_PER_SECOND as SECOND, SigningKey};
use cbb_merkle::{LogProofs, RangeLeaf, Statement};
use cbb_witness::WitnessKind;

use crate::log::TestLog;

pub const VECTOR_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../test-vectors");
const DAY_S: i64 = 86_400;

/// One bundle, and what a verifier must conclude.
pub struct Case {
    pub name: &'static str,
    pub description: &'static str,
    pub file: Vec<u8>,
    /// The codes of the statements about the first version, or a part of the error.
    pub expected: Result<&'static [&'static str], &'static str>,
}

const FORKLIFT_ERROR: Result<&[&str], &str> = Err("the history of robot \"forklift\" is not confirmed");
const ROSTER_ERROR: Result<&[&str], &str> = Err("the list of the site's robots is not confirmed");
const FIRST: Result<&[&str], &str> = Ok(&["first_version"]);

fn read_trust_root(directory: &Path) -> TrustRoot {
    TrustRoot::from_json(&std::fs::read(directory.join("trust-root-0-witnesses.json")).unwrap()).unwrap()
}

pub fn create_trust_root() -> TrustRoot {
    let released = read_trust_root(&Path::new(VECTOR_DIRECTORY).join("bundles-version-3"));
    TrustRoot { log: TestLog::new(0).build_policy(), ..released }
}

/// The contents of a vector.
#[derive(Clone)]
struct Bundle(BundleContents);

impl Bundle {
    fn list_leaves(&self) -> Vec<RangeLeaf> {
        self.0.log_proofs.iter_leaves().copied().collect()
    }

    fn get_roster(&self) -> &[u8] {
        &self.0.log_proofs.checkpoints.iter().flat_map(|checkpoint| &checkpoint.rosters).next().unwrap().roster
    }

    fn find_robot(&mut self, name: &str) -> &mut cbb_evidence::RobotEvidence {
        self.0.evidence.robots.iter_mut().find(|robot| robot.record.name == name).unwrap()
    }

    /// Replaces the roster by one with the bundle's own records.
    fn rebuild_roster(&mut self) {
        let mut roster = Roster::decode(self.get_roster()).unwrap();
        roster.robots = self.0.evidence.robots.iter().map(|robot| robot.record.clone()).collect();
        let mut rosters = self.0.log_proofs.checkpoints.iter_mut().flat_map(|checkpoint| &mut checkpoint.rosters);
        rosters.next().unwrap().roster = roster.encode();
    }

    /// Logs the leaves and the roster, and returns their proofs.
    fn append_to(&self, log: &mut TestLog) -> LogProofs {
        let indexes = [log.append_tree(&self.list_leaves()), log.append_roster(self.get_roster())];
        log.give_entries();
        let mut proofs = log.prove_entries(&indexes);
        // A leaf that has not changed is also proven where the true history has it.
        let mut earlier = log.prove_entries(&log.list_trees(indexes[0]));
        earlier.retain_leaves(|leaf| self.list_leaves().contains(leaf));
        proofs.merge(earlier);
        proofs
    }

    /// Returns the file with `proofs` and consistent claims, signed by the recorder's key.
    fn write_file(&self, mut log_proofs: LogProofs) -> Vec<u8> {
        let mut contents = self.0.clone();
        let answer = evaluate(contents.evidence.clone(), DecodeOptions::default(), &Serial).unwrap();
        answer.retain_needed_proofs(&mut log_proofs);
        (contents.manifest.claims, contents.log_proofs) = (Claims::new(answer.get_summary()), log_proofs);
        write_unchecked_bundle(&contents, &SigningKey::from_seed(cbb_crypto::sha256(&[b"recorder"]).0))
    }
}

struct Suite {
    directory: &'static str,
    cases: Vec<Case>,
}

impl Suite {
    fn read_vector(&self, name: &str) -> Bundle {
        let directory = Path::new(VECTOR_DIRECTORY).join(self.directory);
        let file = std::fs::read(directory.join(format!("{name}.cbb"))).unwrap();
        Bundle(read_bundle(&file.into(), &read_trust_root(&directory), &Serial).unwrap())
    }

    fn add(
        &mut self,
        (name, description): (&'static str, &'static str),
        expected: Result<&'static [&'static str], &'static str>,
        file: Vec<u8>,
    ) {
        self.cases.push(Case { name, description, file, expected });
    }

    /// Returns a log whose witness has read it from its start, at the time of the vectors' export.
    fn start_log(&self) -> TestLog {
        let honest = self.read_vector("witnessed");
        let mut log = TestLog::new(honest.0.manifest.export.exported_at - 60 * SECOND);
        log.append_roster(&Roster { robots: Vec::new(), ..Roster::decode(honest.get_roster()).unwrap() }.encode());
        log.give_entries();
        log.advance_clock(60);
        log
    }

    /// Returns a log that has had the true history for a day.
    fn start_log_with_history(&self) -> TestLog {
        let mut log = self.start_log();
        self.read_vector("witnessed").append_to(&mut log);
        log.advance_clock(DAY_S);
        log
    }

    fn log_again(&self, bundle: &Bundle) -> Vec<u8> {
        bundle.write_file(bundle.append_to(&mut self.start_log_with_history()))
    }

    /// Drops the leaves that the witness supplies, which would contradict the rewritten entries at once.
    fn log_rewritten(&self, bundle: &Bundle) -> Vec<u8> {
        bundle.write_file(remove_supplied_leaves(bundle.append_to(&mut self.start_log_with_history())))
    }

    fn add_rewritten_chains(&mut self) {
        let (rewritten, uploaded) =
            (self.read_vector("resigned-and-logged-late"), self.read_vector("resigned-as-late-upload"));
        let title = ("resigned-and-logged-late", "A rewritten chain is logged a day later");
        self.add(title, FORKLIFT_ERROR, self.log_rewritten(&rewritten));
        let title = ("resigned-as-late-upload", "A rewritten chain is logged as if uploaded a day later");
        self.add(title, FORKLIFT_ERROR, self.log_rewritten(&uploaded));
        let title = ("resigned-with-first-leaves", "The same, with the first leaves that the witness supplies");
        self.add(title, Err("history was rewritten"), self.log_again(&uploaded));

        let mut proofs = rewritten.append_to(&mut self.start_log_with_history());
        let edit_statement = |mut signed: cbb_merkle::SignedStatement| {
            if let Statement::Tree { leaves, .. } = &mut signed.statement {
                leaves.fill(Some(0));
            }
            signed
        };
        proofs.statements = proofs.statements.into_iter().map(edit_statement).collect();
        let title = ("edited-statement", "The witness's statement is edited to call the rewritten leaves first");
        self.add(title, Err("invalid signature"), rewritten.write_file(proofs.clone()));
        proofs.statements.retain(|signed| matches!(signed.statement, Statement::Baseline { .. }));
        let title = ("removed-statements", "The statements are removed, as if the leaves were from before the witness");
        self.add(title, Err("is not confirmed"), rewritten.write_file(proofs));

        let mut log = self.start_log_with_history();
        let indexes = [log.append_tree(&rewritten.list_leaves()), log.append_roster(rewritten.get_roster())];
        log.cosign_head();
        let title = ("withheld-leaves", "The rewritten leaves are cosigned, and never given to the witness");
        self.add(title, Err("is not confirmed"), rewritten.write_file(log.prove_entries(&indexes)));

        let mut log = self.start_log();
        self.read_vector("witnessed").append_to(&mut log);
        log.restore(1);
        let title =
            ("resigned-after-restore", "The rewritten chain is logged under a new origin, without the true one");
        self.add(title, FORKLIFT_ERROR, rewritten.write_file(remove_supplied_leaves(rewritten.append_to(&mut log))));

        for (title, first_sequence, expected) in [
            (
                ("resigned-as-later-fork", "A rewritten chain is excused by a fork after the window"),
                1000,
                FORKLIFT_ERROR,
            ),
            (
                ("reported-fork", "One branch of a fork that leaves its robot incomplete"),
                20,
                Ok(&["first_version", "overlapping"][..]),
            ),
        ] {
            let mut forked = rewritten.clone();
            let record = &mut forked.find_robot("forklift").record;
            let (chain, reason) = (record.chains[0].id, Reason::Fork);
            record.defects.push(DefectRecord { chain, reason, first_sequence, last_sequence: first_sequence });
            self.add(title, expected, self.log_again(&forked));
        }
    }

    fn add_fork_with_both_branches(&mut self) {
        let (mut forked, mut rewritten) = (self.read_vector("witnessed"), self.read_vector("resigned-and-logged-late"));
        let segments = &mut forked.find_robot("forklift").segments;
        let mut branch = rewritten.find_robot("forklift").segments.clone();
        branch.retain(|other| segments.iter().all(|own| own.bytes != other.bytes));
        segments.extend(branch);
        forked.0.log_proofs.merge(rewritten.0.log_proofs);
        let record = &mut forked.find_robot("forklift").record;
        let (chain, reason) = (record.chains[0].id, Reason::Fork);
        record.defects.push(DefectRecord { chain, reason, first_sequence: 20, last_sequence: 20 });
        let title = ("both-branches", "Both branches of a fork, of which only one was the first");
        self.add(title, Ok(&["first_version", "overlapping"]), self.log_again(&forked));
    }

    fn add_holes_inside_first_leaves(&mut self) {
        let mut honest = self.read_vector("witnessed");
        for (title, name, expected) in [
            (
                (
                    "hole-inside-first-leaf",
                    "Entries inside an incomplete robot's first leaf have been lost or have expired",
                ),
                "tug",
                Ok(&["first_version", "overlapping"][..]),
            ),
            (
                ("hole-inside-first-leaf-of-covered-robot", "The same for a covered robot"),
                "cart",
                Err("\"cart\" is not confirmed"),
            ),
        ] {
            let (mut leaves, chain) = (honest.list_leaves(), honest.find_robot(name).record.chains[0].id.0);
            let own_leaves = Vec::from_iter(leaves.extract_if(.., |leaf| leaf.chain == chain));
            let first = own_leaves.iter().min_by_key(|leaf| leaf.first_sequence).unwrap();
            leaves.push(RangeLeaf {
                first_sequence: first.first_sequence,
                first_received_ns: first.first_received_ns,
                ..*own_leaves.iter().max_by_key(|leaf| leaf.last_sequence).unwrap()
            });
            let mut log = self.start_log();
            log.append_tree(&leaves);
            self.add(title, expected, honest.write_file(honest.append_to(&mut log)));
        }
    }

    fn add_rewritten_times(&mut self) {
        let mut shifted = self.read_vector("shifted-receipts");
        // The shift pulls in a later event, whose payload the bundle lacks.
        shifted.0.manifest.export.redaction.robots.push("forklift".to_owned());
        let chain = shifted.find_robot("forklift").record.chains[0].id.0;
        let shards = shifted.0.log_proofs.checkpoints.iter_mut().flat_map(|checkpoint| &mut checkpoint.shards);
        for proof in shards.flat_map(|shard| &mut shard.leaves).filter(|proof| proof.leaf.chain == chain) {
            proof.leaf.first_received_ns -= 5 * SECOND;
            proof.leaf.last_received_ns = proof.leaf.first_received_ns;
        }
        let title = ("shifted-receipts-logged-again", "The true entries are logged again with earlier receipts");
        self.add(title, FORKLIFT_ERROR, self.log_again(&shifted));

        // The witness has read the true window at a lower sequence than any that the bundle has.
        let (honest, mut log) = (self.read_vector("witnessed"), self.start_log());
        let leaves = Vec::from_iter(honest.list_leaves().into_iter().filter(|leaf| leaf.chain == chain));
        let is_unused =
            |sequence: &u64| leaves.iter().all(|leaf| !(leaf.first_sequence..=leaf.last_sequence).contains(sequence));
        let (sequence, time_ns) = ((0..).find(is_unused).unwrap(), honest.0.evidence.header.selection.to + 2 * SECOND);
        let (first_sequence, last_sequence, first_received_ns, last_received_ns) =
            (sequence, sequence, time_ns, time_ns);
        log.append_tree(&[RangeLeaf {
            first_sequence,
            last_sequence,
            first_received_ns,
            last_received_ns,
            ..leaves[0]
        }]);
        let title = ("backdated-continuation", "The window is recorded again at sequences that the chain has not used");
        self.add(title, FORKLIFT_ERROR, honest.write_file(honest.append_to(&mut log)));
    }

    fn add_rewritten_rosters(&mut self) {
        let mut omitted = self.read_vector("omitted-robot-logged-late");
        self.add(("omitted-robot-logged-late", "A later roster lacks a robot"), ROSTER_ERROR, self.log_again(&omitted));
        omitted.0.evidence.header.is_registry_confirmed = false;
        let title = ("robot-lost-by-restore", "The same, in a bundle that calls its registry unconfirmed");
        self.add(title, Ok(&["first_version", "contradicted_roster"]), self.log_again(&omitted));

        let mut substituted = self.read_vector("substituted-chain");
        substituted.rebuild_roster();
        let title = ("substituted-chain-logged-late", "A later roster gives a robot a backdated chain");
        self.add(title, ROSTER_ERROR, self.log_again(&substituted));
        substituted.find_robot("forklift").record.chains.remove(0);
        substituted.rebuild_roster();
        let title = ("replaced-chain-logged-late", "A later roster replaces a robot's only chain");
        self.add(title, ROSTER_ERROR, self.log_again(&substituted));

        let mut retired = self.read_vector("backdated-retirement");
        retired.rebuild_roster();
        let title = ("backdated-retirement-logged-late", "A later roster retires a robot before the window");
        self.add(title, ROSTER_ERROR, self.log_again(&retired));

        let mut changed = self.read_vector("witnessed");
        let time_ns = changed.0.manifest.export.exported_at - SECOND;
        changed.find_robot("cart").record.placements[0].to = Some(time_ns);
        changed.find_robot("tug").record.chains.push(ChainRecord { id: ChainId([9; 32]), registered_at: time_ns });
        changed.rebuild_roster();
        let title = ("later-registry-changes", "A later roster has a retirement and a chain from after the window");
        self.add(title, FIRST, self.log_again(&changed));
    }

    fn add_honest_histories(&mut self) {
        let honest = self.read_vector("witnessed");
        self.add(("witnessed", "The true history"), FIRST, honest.write_file(honest.append_to(&mut self.start_log())));

        let (uploaded, mut log) = (self.read_vector("resigned-as-late-upload"), self.start_log());
        let time_ns = honest.0.manifest.export.exported_at;
        let (prompt, late): (Vec<_>, Vec<_>) =
            uploaded.list_leaves().iter().partition(|leaf| leaf.last_received_ns <= time_ns);
        let mut indexes = vec![log.append_tree(&prompt), log.append_roster(uploaded.get_roster())];
        log.give_entries();
        log.advance_clock(DAY_S);
        indexes.push(log.append_tree(&late));
        log.give_entries();
        let title = ("late-upload", "A robot uploads a day late, and the log has no other version");
        self.add(title, FIRST, uploaded.write_file(log.prove_entries(&indexes)));

        for (title, bundle, expected) in [
            (("witness-outage", "The witness was down for a day"), self.read_vector("long-run"), FIRST),
            (
                ("late-seal", "Seals that the witness saw a day late stand for entries"),
                honest.clone(),
                Err("\"picker\" is not confirmed"),
            ),
        ] {
            let mut log = self.start_log();
            log.advance_clock(DAY_S);
            self.add(title, expected, bundle.write_file(bundle.append_to(&mut log)));
        }

        // The new leaves have later receipts, which the bundle's entries do not meet.
        let mut log = self.start_log_with_history();
        log.restore(1);
        let leaves = honest.list_leaves().into_iter().map(|leaf| RangeLeaf { last_received_ns: i64::MAX, ..leaf });
        let indexes = [log.append_tree(&Vec::from_iter(leaves)), log.append_roster(honest.get_roster())];
        log.give_entries();
        let title =
            ("logged-again-after-restore", "A restore has lost the first leaves, and the witness supplies them");
        self.add(title, FIRST, honest.write_file(log.prove_entries(&indexes)));

        let (mut leaves, mut log) = (honest.list_leaves(), self.start_log());
        let tug_chain = honest.clone().find_robot("tug").record.chains[0].id.0;
        let last_leaf =
            leaves.iter_mut().filter(|leaf| leaf.chain == tug_chain).max_by_key(|leaf| leaf.last_sequence).unwrap();
        last_leaf.last_sequence += 1;
        log.append_tree(&leaves);
        let title =
            ("first-leaf-without-its-end", "The end of an incomplete robot's first leaf has been lost or has expired");
        self.add(title, Ok(&["first_version", "overlapping"]), honest.write_file(honest.append_to(&mut log)));

        let mut log = self.start_log();
        let lost_index = log.append_tree(&honest.list_leaves());
        log.lose_tree(lost_index);
        let title =
            ("unread-tree", "A tree was lost before the witness could read it, and its ranges are logged again");
        self.add(title, Ok(&["unchecked_roster", "unchecked_history"]), honest.write_file(honest.append_to(&mut log)));

        let mut log = TestLog::new(time_ns);
        log.kind = WitnessKind::CheckpointsOnly;
        let indexes = [log.append_tree(&honest.list_leaves()), log.append_roster(honest.get_roster())];
        log.cosign_head();
        (log.kind, log.read_size) = (WitnessKind::ReadsLeaves, indexes.len());
        log.append_roster(honest.get_roster());
        log.give_entries();
        let title = ("before-the-witness", "The history was cosigned before the witness began to read leaves");
        self.add(title, Ok(&["unchecked_roster", "unchecked_history"]), honest.write_file(log.prove_entries(&indexes)));
    }
}

fn remove_supplied_leaves(mut proofs: LogProofs) -> LogProofs {
    proofs.statements.retain(|signed| !matches!(signed.statement, Statement::Leaf(_)));
    proofs
}

/// Returns the cases that are made from the vectors in `directory`.
pub fn list_cases(directory: &'static str) -> Vec<Case> {
    let mut suite = Suite { directory, cases: Vec::new() };
    suite.add_honest_histories();
    suite.add_rewritten_chains();
    suite.add_fork_with_both_branches();
    suite.add_holes_inside_first_leaves();
    suite.add_rewritten_times();
    suite.add_rewritten_rosters();
    suite.directory = "bundles-version-2";
    let file = suite.log_rewritten(&suite.read_vector("resigned-as-late-upload"));
    suite.add(
        ("resigned-as-version-2", "The late upload of a rewritten chain, in an older format"),
        FORKLIFT_ERROR,
        file,
    );
    suite.cases
}
