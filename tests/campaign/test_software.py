"""A job whose experts' traffic can cross the fabric must say how its software sends it."""

import json
import random

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.software import unstated_software
from fabricsearch.simulate.workload.job import place_job
from tests.campaign.test_variants import FILE, JOB, MODEL


def crosses(campaign):
    packed, size = (
        place_job(campaign.workloads[0], campaign.cluster),
        campaign.cluster.gpus_per_server,
    )
    jobs = packed, *(packed.placed("drained", draw) for draw in range(1000, 1012))
    servers = (job.traffic("all_to_all").senders // size for job in jobs)
    return any((each != each[:, :1]).any() for each in servers)


def test_it_is_asked_whenever_some_placement_sends_tokens_between_servers():
    draw, seen = random.Random(1), []
    while len(seen) < 150:
        server = draw.choice([4, 8, 16, 72])
        parallel = {name: draw.choice([1, 1, 2, 4]) for name in ("tp", "pp", "cp", "etp")}
        parallel |= {
            "ep": draw.choice([2, 4, 8, 16]),
            "order": ["tp", *draw.sample(["dp", "pp"], 2)],
        }
        job = {"parallel": parallel, "gpus": 512, "align_groups": draw.random() < 0.7}
        cluster = {"gpus": 576, "gpus_per_server": server, "hosts_out": 0.05}
        try:
            values = FILE | {"cluster": cluster, "workloads": [JOB | job]}
            campaign = parse_campaign(json.dumps(values).encode())
        except InputError:
            continue
        seen.append((crosses(campaign), any(unstated_software(campaign))))
    assert (True, False) not in seen
    assert seen.count((False, False)) > 4 * seen.count((False, True))


def test_only_what_is_missing_is_asked_for():
    def asked(**job):
        values = FILE | {"workloads": [JOB | {"parallel": {"ep": 16}} | job]}
        problems = unstated_software(parse_campaign(json.dumps(values).encode()))
        text = "".join(problem.text for problem in problems)
        return [line for line in ("dispatcher: alltoall", "ep_overlap: 0") if line in text]

    assert asked() == ["dispatcher: alltoall", "ep_overlap: 0"]
    assert asked(dispatcher="deepep") == ["ep_overlap: 0"]
    assert asked(dispatcher="deepep", ep_overlap=1) == asked(parallel={"ep": 8}) == []
    assert asked(model=MODEL | {"moe_layers": 0}) == []


def test_it_is_asked_if_only_an_earlier_phase_lacks_the_spares_to_keep_groups_whole():
    def is_asked(first_gpus):
        phases = [{"gpus": first_gpus}, {"gpus": 1152, "months": 6}]
        cluster = {"gpu": "gb200", "gpus": 1152, "phases": phases}
        job = JOB | {"gpus": 1024, "parallel": {"ep": 16}, "global_batch": 1024}
        values = FILE | {"cluster": cluster, "workloads": [job]}
        return any(unstated_software(parse_campaign(json.dumps(values).encode())))

    assert is_asked(1080) and not is_asked(576)
