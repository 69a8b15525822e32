import pytest

from tests.planting import (
    check_changed_answer,
)
from tests.valid_history import CART_CAUSE, EXPLANATION, PATH, QUERY, TUG_EFFECT, create_listing


def test_detects_inversion_through_an_omitted_robot():
    assert check_changed_answer(events=QUERY.answer.events[::-1]) == {"check_causal_order"}


def test_detects_system_entry_out_of_chain_order():
    genesis = create_listing(CART_CAUSE, hash="genesis", type="cbb.genesis", sequence=0)
    assert check_changed_answer(events=(*QUERY.answer.events, genesis)) == {"check_chain_order"}


def test_detects_duplicate_event():
    events = (*QUERY.answer.events, create_listing(TUG_EFFECT))
    assert check_changed_answer(events=events) == {"check_chain_order"}


@pytest.mark.parametrize(
    ("relation", "path"),
    [
        ("happened_after", PATH),
        ("happened_before", PATH[::2]),
        ("later_by_time", ()),
        ("earlier_by_time", ()),
        ("unknown", ()),
    ],
)
def test_detects_wrong_explanation(relation, path):
    failed = check_changed_answer(original=EXPLANATION, relation=relation, path=path)
    assert failed == {"check_explanations"}
