"""Evaluators that invent a wiring for each design, and scores for each wiring."""

import asyncio
import hashlib
from collections import Counter, deque

import msgspec

from fabricsearch.service.pool.crew import STALL_SHARE
from fabricsearch.service.pool.events import Crashed, Interrupted, Keyed, Refused, Scored, Stalled
from fabricsearch.simulate.result import SIMULATOR, Result

FATAL = "fatal to build", "fatal to score", "hangs in building", "hangs in failures"


def _digest(data):
    return hashlib.md5(data).digest()


class Physics:
    """What every design comes to. Few enough wirings make designs share keys."""

    def __init__(self, wirings=600, awkward_share=0.03, screen_s=0.04):
        self.wirings = wirings
        self.awkward_share = awkward_share
        self.screen_s = screen_s
        self.limit_s = 30 * screen_s
        """After this a step has hung. Slow wirings take longer, but keep ending parts."""
        self.computations = Counter()
        self.best_case = lambda design: None
        """Of a design that a search's screen puts off as too slow."""

    def key_of(self, design):
        number = int.from_bytes(_digest(msgspec.json.encode(design))) % self.wirings
        return _digest(b"%d" % number).hex()

    def kind_of(self, key):
        kinds = ["unbuildable", "over a limit", "fatal to build", "fatal to score", "slow"]
        kinds += ["hangs in building", "hangs in failures", "stalls in building", "stalls"]
        index = int(int(key[:4], 16) / 2**16 / self.awkward_share) if self.awkward_share else 9
        return kinds[index] if index < len(kinds) else "plain"

    def seconds_for(self, key, stage):
        return self.screen_s * (40 if self.kind_of(key) == "slow" else 3 if stage == "fine" else 1)

    def bound(self, result):
        """The best case of a screen that stalled."""
        return result.cost, result.step_time_s, result.resilience + 0.25

    def stall_s(self, key, step):
        """How long the step gets nowhere, before its usual work."""
        stalls_s = {
            None: {"hangs in building": self.limit_s, "stalls in building": self.limit_s / 2},
            "best_case": {},
        }.get(step, {"hangs in failures": self.limit_s, "stalls": self.limit_s / 2})
        return stalls_s.get(self.kind_of(key), 0)

    def result(self, key, stage, design, campaign_json):
        """Coarse scores, so that there are ties. Each campaign has its own."""
        numbers = _digest(key.encode() + campaign_json)
        return Result(
            key=key,
            stage=stage,
            simulator=SIMULATOR[stage],
            step_time_s=1 + numbers[0] % 8 + (numbers[3] % 2 / 4 if stage == "fine" else 0),
            resilience=numbers[1] % 4 / 4,
            cost=1000 * (1 + numbers[2] % 8),
            design=design,
        )


class Pool:
    """Has the real pool's interface. `trouble` is the chance that a step is pre-empted."""

    def __init__(self, physics, random, processes, on_event):
        self.processes, self.capacity = processes, 2 * processes
        self.trouble = 0.0
        self.awake = asyncio.Event()
        self.awake.set()
        self.used_s = Counter()
        self._physics, self._random, self._on_event = physics, random, on_event
        self.tasks = {}
        self._put_off = {}
        self._steps = deque()
        self._ready = asyncio.Semaphore(0)

    def key(self, task, campaign_json, design, urgent):
        self.tasks[task] = [campaign_json, design]
        (self._steps.appendleft if urgent else self._steps.append)((task, self.tasks[task], None))
        self._ready.release()

    def score(self, task, stage, rivals):
        if rivals is not None and (best_case := self._physics.best_case(self.tasks[task][1])):
            self._put_off[task] = best_case
        self._steps.appendleft((task, self.tasks[task], stage))
        self._ready.release()

    def drop(self, task):
        self.tasks.pop(task, None)

    def interrupt(self, task):
        self.drop(task)
        self._on_event(Interrupted(task, 0))

    async def run(self):
        async with asyncio.TaskGroup() as group:
            for _ in range(self.processes):
                group.create_task(self._evaluate())

    async def _evaluate(self):
        while await self._ready.acquire():
            task, held, stage = self._steps.popleft()
            if self.tasks.get(task) is not held:
                continue
            key = self._physics.key_of(held[1])
            seconds = (
                self._physics.seconds_for(key, stage) if stage else self._physics.screen_s / 10
            )
            if stall_s := self._physics.stall_s(key, stage):
                await self._stall(task, held, stall_s)
            if self.tasks.get(task) is held:
                await asyncio.sleep(seconds)
            await self.awake.wait()
            self.used_s[held[0]] += seconds
            if self.tasks.get(task) is held:
                event = self._event(task, seconds, key, stage, *held)
                if not isinstance(event, Keyed):
                    del self.tasks[task]
                self._on_event(event)

    async def _stall(self, task, held, seconds):
        """A step that is dropped meanwhile ends at the watchdog's next look."""
        look_s = STALL_SHARE * self._physics.limit_s
        for look in range(round(seconds / look_s)):
            await asyncio.sleep(look_s)
            await self.awake.wait()
            self.used_s[held[0]] += look_s
            if self.tasks.get(task) is not held:
                return
            if look == 0:
                self._on_event(Stalled(task, look_s))

    def _event(self, task, seconds, key, stage, campaign_json, design):
        kind = self._physics.kind_of(key)
        if self._random.random() < self.trouble:
            return Interrupted(task, seconds)
        if best_case := self._put_off.pop(task, None):
            return Refused(task, seconds, "effort", "it is too slow", best_case)
        if stage == "best_case":
            result = self._physics.result(key, "screen", design, campaign_json)
            return Refused(task, seconds, "effort", "it stalled", self._physics.bound(result))
        if self._physics.stall_s(key, stage) == self._physics.limit_s:
            return Crashed(task, seconds, "it hung")
        if kind == ("over a limit" if stage else "unbuildable"):
            return Refused(task, seconds, "max_cost", "it costs too much")
        if kind == ("fatal to score" if stage else "fatal to build"):
            return Crashed(task, seconds, "it killed its evaluator")
        if stage is None:
            return Keyed(task, seconds, key)
        self._physics.computations[campaign_json, stage, key] += 1
        return Scored(task, seconds, self._physics.result(key, stage, design, campaign_json))
