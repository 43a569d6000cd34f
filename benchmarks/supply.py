"""How many results a second one breeder takes by itself, from workers without number.

    python -m benchmarks.supply

This process stands in for the server. Each task ends 0.1 s after its lease, with invented scores.
Of the proposals, 27% end unsaved: as duplicates, unbuildable, beaten or put off. Nine in ten of the
results are bounds. For the rate to mean anything it needs twenty idle cores.
"""

import argparse
import asyncio
import contextlib
import time
from collections import deque
from random import Random

import msgspec
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.service.cluster import EXAMPLES
from benchmarks.service.synthetic import NOISE_S, result_for
from fabricsearch.campaign.load import load_campaign
from fabricsearch.service.server.breeder.processes import BreederProcesses
from fabricsearch.service.server.breeder.steps import Start, Step
from fabricsearch.service.wire.protocol import Ask, Report, Tasks
from fabricsearch.service.worker.copies import Copies
from fabricsearch.simulate.result import SCREENS, BestCase

ROUND_TRIP_S = 0.1
FOLLOW_S = 0.02
PROGRESS_S = 0.5
WORKERS = 16


class Workers:
    """They end every task that they are given."""

    def __init__(self):
        self.running = deque()
        self._editions = {f"worker-{number}": "" for number in range(WORKERS)}
        self._random, self._key = Random(1), ""
        self._templates = {stage: result_for("", stage, None) for stage in SCREENS}

    def asks(self):
        return [
            (w, Ask("campaign", 1, 48, 0, held, idle=48, evaluators=8))
            for w, held in self._editions.items()
        ]

    def begin(self, answers, now):
        for worker, tasks in answers:
            self._editions[worker] = tasks.edition or self._editions[worker]
            for lease, task in tasks.tasks().items():
                line, report = self._ending(task)
                message = worker, Report("campaign", lease, **report)
                self.running.append((now + ROUND_TRIP_S, line, message))

    def _ending(self, task):
        chance = self._random.random
        thrift, resilience, noise = chance(), 0.2 + 0.7 * chance(), chance()
        cost, step_time_s = int(9e7 - 6e7 * thrift), 4 + 4 * thrift + resilience + NOISE_S * noise
        luck = chance() if task.allowance_s and self._key else 1
        if luck < 0.1:
            return b"", {"key": self._key}
        if luck < 0.25:
            return b"", {"limit": "beaten" if luck < 0.2 else "ports"}
        if luck < 0.27:
            return b"", {"limit": "effort", "best_case": BestCase(cost, step_time_s, resilience, 1)}
        self._key = self._random.randbytes(16).hex()
        result = replace(
            self._templates["bound" if noise > 0.1 and task.allowance_s else "screen"],
            key=self._key,
            design=task.design,
            cost=cost,
            step_time_s=step_time_s,
            resilience=resilience,
        )
        return msgspec.json.encode(result), {"key": self._key, "yours": True}


def processor_seconds():
    """Of the breeder's own process, and of its copies."""
    used_s = [0, 0]
    for template in psutil.Process().children():
        is_of_copies = template.cmdline()[-1].endswith(".copy")
        used_s[is_of_copies] += sum(sum(each.cpu_times()[:2]) for each in template.children())
    return used_s


async def supply(stepper, budget):
    """The results of one step's tasks are made while the breeder takes the next."""
    workers, answers, saved, shown, used_s, longest_s = Workers(), [], 0, 0, [0, 0], 0
    followed_at = noted_at = leased_at = shown_at = began = time.monotonic()
    proposed = []
    copies = Copies(lambda worker, message: proposed.append((worker, message)))
    while saved < budget:
        now, ended = time.monotonic(), []
        if now > followed_at + FOLLOW_S:
            followed_at = now
            while workers.running and workers.running[0][0] < now:
                ended.append(workers.running.popleft())
        noted_at = now if now > noted_at + PROGRESS_S else noted_at
        lines = [line for _, line, _ in ended if line]
        step = Step(
            now=now,
            budget=budget,
            results=b"\n".join(lines),
            messages=[report for *_, report in ended] + workers.asks() + proposed,
            left=[],
            caught_up=True,
            wants_progress=noted_at == now,
            wants_handover=False,
        )
        proposed.clear()
        stepping = asyncio.create_task(stepper(step))
        await asyncio.sleep(0)
        workers.begin(answers, leased_at)
        outcome, leased_at, saved = await stepping, time.monotonic(), saved + len(lines)
        answers = [(w, msgspec.json.decode(text, type=Tasks)) for w, text in outcome.encoded]
        answers += outcome.answers
        for worker, order in outcome.orders:
            copies.receive(worker, order)
        longest_s = max(longest_s, leased_at - now)
        if 10 * saved // budget > 10 * shown // budget:
            before_s, used_s, new = used_s, processor_seconds(), saved - shown
            own, theirs = (1e6 * (a - b) / new for a, b in zip(used_s, before_s, strict=True))
            print(
                f"to {saved:,}: {new / (leased_at - shown_at):,.0f} a second, {own:.0f} µs each"
                f" and {theirs:.0f} in copies, longest step {1000 * longest_s:.0f} ms",
                flush=True,
            )
            shown, shown_at, longest_s = saved, leased_at, 0
        if not any(tasks.count for _, tasks in answers):
            await asyncio.sleep(0.008)
    return budget / (time.monotonic() - began)


async def measure(budget):
    text = load_campaign(EXAMPLES / "16k.yaml").model_dump_json().encode()
    async with (
        contextlib.aclosing(BreederProcesses()) as breeders,
        breeders(Start("campaign", "team", "run", text)) as stepper,
    ):
        print(f"{await supply(stepper, budget):.0f} results a second, from the first to the last")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--budget", type=int, default=100_000)
    uvloop.run(measure(parser.parse_args().budget))
