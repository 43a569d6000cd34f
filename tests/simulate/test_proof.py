import os

import pytest

from fabricsearch.service.system.lifetime import in_a_fork
from fabricsearch.simulate import proof
from fabricsearch.simulate.digest import PROOF


def test_the_known_wirings_get_the_pinned_bits():
    """If a change of score is meant, pin the new digest and raise SIMULATOR."""
    assert proof.proof_digest() == PROOF


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("screen.jobs.whole_of", lambda *_: None),
        ("screen.worst.jobs._CLOSE", 0.9),
        ("suspects._SMALL_SWITCHES", 9999),
        ("fine.runs._OF_EXPOSED", 0.0),
        ("fine.quick._UNTRIED", 0.0),
        ("fine.final._MOST_FAILURES", 1),
        ("fine.final.ERROR", 0.01),
        ("fine.final._FAILURE_ERROR", 0.1),
    ],
)
def test_the_proof_reaches_rules_that_few_wirings_meet(name, value, monkeypatch):
    monkeypatch.setattr(f"fabricsearch.simulate.{name}", value)
    assert proof.proof_digest() != PROOF


def test_a_machine_that_scores_differently_fails(monkeypatch):
    monkeypatch.setattr(proof, "PROOF", "0" * 32)
    with pytest.raises(RuntimeError, match="0" * 32):
        proof.prove()


def test_final_scores_may_be_made_in_forks():
    assert proof.proof_digest(in_a_fork) == PROOF


def test_work_whose_fork_dies_is_done_by_its_parent():
    parent = os.getpid()
    assert in_a_fork(lambda: b"%d" % os.getppid())() == b"%d" % parent
    assert in_a_fork(lambda: b"here" if os.getpid() == parent else os._exit(1))() == b"here"
