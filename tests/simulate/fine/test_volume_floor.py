"""No job can end before its busiest link has carried its bytes."""

from pathlib import Path

import msgspec
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.design import Design
from fabricsearch.simulate.evaluator import Evaluator

TEAM = Path(__file__).parents[3] / "benchmarks/teams/10-small-switches.yaml"
FORWARDING = """{"kind": "genome", "tiers": [
    {"kind": "attached", "gbps": 200, "group": 32, "copies": 3, "stride": 4},
    {"kind": "upper", "parent": 0, "gbps": 400, "uplinks": 16, "switches": 16, "pod_size": 264,
     "planes": 12},
    {"kind": "upper", "parent": 1, "gbps": 400, "uplinks": 8, "switches": 4, "planes": 96,
     "plane_stride": 2,
     "dimensions": [{"kind": "ring", "gbps": 200, "size": 24, "stride": 4, "links": 8}]}
]}"""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bugs/replays-fall-below-the-volume-floor"
)
def test_a_final_scattered_step_is_not_below_the_busiest_link_s_time():
    """On this wiring that time is 91% of the screen's step."""
    evaluator = Evaluator(load_campaign(TEAM))
    candidate = evaluator.prepare(msgspec.json.decode(FORWARDING, type=Design))
    screen, final = (
        evaluator.score(candidate, stage).workloads["sparse-512"] for stage in ("screen", "final")
    )
    assert final.scattered_s > 0.85 * screen.scattered_s
