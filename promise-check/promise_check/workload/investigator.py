"""Queries, explanations and reads of the findings."""

from promise_check.history.answers import Answer, FindingList, Relation
from promise_check.history.records import Explanation, FindingsRead, Query, Selection
from promise_check.workload.fleet import Fleet
from promise_check.workload.selections import SelectionGenerator, format_selection
from promise_check.workload.user import User


def run_query(user: User, selection: Selection, *, is_final: bool = False) -> Query:
    call, answer = user.fetch_document(Answer, "query", *format_selection(selection))
    return Query(call, selection, answer, user.name, is_final=is_final)


def run_random_query(user: User, fleet: Fleet, generate: SelectionGenerator) -> list[Query]:
    return [run_query(user, generate(fleet, user.random))]


def explain_random_pair(user: User, fleet: Fleet) -> list[Explanation]:
    """Compare two events that were recorded at about the same time."""
    end_index = user.random.randrange(len(fleet.messages)) + 1
    candidates = fleet.messages[max(0, end_index - user.random.choice([20, 300])) : end_index]
    if len(candidates) < 2:
        return []
    (first, _), (second, _) = user.random.sample(candidates, 2)
    call, answer = user.fetch_document(Relation, "explain", str(first), str(second))
    return [Explanation(call, first.hash, second.hash, answer)]


def read_findings(user: User, *, is_final: bool = False) -> list[FindingsRead]:
    call, document = user.fetch_document(FindingList, "findings")
    return [FindingsRead(call, document.findings if document else None, is_final)]
