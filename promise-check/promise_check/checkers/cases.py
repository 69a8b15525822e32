"""Each match of a trigger is in exactly one case, which is held and has a saved bundle."""

from collections import Counter
from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.answers import Case
from promise_check.history.records import COLLISION_TYPE, CaseBundle, CasesRead
from promise_check.model.history import History
from promise_check.model.selection import is_in_result, select_robots


def check_each_match_has_one_case(history: History) -> Iterator[Violation]:
    collision_hashes = {
        event.hash
        for query, answer in history.answers
        if query.is_final
        for event in answer.events
        if event.type == COLLISION_TYPE
    }
    for read in history.get_records(CasesRead):
        if read.cases is None:
            if read.is_final or not history.overlaps_outage(read.call):
                yield Violation.from_exit(read.call)
            continue
        counts = Counter(match.hash for case in read.cases for match in case.events)
        problems = {"in several cases": {key for key, count in counts.items() if count > 1}}
        if read.is_final:
            problems["in no case"] = collision_hashes - counts.keys()
            problems["in a case, but no saved collisions"] = counts.keys() - collision_hashes
        for problem, hashes in problems.items():
            if hashes:
                events = [str(history.events_by_hash.get(key, key)) for key in sorted(hashes)]
                yield Violation.from_call(read.call, f"{events=} are {problem}")


def check_cases_hold_their_matches(history: History) -> Iterator[Violation]:
    for read, case in _list_final_cases(history):
        selection = case.selection
        if not any(
            (hold.name, hold.selection, hold.released_at)
            == (f"cbb.case.{case.name}", selection, None)
            for hold in read.holds
        ):
            yield Violation.from_call(read.call, f"{case.name} has no hold of its selection")
        for match in case.events:
            event = history.events_by_hash.get(match.hash)
            if not match.held and not case.overflow:
                yield Violation.from_call(read.call, f"{case.name} does not hold {event}")
            elif event and match.held and not match.time_uncertain:
                is_in_window = selection.start <= event.answered and event.sent <= selection.end
                if not is_in_window:
                    yield Violation.from_call(read.call, f"{event} is outside {case.name}")


def check_case_bundles_are_current(history: History) -> Iterator[Violation]:
    """Once uploads have ended, the saved bundle has each saved event of the case's selection."""
    bundles = {bundle.case: bundle for bundle in history.get_records(CaseBundle)}
    for read, case in _list_final_cases(history):
        bundle = bundles.get(case.name)
        if bundle is None or bundle.answer is None:
            yield Violation.from_call(read.call, f"{case.name} has no readable saved bundle")
            continue
        selection = bundle.selection
        events = history.list_events_in_window(selection)
        events = [event for event in events if event.hash in history.final_hashes]
        selected = select_robots(selection, events)
        expected_hashes = {
            event.hash
            for event in events
            if is_in_result(selection, selected, event.robot, event.event)
        }
        expected_hashes.update(
            match.hash for match in case.events if match.held and not match.time_uncertain
        )
        if missing := expected_hashes - {event.hash for event in bundle.answer.events}:
            example = history.events_by_hash.get(min(missing), min(missing))
            message = f"the saved bundle lacks {len(missing)} events, such as {example}"
            yield Violation.from_call(bundle.call, message)


def _list_final_cases(history: History) -> Iterator[tuple[CasesRead, Case]]:
    for read in history.get_records(CasesRead):
        for case in read.cases or () if read.is_final else ():
            yield read, case
