//! A recorder in memory: it gathers evidence from summaries, logs ranges and exports bundles.

use std::collections::BTreeSet;

use bytes::Bytes;
use cbb_causality::{
    ClosingSearch, PoseNeighbours, PresencePlanner, Statement, StatementKind, encode_prefix, narrow_window,
};
use cbb_crypto::sha256;
use cbb_evidence::{
    Answer, CitedEntry, DecodeOptions, DecodedRobot, Evidence, EvidenceHeader, EvidenceSegment, ExportInfo, LoggedMap,
    Redaction, RobotEvidence, RobotRecord, Roster, Selection, Serial, SiteRecord, TrustRoot, VerifiedBundle,
    VerifyError, ZoneMap, align_with_log, assemble, decode_robot, evaluate, list_context_targets, list_leaf_end_seals,
    list_leaf_remainders, list_runs, replace_presence_seals, verify_bundle, write_bundle,
};
use cbb_format::system::SystemEvent;
use cbb_format::{
    DecodedSegment, RobotId, Seal, Segment, SequenceRange, StreamClass, StreamKey, Summary, SummaryFlags,
};
use cbb_merkle::{KeyKind, LogProofs, NoteSigner, RangeLeaf};

use crate::robot::{FLEET, Robot, SITE, derive_key};
use crate::{SECOND, at};

/// When the tests' bundles are witnessed and exported.
pub const EXPORT_TIME: i64 = at(50_000);

pub fn select(from_ms: i64, to_ms: i64) -> Selection {
    Selection::new(SITE, at(from_ms), at(to_ms))
}

pub fn to_strings(names: &[&str]) -> Vec<String> {
    names.iter().map(|&name| name.to_owned()).collect()
}

pub fn parse(segment: &EvidenceSegment) -> Segment {
    Segment::parse(segment.bytes.clone()).unwrap()
}

fn get_site() -> SiteRecord {
    SiteRecord { name: SITE.to_owned(), time_zone: "UTC".to_owned(), clock_error_bound_ns: 2 * SECOND }
}

/// Draws strips from y = -100 m to 100 m. Zone `bay` is inside `dock-7`, and `ramp` overlaps it.
pub fn create_map() -> ZoneMap {
    let zones = [
        ("dock-7", -5, 25),
        ("bay", 0, 5),
        ("ramp", 20, 28),
        ("aisle-3", 25, 35),
        ("aisle-4", 25, 35),
        ("aisle-9", 35, 45),
        ("office", 60, 70),
    ];
    let draw = |(name, left, right): (&str, i64, i64)| {
        let ring =
            [[left, -100], [right, -100], [right, 100], [left, 100]].map(|point| point.map(|point| point * 1000));
        (name.to_owned(), vec![vec![ring.to_vec()].try_into().unwrap()])
    };
    ZoneMap::new(zones.map(draw).into())
}

pub fn create_header(selection: Selection) -> EvidenceHeader {
    EvidenceHeader {
        version: Default::default(),
        fleet: FLEET,
        selection,
        site: get_site(),
        maps: vec![create_map().into()],
        node_keys: vec![derive_key("node").get_public_key()],
        registry_version: 1,
        is_registry_confirmed: true,
        registry_gaps: Vec::new(),
        is_fork_absence_confirmed: true,
        context_depth: 1,
        omitted_targets: Default::default(),
        attested_holes: Default::default(),
        unknown_types: Vec::new(),
        path: Vec::new(),
        unreadable_payload_robots: Vec::new(),
        gathered_selection: None,
        deferred_payloads: Default::default(),
    }
}

/// Evaluates `selection` on every segment of `robots`.
pub fn evaluate_all(robots: &[Robot], selection: Selection) -> Answer {
    let robots = robots
        .iter()
        .map(|robot| RobotEvidence { segments: robot.segments.clone(), ..RobotEvidence::new(robot.record.clone()) });
    evaluate(Evidence { header: create_header(selection), robots: robots.collect() }, DecodeOptions::default(), &Serial)
        .unwrap()
}

fn read_segments(robot: &Robot, sequences: SequenceRange) -> Vec<EvidenceSegment> {
    robot.segments.iter().filter(|segment| parse(segment).sequences.intersect(&sequences).is_some()).cloned().collect()
}

