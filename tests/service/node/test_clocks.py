"""No clock keeps a node out, and one that refuses an old certificate says so."""

import datetime

import pytest
from cryptography import x509

from fabricsearch.service.node.deploy import certificates
from tests.service.node.nodes import Nodes
from tests.waiting import eventually


@pytest.mark.parametrize("year", [1970, 2000, 2106, 9000])
def test_every_certificate_is_valid_by_any_clock(tmp_path, year):
    paths = [*Nodes.create(tmp_path / "cluster", 3, tls=True).folder.rglob("*.pem")]
    assert len(paths) > 4
    now = datetime.datetime(year, 1, 1, tzinfo=datetime.UTC)
    for each in (x509.load_pem_x509_certificate(path.read_bytes()) for path in paths):
        assert each.not_valid_before_utc < now < each.not_valid_after_utc


async def test_a_node_names_its_clock_if_that_is_before_its_certificate(tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "VALID_FROM", datetime.datetime(9000, 1, 1))
    nodes = Nodes.create(tmp_path / "cluster", 3, tls=True)
    nodes.start("n1")
    try:
        await eventually(lambda: "is not valid yet: set the clock" in nodes.log("n1"))
    finally:
        nodes.kill()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/old-certificates-keep-their-dates.md"
)
async def test_a_node_serves_though_its_clock_is_before_its_certificate(tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "VALID_FROM", datetime.datetime(9000, 1, 1))
    nodes = Nodes.create(tmp_path / "cluster", 3, tls=True)
    nodes.start()
    try:
        await eventually(lambda: any(x in nodes.log("n1") for x in ("and votes", "set the clock")))
    finally:
        nodes.kill()
    assert "and votes" in nodes.log("n1")
