"""A bundle's bytes give away no payload that it withholds."""

from collections import defaultdict
from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import SEED_RUN_LENGTH, BundleContents, Recorded, SeedRun
from promise_check.history.times import SECOND
from promise_check.model.history import History


def check_seeds_salt_only_disclosed_payloads(history: History) -> Iterator[Violation]:
    """With a seed, any payload that it salts can be guessed from its digest in another bundle."""
    salted_events: dict[SeedRun, list[Recorded]] = defaultdict(list)
    for event in history.events:
        # The branches of a fork share their numbers, but not their seeds.
        if event.hash in history.final_hashes and not history.has_fault(event.robot, "fork"):
            seed_run = SeedRun(event.chain, event.boot, event.sequence // SEED_RUN_LENGTH)
            salted_events[seed_run].append(event)
    for bundle in history.get_records(BundleContents):
        disclosed = set(bundle.payload_digests)
        events = [event for seed_run in bundle.seed_runs for event in salted_events[seed_run]]
        if absent := [event for event in events if event.event.payload_digest not in disclosed]:
            message = f"it has the seeds of {len(absent)} absent payloads, first {absent[0]}"
            yield Violation.from_call(bundle.export, message)


def check_bundles_lack_withheld_payloads(history: History) -> Iterator[Violation]:
    """No payload of a redacted type or of another site is in the file, listed or not."""
    events = {event.event.payload_digest: event for event in history.events}
    final_listings = {
        listed.hash: listed
        for query, answer in history.answers
        if query.is_final
        for listed in answer.events
    }

    def is_withheld(bundle: BundleContents, event: Recorded) -> bool:
        if event.event.type in bundle.redacted_types:
            return True
        listed = final_listings.get(event.hash)
        # Both sites see an event whose bounds include a move, and earlier bounds can be wider.
        return (
            bundle.scope is not None
            and listed is not None
            and not any(
                period.may_overlap(
                    listed.earliest - SECOND, listed.latest + SECOND, bundle.export.started
                )
                for period in history.list_site_periods(event.robot, bundle.scope)
            )
        )

    for bundle in history.get_records(BundleContents):
        disclosed = [events[digest] for digest in bundle.payload_digests if digest in events]
        if leaked := sorted(str(event) for event in disclosed if is_withheld(bundle, event)):
            message = f"with scope={bundle.scope}, it has {len(leaked)} withheld payloads"
            yield Violation.from_call(bundle.export, f"{message}, such as that of {leaked[0]}")
