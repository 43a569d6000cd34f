"""No step is shorter than a scale-up link needs for all the messages that stay in its server."""

import numpy as np
import pytest

from fabricsearch.simulate.workload.job import place_job
from tests.attack.builds import SIDE_BY_SIDE, STAGES_APART, built_job, steps_s
from tests.attack.jobs import with_cluster


def within_servers_s(job):
    cluster, carried = job.cluster, np.zeros((2, job.cluster.gpus))
    for stage, _, send, times in job.program.step.sends():
        for traffic, steps in job.collective(send.collective).rounds:
            own = traffic.of_stage(stage)
            ends = np.array(np.broadcast_arrays(own.senders[:, :, None], own.receivers[:, None]))
            within = np.equal(*ends // cluster.gpus_per_server) & np.not_equal(*ends)
            for way, gpus in zip(carried, ends, strict=True):
                np.add.at(way, gpus, within * own.message_bytes[:, None, None] * steps * times)
    return 8e-9 * carried.max() / cluster.scale_up_gbps


@pytest.mark.parametrize("order", [STAGES_APART, SIDE_BY_SIDE])
@pytest.mark.parametrize("seed", [*range(6), 18, 36, 55, 73, 119])
def test_no_training_step_beats_its_scale_up_links(seed, order):
    campaign, genome = built_job(seed, order, size=(8, 36)[seed % 2], light=True)
    campaign = with_cluster(campaign, scale_up_gbps=200, gpu_tflops=4000)
    job = place_job(campaign.workloads[0], campaign.cluster)
    assert min(job.program.least_s, *steps_s(campaign, genome)) >= 0.999 * within_servers_s(job)
