"""A solver's lack of memory or its bug is no verdict on a wiring."""

import pytest
from highspy import Highs, HighsModelStatus

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import SolverFault
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.programme import Programme
from fabricsearch.simulate import ordering
from validation.quotes.cases import case, parsed


def ending_with(status, monkeypatch):
    monkeypatch.setattr(Highs, "getModelStatus", lambda _: status)


@pytest.mark.parametrize(
    ("status", "error"),
    [
        (HighsModelStatus.kMemoryLimit, MemoryError),
        (HighsModelStatus.kSolveError, SolverFault),
        (HighsModelStatus.kIterationLimit, SolverFault),
        (HighsModelStatus.kUnknown, SolverFault),
    ],
)
def test_only_a_proof_leaves_a_programme_with_no_answer(status, error, monkeypatch):
    values, genome = case(1)
    built = assemble(genome, quote := parsed(values))
    ending_with(status, monkeypatch)
    with pytest.raises(error):
        assemble(genome, quote)
    with pytest.raises(error):
        ordering.order_result(built, quote, Catalogue(quote))
    with pytest.raises(error):
        Programme(is_whole=True, most=1).in_whole(1000)


def test_an_order_that_fails_its_check_is_neither_a_result_nor_a_refusal(monkeypatch):
    values, genome = case(1)
    built, solve = assemble(genome, quote := parsed(values)), ordering.solve_order
    monkeypatch.setattr(ordering, "solve_order", lambda *given: solve(*given)._replace(cost=1))
    with pytest.raises(SolverFault, match="fails its check") as raised:
        ordering.order_result(built, quote, Catalogue(quote))
    assert not isinstance(raised.value, InputError)
