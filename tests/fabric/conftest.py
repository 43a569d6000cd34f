import pytest

from fabricsearch.fabric.laying import search


@pytest.fixture
def first_orders(monkeypatch):
    """The first order that is found stands, for tests of many wirings that check only seats."""
    monkeypatch.setattr(search, "_NEAR_ENOUGH", 1)
    monkeypatch.setattr(search, "_FEW_LINKS", 0)