pub fn read_seal(robot: &Robot, sequence: u64) -> Option<Seal> {
    robot.segments.iter().flat_map(|segment| parse(segment).seals).find(|seal| seal.body.sequence == sequence)
}

pub fn read_prefix(robot: &Robot, last_sequence: u64) -> Option<Vec<u8>> {
    encode_prefix(robot.segments.iter().map(parse), last_sequence)
}

fn read_statements(robot: &Robot, summary: &Summary) -> Vec<Statement> {
    let mut decoded = DecodedSegment::default();
    decoded.decode(&parse(&read_segments(robot, summary.range.sequences)[0])).unwrap();
    let statements = decoded.get_system_events().iter().map(|(row, event)| (decoded.get_header(*row), event.clone()));
    let statements =
        statements.filter(|(_, event)| matches!(event, SystemEvent::Sources(_) | SystemEvent::Watermark(_)));
    statements.map(|(header, event)| Statement { sequence: header.sequence, clocks: header.into(), event }).collect()
}

pub fn summarize(segment: &EvidenceSegment) -> Summary {
    let (parsed, mut decoded) = (parse(segment), DecodedSegment::default());
    decoded.decode(&parsed).unwrap();
    Summary::extract(
        StreamKey { robot: RobotId(0), chain: parsed.chain, class: segment.class },
        &parsed,
        &decoded,
        segment.received_at,
        |_| true,
    )
}

/// Loads what the summaries of `robot` show that the window needs.
fn gather_robot(header: &EvidenceHeader, robot: &Robot) -> RobotEvidence {
    let mut evidence = RobotEvidence::new(robot.record.clone());
    let (window, area, policy) = (header.selection.window(), header.get_area(), robot.record.get_clock_policy(header));
    let summaries: Vec<Summary> = robot.segments.iter().map(summarize).collect();
    let summaries: Vec<&Summary> = summaries.iter().collect();
    let narrowed = narrow_window(&summaries, window.add_max_delay(), &policy);
    if !header.selection.accepts_robot(&robot.record.name)
        && summaries.iter().all(|summary| summary.subjects.is_empty())
    {
        return evidence;
    }
    let (earlier, later) = (&summaries[..narrowed.bracketed.start], &summaries[narrowed.bracketed.end..]);
    let neighbours = PoseNeighbours {
        previous: earlier.iter().copied().rfind(|summary| summary.bounds.is_some()),
        next: later.iter().copied().find(|summary| summary.bounds.is_some()),
        is_previous_linked: true,
        can_be_bridge: earlier.iter().any(|summary| !summary.subjects.is_empty()),
        has_moved: robot.record.placements.iter().skip(1).any(|placement| placement.from <= window.to),
    };
    let last_source_list = earlier.iter().copied().rfind(|summary| StatementKind::SourceLists.is_in(summary));
    let mut search = ClosingSearch::new(&summaries, &narrowed, last_source_list, window, &policy);
    later.iter().for_each(|&summary| search.add_summary(summary.clone()));
    let closing = search.finish();
    let has_source_list =
        summaries[..narrowed.bracketed.end].iter().any(|summary| StatementKind::SourceLists.is_in(summary));
    let planner = PresencePlanner {
        summaries: &summaries,
        narrowed: &narrowed,
        closing: &closing,
        last_source_list,
        window,
        policy: &policy,
        regions: &area.list_regions(),
        neighbours,
        min_attested_entries: if has_source_list { 0 } else { 500 },
        needs_proof: true,
    };
    let is_on_shutdown = |seal: &Seal| {
        summaries.iter().any(|summary| {
            summary.range.last_hash == seal.body.hash && summary.flags.intersects(SummaryFlags::SHUTDOWN)
        })
    };
    if let Ok(Some(presence)) = planner.find_record(
        |sequence| read_seal(robot, sequence).ok_or(()),
        |summary, _| Ok(read_statements(robot, summary)),
        |sequence| Ok(read_prefix(robot, sequence)),
    ) && !summaries.iter().copied().any(cbb_format::loss::is_declared)
        && presence.list_boot_ends().all(is_on_shutdown)
    {
        let shutdowns =
            presence.list_boot_ends().map(|seal| SequenceRange::new(seal.body.sequence, seal.body.sequence));
        let segments = shutdowns.flat_map(|sequences| read_segments(robot, sequences)).collect();
        return RobotEvidence { segments, presence: Some(presence), ..evidence };
    }
    for (segment, summary) in robot.segments.iter().zip(&summaries) {
        let is_in_window = narrowed.sequences.iter().any(|range| range.contains(&summary.range.sequences.first));
        let is_neighbour = [neighbours.previous, neighbours.next].contains(&Some(summary));
        let is_closing = closing.summaries.contains(summary)
            || last_source_list == Some(summary)
            || cbb_format::loss::is_declared(summary);
        if is_in_window || is_neighbour || is_closing || summary.flags.intersects(SummaryFlags::RETAINED) {
            evidence.segments.push(segment.clone());
        }
    }
    evidence
}

