"""Faster GPUs can lengthen a screened step by more than the tolerance. That is an open bug."""

import pytest

from fabricsearch.simulate.evaluator import Evaluator
from tests.attack.builds import SIDE_BY_SIDE, STAGES_APART, built_job
from tests.attack.jobs import with_cluster
from validation.software import BOTH_RELEASES, as_in_0_7_0, as_stated

GROWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the screen grows by 2.6%")


JOBS = [
    ((83, SIDE_BY_SIDE), (4, 16)),
    ((53, SIDE_BY_SIDE), (1, 2)),
    ((559, SIDE_BY_SIDE, 8, "ecmp"), (2, 16)),
]
APART = (2296, STAGES_APART, 36), (2, 4)


@pytest.mark.parametrize(
    ("job", "factors", "software"),
    [
        *((*each, software) for each in JOBS for software in BOTH_RELEASES),
        (*APART, as_stated),
        pytest.param(*APART, as_in_0_7_0, marks=GROWS),
    ],
)
def test_no_faster_gpu_lengthens_a_screened_step_of_sends_beyond_the_tolerance(
    job, factors, software
):
    campaign, genome = built_job(*job, light=True)
    campaign = software(campaign)
    speeds = (factor * campaign.cluster.gpu_tflops for factor in factors)
    evaluators = (Evaluator(with_cluster(campaign, gpu_tflops=tflops)) for tflops in speeds)
    slow_s, fast_s = (one.score(one.prepare(genome), "screen").step_time_s for one in evaluators)
    assert fast_s <= 1.005 * slow_s
