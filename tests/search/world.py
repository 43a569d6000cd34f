"""Small campaigns, and a stand-in for workers that builds real wirings but invents their scores."""

import json
from random import Random

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.front import points_of
from fabricsearch.search.match import MATCH, matched
from fabricsearch.search.trust import TrustTracker
from fabricsearch.simulate.result import SIMULATOR, Result

GENOME = Genome((Attached(400, 8),))


def small_campaign(gpus=64, server=8, ports=16, nic_ports=2, search=None, **limits):
    document = {
        "name": "small",
        "cluster": {"gpus": gpus, "gpus_per_server": server, "host_gbps": 400 * nic_ports},
        "hardware": {
            "switches": [{"name": "s", "price": 7000, "watts": 300, "ports": {400: ports}}],
            "nics": [{"name": "n", "ports": nic_ports, "gbps": 400, "price": 1700, "watts": 20}],
            "cables": [
                {"name": "dac", "gbps": 400, "max_m": 3, "price": 160},
                {"name": "optic", "gbps": 400, "max_m": 500, "price": 1300, "watts": 18},
            ],
        },
        "workloads": [
            {
                "name": "w",
                "model": {"layers": 4, "hidden": 1024, "seq_len": 1024},
                "global_batch": gpus,
            }
        ],
        "limits": limits,
        "search": search or {},
    }
    return parse_campaign(json.dumps(document).encode())


def scored(key, cost, step_time_s, resilience, stage="screen", **fields):
    return Result(
        key=str(key),
        stage=stage,
        simulator=SIMULATOR[stage],
        cost=cost,
        step_time_s=step_time_s,
        resilience=resilience,
        **{"design": GENOME, **fields},
    )


def trust_of(results):
    tracker = TrustTracker()
    for result in results:
        tracker.add(result)
    return tracker.trust()


class World:
    """Carries out tasks and keeps the log, with one result for each stage and key."""

    def __init__(self, campaign, bounds=False):
        self.campaign, self.bounds = campaign, bounds
        self.log = []
        self._saved = set()

    def results(self, stage):
        return [result for result in self.log if result.stage == stage]

    def carry_out(self, task, explorer):
        try:
            _, wiring, bill, *_ = assemble(task.design, self.campaign)
        except Unbuildable as error:
            explorer.unbuildable(task, error.limit, error.excess)
            return
        if {(task.stage, wiring.key), (task.least_stage, wiring.key)} & self._saved:
            explorer.duplicate(task, wiring.key)
            return
        luck = Random(wiring.key)
        step_time_s = 1 + 100 / bill.links + luck.random() / 10
        resilience = 1 - 1 / bill.switches - luck.random() / 10
        if task.stage == "fine":
            step_time_s *= 1 + luck.random() / 100
        fields = {"design": task.design, "source": task.source, "known_as": task.known_as}
        stage, hope_s = task.stage, step_time_s - 0.01
        rivals = task.rivals.scores if self.bounds and task.rivals else []
        if any(c <= bill.cost and s < hope_s and r >= resilience for c, s, r in rivals):
            stage, step_time_s = "bound", hope_s
        fields["after_bound"] = stage == "screen" and ("bound", wiring.key) in self._saved
        self.save(scored(wiring.key, bill.cost, step_time_s, resilience, stage, **fields), explorer)

    def save(self, result, explorer):
        self._saved.add((result.stage, result.key))
        self.log.append(result)
        explorer.tell(result)

    def run(self, explorer, workers=1, until=lambda: False):
        """Finish tasks in a shuffled order. Returns them in the order that they were asked."""
        random, asked, running = Random(0), [], []
        while not until():
            while len(running) < workers and (task := explorer.ask()):
                asked.append(task)
                running.append(task)
            if not running:
                break
            self.carry_out(running.pop(random.randrange(len(running))), explorer)
        return asked


def matches(front, design, tolerance=MATCH):
    """Whether some member of the front is no worse than the design, within the tolerance."""
    return bool(matched(points_of(front), points_of([design]), tolerance).any())