fn gather_robots(header: &EvidenceHeader, robots: &[Robot]) -> Vec<DecodedRobot> {
    let decode = |robot| decode_robot(header, gather_robot(header, robot), DecodeOptions::default()).unwrap();
    let mut decoded: Vec<DecodedRobot> = robots.iter().map(decode).collect();
    let missing = list_context_targets(header, &decoded, 0).unwrap();
    let tokens = [missing.cited, missing.required].concat();
    for (robot, decoded) in robots.iter().zip(&mut decoded) {
        let sequences: BTreeSet<u64> = tokens
            .iter()
            .filter(|token| token.chain_prefix == CitedEntry::get_chain_prefix(&robot.get_chain()))
            .map(|token| token.sequence)
            .collect();
        let is_cited = |segment: &&EvidenceSegment| {
            let SequenceRange { first, last } = parse(segment).sequences;
            sequences.range(first..=last).next().is_some()
        };
        decoded.add_segments(header, robot.segments.iter().filter(is_cited).cloned().collect()).unwrap();
    }
    decoded
}

/// Evaluates `selection` on only what the summaries of `robots` show it needs, as a node does.
pub fn query(robots: &[Robot], selection: Selection) -> Answer {
    query_with_header(robots, create_header(selection))
}

pub fn query_with_header(robots: &[Robot], header: EvidenceHeader) -> Answer {
    let decoded = gather_robots(&header, robots);
    assemble(header, decoded).unwrap()
}

/// Returns leaves of up to three segments, which also end at each hole and at the end of each zone interval.
pub fn list_leaves(robot: &Robot) -> Vec<RangeLeaf> {
    let get_zone_interval =
        |segment: &EvidenceSegment| parse(segment).get_final_seal().map(|seal| seal.body.zone_since_sequence);
    let is_same_leaf = |left: &EvidenceSegment, right: &EvidenceSegment| {
        parse(left).sequences.last + 1 == parse(right).sequences.first
            && get_zone_interval(left) == get_zone_interval(right)
    };
    let groups = robot.segments.chunk_by(is_same_leaf).flat_map(|run| run.chunks(3));
    let create_leaf = |group: &[EvidenceSegment]| {
        let last = &group[group.len() - 1];
        RangeLeaf {
            chain: robot.get_chain().0,
            first_sequence: parse(&group[0]).sequences.first,
            last_sequence: parse(last).sequences.last,
            last_hash: summarize(last).range.last_hash.0,
            seal_digest: parse(last).get_final_seal().map_or([0; 32], |seal| sha256(&[&seal.get_signed_message()]).0),
            class: if last.class == StreamClass::Unsealed { 2 } else { 0 },
            first_received_ns: group.iter().map(|segment| segment.received_at).min().unwrap(),
            last_received_ns: group.iter().map(|segment| segment.received_at).max().unwrap(),
        }
    };
    groups.map(create_leaf).collect()
}

pub fn create_signer(name: &str, kind: KeyKind) -> NoteSigner {
    NoteSigner::new(name, kind, derive_key(name).get_seed()).unwrap()
}

