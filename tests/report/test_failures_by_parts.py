"""Failures should be counted by the parts that stand, and are not yet."""

import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.report.downtime import downtime
from fabricsearch.simulate.result import Result
from tests.fabric.campaigns import campaign, growing
from tests.fabric.test_assemblies import fibre, module, nic
from tests.fabric.test_growth import LEAF_SPINE

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bugs/failures-are-counted-by-final-links"
)


def failures_a_year(quote):
    _, wiring, bill, *_ = assemble(LEAF_SPINE, quote)
    saved = Result(
        key=wiring.key, stage="screen", simulator="", design=LEAF_SPINE, **bill._asdict()
    )
    return sum(downtime(saved, quote)[:2])


def test_twin_port_modules_fail_as_one():
    def quote(ports):
        modules = [module("own", ["sw"], {400: ports}), module("host", ["host"], {400: 1})]
        parts = {"nics": [nic(1, 400)], "cables": [], "modules": modules, "fibres": [fibre()]}
        return campaign(256, hardware=parts)

    assert failures_a_year(quote(2)) < failures_a_year(quote(1))


def test_a_small_first_phase_has_fewer_failures():
    assert failures_a_year(growing(campaign(256), 64, 256)) < failures_a_year(campaign(256))
