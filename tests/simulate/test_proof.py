import pytest

from fabricsearch.simulate import proof
from fabricsearch.simulate.result import PROOF


def test_the_known_wirings_get_the_pinned_bits():
    """If a change of score is meant, pin the new digest and raise SIMULATOR."""
    assert proof.proof_digest() == PROOF


def test_a_machine_that_scores_differently_fails(monkeypatch):
    monkeypatch.setattr(proof, "PROOF", "0" * 32)
    with pytest.raises(RuntimeError, match="0" * 32):
        proof.prove()
