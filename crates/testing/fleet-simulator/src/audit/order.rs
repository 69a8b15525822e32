//! Checks that an answer's order agrees with every chain and every stored path of citations.

use std::collections::HashMap;

use cbb_format::FindingKind;

use super::violation::{AuditResult, Check};
use crate::audit::context::{AuditContext, Listings};
use crate::truth::event_log::{CitationTruth, EventId};

/// Checks each robot's own order. `listings` is in answer order.
pub fn check_chain_order(context: AuditContext, listings: &Listings, result: &mut AuditResult) {
    let mut previous_boot = None;
    for (&(robot_index, boot_index), listed) in listings {
        let name = &context.plan.robots[robot_index as usize].name;
        for [(earlier, _), (later, _)] in listed.array_windows() {
            if earlier == later {
                result.add_violation(Check::UnknownEvent, format_args!("{name}:{later} is listed twice"));
            } else if earlier > later {
                result
                    .add_violation(Check::WrongOrder, format_args!("{name}:{earlier} is listed before {name}:{later}"));
            }
        }
        let (Some(&(sequence, first_position)), Some(&(_, last_position))) = (listed.first(), listed.last()) else {
            continue;
        };
        let robot = context.truth.lock_robot(robot_index as usize);
        let chain = robot.boots[boot_index as usize].chain;
        if previous_boot.is_some_and(|(previous_chain, position)| previous_chain == chain && position > first_position)
            && !robot.expects_finding(FindingKind::Fork)
        {
            result.add_violation(Check::WrongOrder, format_args!("{name}:{sequence} is listed before an earlier boot"));
        }
        previous_boot = Some((chain, last_position));
    }
}

struct Edge {
    time_ns: i64,
    citing: EventId,
    target: EventId,
}

fn get_listed<'a>(listings: &'a Listings, id: &EventId) -> &'a [(u64, usize)] {
    listings.get(&(id.robot_index, id.boot_index)).map_or(&[], Vec::as_slice)
}

/// Returns the first sequence of the stored run of entries that ends with `id`, if `id` is known
/// to be stored. Only stored paths constrain the order.
fn find_stored_start(context: AuditContext, listings: &Listings, id: &EventId) -> Option<u64> {
    let is_listed = || get_listed(listings, id).binary_search_by_key(&id.sequence, |(sequence, _)| *sequence).is_ok();
    context.saved.find_range(id).map(|range| range.first).or_else(|| is_listed().then_some(id.sequence))
}

/// Returns the citations that the site's robots made in the window, in order of true time, which
/// is a topological order.
fn collect_edges(context: AuditContext) -> Vec<Edge> {
    let mut edges = Vec::new();
    for robot_index in context.plan.sites[context.selection.site_index].iter_robot_indexes() {
        for (boot_index, boot) in context.truth.lock_robot(robot_index).boots.iter().enumerate() {
            for event in boot.events.iter_times(context.selection.window_ns.clone()) {
                let citing = EventId {
                    robot_index: robot_index as u32,
                    boot_index: boot_index as u32,
                    sequence: event.sequence,
                };
                for citation in &event.citations {
                    if let CitationTruth::Genuine(target) = *citation {
                        edges.push(Edge { time_ns: event.time_ns, citing, target });
                    }
                }
            }
        }
    }
    edges.sort_by_key(|edge| edge.time_ns);
    edges
}

/// Checks order along citations, also through events and robots that the answer omits. Each citing
/// event inherits the highest answer position among its ancestors; the next listed event of its
/// chain must come after that. `listings` is in sequence order.
pub fn check_causal_order(context: AuditContext, listings: &Listings, result: &mut AuditResult) {
    let mut inherited: HashMap<(u32, u32), Vec<(u64, usize)>> = HashMap::new();
    let find_position = |positions: &[(u64, usize)], first_sequence: u64, last_sequence: u64| {
        let end = positions.partition_point(|(sequence, _)| *sequence <= last_sequence);
        positions[..end].last().filter(|(sequence, _)| *sequence >= first_sequence).map_or(0, |(_, position)| *position)
    };
    for Edge { citing, target, .. } in collect_edges(context) {
        let starts = [&citing, &target].map(|id| find_stored_start(context, listings, id));
        let [Some(citing_start), Some(target_start)] = starts else {
            continue;
        };
        let target_inherited = inherited.get(&(target.robot_index, target.boot_index)).map_or(&[][..], Vec::as_slice);
        let ancestor_position = find_position(get_listed(listings, &target), target_start, target.sequence)
            .max(find_position(target_inherited, target_start, target.sequence));
        let citing_inherited = inherited.entry((citing.robot_index, citing.boot_index)).or_default();
        if ancestor_position <= find_position(citing_inherited, citing_start, citing.sequence) {
            continue;
        }
        citing_inherited.push((citing.sequence, ancestor_position));
        let listed = get_listed(listings, &citing);
        let stored_end = context.saved.find_range(&citing).map_or(citing.sequence, |range| range.last);
        if let Some(&(sequence, position)) =
            listed.get(listed.partition_point(|(sequence, _)| *sequence < citing.sequence))
            && sequence <= stored_end
            && position < ancestor_position
        {
            let [name, target_name] = [citing, target].map(|id| &context.plan.robots[id.robot_index as usize].name);
            let message = format_args!(
                "{name}:{sequence} has position {position}, but {name}:{} cites {target_name}:{}, which is or follows \
                 the event at position {ancestor_position}",
                citing.sequence, target.sequence
            );
            result.add_violation(Check::WrongOrder, message);
        }
    }
}
