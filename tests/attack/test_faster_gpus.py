"""Faster GPUs can lengthen a screened step by more than the tolerance. That is an open bug."""

import pytest

from fabricsearch.simulate.evaluator import Evaluator
from tests.attack.builds import SIDE_BY_SIDE, built_job
from tests.attack.jobs import with_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the screen grows by 0.8%")
def test_no_faster_gpu_lengthens_a_screened_step_of_sends_beyond_the_tolerance():
    campaign, genome = built_job(83, SIDE_BY_SIDE, light=True)
    evaluators = (Evaluator(with_cluster(campaign, gpu_tflops=tflops)) for tflops in (2000, 8000))
    slow_s, fast_s = (one.score(one.prepare(genome), "screen").step_time_s for one in evaluators)
    assert fast_s <= 1.005 * slow_s