/// Returns a trust root that names two witnesses.
pub fn create_trust_root(witness_threshold: usize) -> TrustRoot {
    let mut trust_root = TrustRoot::new(FLEET, derive_key("recorder").get_public_key());
    trust_root.log.log_keys = vec![create_signer("log", KeyKind::Log).verifier_key().clone()];
    trust_root.log.witnesses =
        ["insurer", "regulator"].map(|name| create_signer(name, KeyKind::Witness).verifier_key().clone()).into();
    trust_root.log.witness_threshold = witness_threshold;
    trust_root
}

/// Logs `leaves` and the roster of `robots` at `time`, cosigned by the named `witnesses`.
pub fn create_proofs(leaves: &[RangeLeaf], robots: &[Robot], witnesses: &[&str], time: i64) -> LogProofs {
    let records = robots.iter().map(|robot| RobotRecord { keys: Vec::new(), ..robot.record.clone() });
    let maps = Some(vec![LoggedMap { since: i64::MIN, digest: cbb_control_state::hash_zone_map(&create_map()) }]);
    let roster = Roster { site: get_site(), robots: records.collect(), maps }.encode();
    let witnesses: Vec<NoteSigner> = witnesses.iter().map(|name| create_signer(name, KeyKind::Witness)).collect();
    let log_signer = create_signer("log", KeyKind::Log);
    LogProofs::build_example(
        leaves,
        Some((1, roster)),
        &log_signer,
        &witnesses.iter().collect::<Vec<_>>(),
        (time / SECOND) as u64,
    )
}

pub fn export_answer(answer: &Answer, redaction: Redaction, proofs: &LogProofs) -> Vec<u8> {
    let export = ExportInfo { exported_by: "investigator".to_owned(), exported_at: EXPORT_TIME, redaction };
    write_bundle(answer, export, proofs, &derive_key("recorder"), &Serial).unwrap()
}

/// Exports `selection` without proofs from the log.
pub fn export(robots: &[Robot], selection: Selection) -> Vec<u8> {
    export_answer(&query(robots, selection), Redaction::default(), &LogProofs::default())
}

/// Exports `selection` with proofs from a log that both witnesses have cosigned.
pub fn export_witnessed(robots: &[Robot], selection: Selection) -> Vec<u8> {
    let header = create_header(selection);
    let mut decoded = gather_robots(&header, robots);
    let mut all_leaves = Vec::new();
    for (robot, decoded) in robots.iter().zip(&mut decoded) {
        let (runs, mut leaves) = (list_runs(decoded, &header), list_leaves(robot));
        leaves.retain(|leaf| {
            let sequences = SequenceRange::new(leaf.first_sequence, leaf.last_sequence);
            runs.iter().any(|run| run.sequences.intersect(&sequences).is_some())
                || decoded.list_standalone_seals().any(|seal| sequences.contains(seal.body.sequence))
        });
        let seals: Vec<Seal> = list_leaf_end_seals(decoded, &leaves)
            .into_iter()
            .filter_map(|sequence| read_seal(robot, sequence))
            .collect();
        assert!(replace_presence_seals(decoded, &header, &leaves, &seals));
        let remainders = list_leaf_remainders(decoded, &header, &leaves)
            .into_iter()
            .flat_map(|range| read_segments(robot, range.sequences));
        align_with_log(decoded, &header, &leaves, remainders.collect()).unwrap();
        all_leaves.extend(leaves);
    }
    let proofs = create_proofs(&all_leaves, robots, &["insurer", "regulator"], EXPORT_TIME);
    export_answer(&assemble(header, decoded).unwrap(), Redaction::default(), &proofs)
}

pub fn verify(file: &[u8], witness_threshold: usize) -> Result<VerifiedBundle, VerifyError> {
    verify_bundle(
        Bytes::copy_from_slice(file),
        &create_trust_root(witness_threshold),
        DecodeOptions::default(),
        &Serial,
    )
}

/// Returns the events as the JSON output has them.
pub fn to_json(answer: &Answer) -> Vec<serde_json::Value> {
    let mut output = b"[".to_vec();
    answer.write_json(0..answer.len(), b",", &mut output).unwrap();
    output.push(b']');
    serde_json::from_slice(&output).unwrap()
}
