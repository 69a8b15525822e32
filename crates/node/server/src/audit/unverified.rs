//! Finds the periods in which a node can have served requests whose entries no listing knows.

use std::time::Duration;

use cbb_control_state::{AttestedPeriod, ControlState, Node};

use super::attestation::OpenPeriod;

/// What a listing has learned about a node's process.
#[derive(Clone, Copy)]
pub(super) enum Presence {
    /// The process has stated its entries of this period.
    Running(OpenPeriod),
    Unreachable,
    /// The node is removed or declared lost. If it is only cut off, it serves for `isolation_limit` longer.
    Departed {
        isolation_limit: Duration,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct UnverifiedPeriod {
    pub(super) from: i64,
    pub(super) to: i64,
    /// The node left without attesting its end, so its disk can hold entries that nobody will read.
    pub(super) is_unattested_departure: bool,
}

/// Returns the parts of the membership of `node` that none of its processes has attested.
pub(super) fn list_unverified_periods(
    state: &ControlState,
    node: &Node,
    presence: Presence,
    now: i64,
) -> Vec<UnverifiedPeriod> {
    let mut attested_periods = state.audit_periods.clone();
    if let Presence::Running(period) = presence {
        attested_periods.insert(node.id, AttestedPeriod { to: i64::MAX, ..period.close(now) });
    }
    let mut periods = Vec::new();
    let mut from = node.iter_keys().map(|key| key.since).fold(now, i64::min);
    let mut previous: Option<&AttestedPeriod> = None;
    for period in attested_periods.get(node.id) {
        if from < period.from {
            periods.push(UnverifiedPeriod { from, to: period.from, is_unattested_departure: false });
        }
        (from, previous) = (period.to, Some(period));
    }
    match presence {
        Presence::Running(_) => {}
        Presence::Unreachable => periods.push(UnverifiedPeriod { from, to: now, is_unattested_departure: false }),
        Presence::Departed { isolation_limit } => {
            let departure_time = find_departure_time(node).unwrap_or(now);
            let has_attested_end = previous.is_some_and(|period| period.is_last);
            periods.push(UnverifiedPeriod {
                from,
                to: departure_time.saturating_add(isolation_limit.as_nanos() as i64),
                is_unattested_departure: !has_attested_end && !is_explained(state, node, departure_time),
            });
        }
    }
    periods.retain(|period| period.from <= period.to);
    periods
}

/// Returns since when `node` has been lost or removed without a return, if that is committed.
fn find_departure_time(node: &Node) -> Option<i64> {
    node.status_history.iter().rev().take_while(|change| change.status.is_gone()).last().map(|change| change.time)
}

/// Whether another problem of the listing covers the departure of `node` at `time`, or the node never served.
fn is_explained(state: &ControlState, node: &Node, time: i64) -> bool {
    // The leader clears `down_since` once the node serves.
    node.down_since == Some(node.key.since)
        || state.restorations.iter().any(|restoration| (restoration.backup_time..=restoration.time).contains(&time))
        // Before the first attestation, a departure recorded its gap in a chain.
        || state.audit_periods.find_first_time().is_some_and(|first_time| time < first_time)
}
