"""Random pipelines on textbook builds, whose stages lie anyhow on the servers."""

from random import Random

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import STAGES
from validation.fine.cases import small_campaign

STAGES_APART, SIDE_BY_SIDE = ["tp", "dp", "pp"], ["tp", "pp", "dp"]


def built_job(seed, order=STAGES_APART, size=8, routing="spray", light=False):
    """A campaign with servers of that size, and a genome that can run its job."""
    random = Random(seed)
    while True:
        gpus = size * random.choice([4, 5, 6, 8, 9, 12, 16, 32] if size <= 8 else [2, 3, 4, 6])
        cluster = {"gpus_per_server": size, "gpu_tflops": random.choice([250, 500, 1000])}
        try:
            workload, radix = _workload(random, gpus, size, order), random.choice([16, 32, 64])
            if light:
                _lighten(random, workload)
            campaign = small_campaign(
                gpus, workload, radix, routing, scattered_share=0, drained_share=0, **cluster
            )
            genome = random.choice([*textbook_builds(campaign)]).genome
            Evaluator(campaign).prepare(genome)
        except (InputError, Unbuildable, IndexError):
            continue
        return campaign, genome


def _workload(random, gpus, size, order):
    tp, pp = random.choice([n for n in (1, 2, 4, 8) if size % n == 0]), random.choice([2, 3, 4, 8])
    ep, cp = random.choice([1, 1, 2, 4, 8, 16]), random.choice([1, 1, 1, 2, 4])
    replicas = max(1, gpus // (tp * pp * cp))
    parallel = {"tp": tp, "pp": pp, "ep": ep, "cp": cp, "order": order}
    parallel["virtual_stages"] = random.choice([1, 1, 2])
    parallel["fsdp"] = random.choice([1, 1, 1, 4, replicas * cp])
    model = {"layers": random.choice([16, 25, 32]), "hidden": random.choice([2048, 4096])}
    model |= {"seq_len": 4096} | ({"experts": 2 * ep, "top_k": 2} if ep > 1 else {})
    return {
        "gpus": replicas * tp * pp * cp,
        "model": model,
        "parallel": parallel,
        "global_batch": replicas * random.choice([1, pp, 2 * pp, 8 * pp]),
    }


def _lighten(random, workload):
    """Small layers in many chunks, so that sends count for much. Few chunks may have experts."""
    model, parallel = workload["model"], workload["parallel"]
    parallel["virtual_stages"] = random.choice([1, 2, 3, 4])
    model |= {"hidden": 1024, "vocab": 1000}
    if "experts" in model:
        model |= {"expert_hidden": 512, "moe_layers": random.choice([2, 4, 8, model["layers"]])}


def steps_s(campaign, genome):
    """The screen's and the fine stage's."""
    evaluator = Evaluator(campaign)
    candidate = evaluator.prepare(genome)
    return [evaluator.score(candidate, stage).step_time_s for stage in STAGES]
