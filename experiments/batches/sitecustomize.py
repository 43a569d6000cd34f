"""On `PYTHONPATH`, turns the service into the losers that VARIANTS names, with spaces between.

Every server, breeder and agent of a cluster must have the same.
"""

import os
import sys
from importlib import import_module


def _module(name):
    return import_module(f"fabricsearch.service.{name}")


def all_partitions():
    """A campaign has a lane in every partition."""
    _module("log.layout").MOST_LANES = 64


def two_partitions():
    _module("log.layout").MOST_LANES = 2


def one_partition():
    _module("log.layout").MOST_LANES = 1


def one_owner():
    """One server has a campaign's leases, its claims and its only lane."""
    one_partition()
    manager, layout = _module("ownership.manager"), _module("log.layout")
    plan_campaigns = manager.plan_campaigns

    def beside_its_lane(assigned, able, partitions):
        plan = plan_campaigns(assigned, able, partitions)
        owners = {c: partitions[layout.partition_of(c, "", len(partitions))] for c in plan}
        return {campaign: owner for campaign, owner in owners.items() if owner in able[campaign]}

    manager.plan_campaigns = beside_its_lane


def no_exchanges():
    """An agent speaks as soon as it has something to say."""
    _module("common.timing")._EXCHANGE_S = 0


def no_runs():
    """An agent always asks the campaign that has had the least."""
    _module("worker.demand")._RUN_TASKS = 0


def reads_by_the_log():
    """Every read goes through etcd's log."""

    async def nothing(_):
        return None

    import_module("fabricsearch.store.etcd_marks").Marks.poll = nothing


def one_snapshot():
    """The front is stored as often as the bookmark is, at 4,000 results a second."""
    _module("breeder.compactor").CHECKPOINT_RESULTS = 8000


def uncompressed():
    _module("wire.packing").LONG_BYTES = float("inf")


def breeder_alone():
    _module("breeder.outsourcing").BUSY_SCREENS_PER_S = float("inf")


def assistant():
    """A busy breeder forks a copy of its proposer, on its own node."""
    from experiments.batches.assistant import Assistant

    breeder_alone()
    breeder = _module("breeder.machine").Breeder
    step = breeder.step

    def assisted(self, told):
        outcome = step(self, told)
        if "helper" not in vars(self):
            self.helper = Assistant(self._explorer.proposer)
        if told.caught_up:
            self.helper.attend(told.results, sum(len(t.tasks()) for _, t in outcome.answers))
        return outcome

    breeder.step = assisted


_PROGRAMS = "service.server", "breeder.process", "benchmarks.service"
if any(word.endswith(_PROGRAMS) for word in sys.orig_argv):
    for variant in os.environ.get("VARIANTS", "").split():
        globals()[variant]()
