"""A user with an API token, whose requests go to random nodes."""

from pathlib import Path

from promise_check.history.answers import Document, parse_document
from promise_check.history.records import Call, InterruptedCall
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import Context


class User:
    def __init__(
        self,
        context: Context,
        cluster: ClusterClient,
        name: str,
        role: str,
        scope: str | None = None,
    ) -> None:
        self._context = context
        self._cluster = cluster
        self.name = name
        self.role = role
        self.scope = scope
        self.random = context.create_random(name)
        options = [f"--role={role}", *([f"--site={scope}"] if scope else [])]
        self.token = cluster.run_as_administrator("token", "create", name, *options).strip()

    def choose_config_file(self) -> Path:
        first_endpoint = self.random.choice(self._cluster.list_endpoints())
        return self._cluster.get_config_file(self.name, self.token, first_endpoint)

    def run_command(self, *arguments: str | Path) -> tuple[Call, str]:
        config_file = self.choose_config_file()
        call, stdout = self._context.run_command(*arguments, "--config", config_file)
        # docs/api.md: a stream that fails after its status is an error, and may be repeated.
        if call.status == 1 and "was interrupted" in call.stderr:
            self._context.history.append(InterruptedCall(call))
            return self._context.run_command(*arguments, "--config", config_file)
        return call, stdout

    def fetch_document(
        self, document_type: type[Document], *arguments: str | Path
    ) -> tuple[Call, Document | None]:
        call, stdout = self.run_command(*arguments, "--format=json")
        has_output = call.status in (0, 3)
        return call, parse_document(stdout, document_type) if has_output else None
