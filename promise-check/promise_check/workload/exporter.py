"""Exports bundles, and verifies them before and after tampering."""

import time
from pathlib import Path

from promise_check.faults.corruption import BUNDLE_MUTATIONS
from promise_check.history.answers import Answer, parse_document
from promise_check.history.bundle_file import read_bundle_contents
from promise_check.history.records import Query, Record, RedactionRefused, Selection, Verification
from promise_check.system.context import Context
from promise_check.workload.fleet import EVENT_TYPES, Fleet
from promise_check.workload.selections import SelectionGenerator, format_selection
from promise_check.workload.user import User


class Exporter:
    def __init__(self, context: Context, user: User) -> None:
        self._context = context
        self._user = user
        self._directory = context.directory / "bundles"
        other_fleet = self._directory / "other-fleet"
        context.run_until_success(
            *("init", f"--config-dir={other_fleet}", f"--data-dir={other_fleet / 'data'}"),
            *("--host=127.0.0.1", "--failure-domain=rack"),
        )
        self._other_trust_root = other_fleet / "trust-root.json"

    def export_random_selection(
        self, fleet: Fleet, trust_root: Path, generate: SelectionGenerator
    ) -> list[Record]:
        random = self._user.random
        redacted_types = (random.choice(EVENT_TYPES),) if random.random() < 0.3 else ()
        return self.export_selection(generate(fleet, random), trust_root, redacted_types)

    def export_selection(
        self, selection: Selection, trust_root: Path, redacted_types: tuple[str, ...] = ()
    ) -> list[Record]:
        """Export, verify, query and tamper. Files with an unexpected result are kept."""
        bundle = self._directory / f"{time.time_ns()}.cbb"
        options = [f"--output={bundle}", *(f"--redact-type={name}" for name in redacted_types)]
        export, _ = self._user.run_command("export", *format_selection(selection), *options)
        # docs/threat-model.md: a `--redact-type` that matches no event is refused.
        if redacted_types and export.status == 2 and "cannot redact type" in export.stderr:
            refusal = RedactionRefused(export, selection, redacted_types[0])
            return [refusal, *self.export_selection(selection, trust_root)]
        if export.status != 0:
            return [Query(export, selection, None, self._user.name, "export")]

        def verify_bundle(path: Path, root: Path, mutation: str | None) -> Verification:
            call, _ = self._context.run_command("verify", path, "--trust-root", root)
            return Verification(export, call, mutation)

        original = verify_bundle(bundle, trust_root, None)
        if original.call.status != 0:
            return [original]
        offline_call, stdout = self._context.run_command(
            "query", "--bundle", bundle, "--trust-root", trust_root, "--format=json"
        )
        if offline_call.status != 0:
            return [Verification(export, offline_call, None)]
        answer = parse_document(stdout, Answer)
        query = Query(export, selection, answer, self._user.name, "export", redacted_types)
        contents = read_bundle_contents(bundle, export, redacted_types=redacted_types)
        untrusted = verify_bundle(bundle, self._other_trust_root, "other_trust_root")
        mutate = self._user.random.choice(BUNDLE_MUTATIONS)
        mutated_bundle = bundle.with_suffix(".mutated")
        mutated_bundle.write_bytes(mutate(bundle.read_bytes(), self._user.random))
        mutated = verify_bundle(mutated_bundle, trust_root, mutate.__name__)
        if untrusted.call.status == mutated.call.status == 1:
            bundle.unlink()
            mutated_bundle.unlink()
        return [original, query, contents, untrusted, mutated]
