"""One function for each promise, from a history to its violations."""

from collections.abc import Callable, Iterator

from promise_check.checkers import (
    access,
    archive,
    availability,
    cases,
    coverage,
    durability,
    events,
    evidence,
    explanations,
    exports,
    faults,
    findings,
    life_cycle,
    location,
    order,
    retention,
    secrecy,
    stream,
    watermarks,
)
from promise_check.checkers.violation import Violation
from promise_check.model.history import History

Checker = Callable[[History], Iterator[Violation]]

CHECKERS: tuple[Checker, ...] = (
    availability.check_run_is_not_empty,
    availability.check_procedures_succeed,
    availability.check_agents_exit_cleanly,
    availability.check_one_fault_is_masked,
    durability.check_saved_events_survive,
    durability.check_spooled_events_arrive,
    durability.check_acknowledged_events_are_read,
    durability.check_observed_events_remain,
    durability.check_total_loss_is_reported,
    archive.check_archive_gives_same_answers,
    archive.check_restore_gives_same_answers,
    retention.check_holds_keep_their_answers,
    retention.check_retention_names_what_it_deletes,
    retention.check_expired_payloads_are_deleted,
    findings.check_no_false_findings,
    findings.check_defects_are_reported,
    findings.check_findings_remain,
    findings.check_fork_has_one_finding,
    order.check_causal_order,
    order.check_chain_order,
    explanations.check_explanations,
    coverage.check_every_robot_is_classified,
    coverage.check_absent_events_are_named,
    coverage.check_sealed_robots_are_covered,
    coverage.check_reasons_are_true,
    location.check_elsewhere_is_true,
    location.check_selected_robots_can_be_in_area,
    events.check_event_contents,
    events.check_events_match_selection,
    events.check_time_intervals,
    events.check_citation_statuses,
    evidence.check_bundles_verify,
    evidence.check_tampering_is_rejected,
    evidence.check_log_is_append_only,
    exports.check_files_carry_coverage,
    life_cycle.check_answers_follow_site_changes,
    life_cycle.check_revoked_uploads_are_marked,
    life_cycle.check_rotation_replaces_key,
    access.check_access_rules,
    access.check_scope_hides_other_sites,
    access.check_reads_are_audited,
    secrecy.check_seeds_salt_only_disclosed_payloads,
    secrecy.check_bundles_lack_withheld_payloads,
    stream.check_stream_delivers_saved_events,
    stream.check_streamed_events_are_true,
    stream.check_stream_continues,
    cases.check_each_match_has_one_case,
    cases.check_cases_hold_their_matches,
    cases.check_case_bundles_are_current,
    watermarks.check_source_events_are_listed_or_named,
    watermarks.check_source_intervals_are_true,
    watermarks.check_watermark_violations_are_reported,
    watermarks.check_coverage_is_final,
    faults.check_imports_keep_their_directory,
)
FINAL_STATE_CHECKERS: tuple[Checker, ...] = (
    durability.check_saved_events_survive,
    durability.check_spooled_events_arrive,
    findings.check_defects_are_reported,
    findings.check_findings_remain,
    events.check_citation_statuses,
)
# These can fail on an overloaded machine.
TIMED_CHECKERS: tuple[Checker, ...] = (findings.check_defects_are_reported_in_time,)


def find_violations(
    history: History, *, has_time_limits: bool, requires_effects: bool = False
) -> dict[str, list[Violation]]:
    """Map the name of each checker that fails to its violations."""
    checkers = CHECKERS + (TIMED_CHECKERS if has_time_limits else ())
    if requires_effects:
        checkers += (faults.check_faults_take_effect,)
    if not history.final_hashes:
        # `check_run_is_not_empty` fails; these would only repeat that for each event.
        checkers = tuple(checker for checker in checkers if checker not in FINAL_STATE_CHECKERS)
    results = {checker.__name__: sorted(checker(history)) for checker in checkers}
    return {name: violations for name, violations in results.items() if violations}
