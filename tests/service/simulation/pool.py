"""The real pool, with evaluators that invent a wiring for each design, and scores for each."""

import asyncio
import hashlib
import math
from collections import Counter, defaultdict

import msgspec

from fabricsearch.fabric.design import CableList
from fabricsearch.service.pool import events
from fabricsearch.service.pool.events import Crashed, Interrupted, Keyed, Paused, Refused, Scored
from fabricsearch.service.pool.pool import EvaluatorPool
from fabricsearch.simulate.result import NO_FRONT, RECHECKS, SIMULATOR, BestCase, Result, SavedOrder
from tests.service.simulation.promises import require

FATAL = "fatal to build", "fatal to score", "hangs in building", "hangs in a piece"
DIVIDED = "slow", "hangs in a piece", "fatal to helpers"
KINDS = "unbuildable", "over a limit", *FATAL, "slow", "fatal to helpers", "slow in turns"
_KILLED = "it killed its evaluator"


def _digest(data):
    return hashlib.md5(data).digest()


def is_beaten(scores, rivals):
    """A tie does not beat it."""
    others = (rival for rival in rivals if tuple(rival) != tuple(scores))
    return any(c <= scores[0] and s <= scores[1] and r >= scores[2] for c, s, r in others)


class Physics:
    """What every design comes to. Few enough wirings make designs share keys."""

    def __init__(self, wirings=600, awkward_share=0.03, screen_s=0.04, bounded_share=0.5):
        self.wirings = wirings
        self.awkward_share = awkward_share
        self.bounded_share = bounded_share
        self.screen_s = screen_s
        self.limit_s = 15 * screen_s
        """After this a step has hung."""
        self.building_hangs_s = math.inf
        self.rounds = 4, 6
        """The pieces in each round of a divided score."""
        self.piece_s = 4 * screen_s
        self.size_of = lambda campaign_json: 1
        """Multiplies the time of all of a campaign's steps."""
        self.loses_rechecks = False
        """Whether no re-check carries over to a new quote."""
        self.computations = Counter()
        self.pieces = Counter()
        self.unscored = defaultdict(dict)
        """By campaign and key, the scores of those that were handed back or given up."""
        self.put_off = defaultdict(dict)
        """The same for the search's own proposals that were over their allowance."""
        self.is_over_allowance = lambda rivals: not rivals and rivals != NO_FRONT
        self.crashed = defaultdict(set)
        """By campaign, the keys of the search's fatal wirings that an evaluator has met."""
        self.is_dear = lambda design: self.kind_of(self.key_of(design)) == "slow"
        """Whether a search's screen of it is handed back, or given up if it is beaten."""

    def still_fits(self, key):
        """Under a new quote."""
        return key[-1] != "0"

    def is_bounded(self, key):
        """Whether a search's screen of it ends in a bound, even if no rival beats that."""
        return int(key[-3], 16) < 16 * self.bounded_share

    def fails_at_last(self, key):
        """Whether its final result has no scores."""
        return self.awkward_share > 0 and key[-2] in "01"

    def has_no_order(self, key, campaign_json):
        """Whether its order fails. Its price is then a floor."""
        return self.awkward_share > 0 and _digest(key.encode() + campaign_json)[7] % 16 == 0

    def key_of(self, design):
        number = int.from_bytes(_digest(msgspec.json.encode(design))) % self.wirings
        return _digest(b"%d" % number).hex()

    def kind_of(self, key):
        index = int(int(key[:4], 16) / 2**16 / self.awkward_share) if self.awkward_share else 9
        return KINDS[index] if index < len(KINDS) else "plain"

    def seconds_for(self, key, stage):
        return self.screen_s * (1 if stage == "screen" else 3)

    def outcome(self, job, parts, given):
        """It depends on all that a piece is sent."""
        return _digest(job.campaign_json + self.key_of(job.design).encode() + parts + given[0])

    def result(self, key, stage, design, campaign_json):
        """Coarse scores, so that there are ties. Each campaign has its own."""
        numbers = _digest(key.encode() + campaign_json)
        named = {"key": key, "stage": stage, "simulator": SIMULATOR[stage], "design": design}
        if stage == "final" and self.fails_at_last(key):
            return Result(**named, outcome="failed", reason="a draw left it with no route")
        cost, watts = 1000 * (1 + numbers[2] % 8), 1 + numbers[4] % 8
        is_floor = self.awkward_share > 0 and numbers[7] % 4 == 0
        if stage == "order" and self.has_no_order(key, campaign_json):
            return Result(**named, outcome="failed", reason="no way was found to seat it")
        if stage == "order":
            paid = cost + 700 * (numbers[6] % 4 == 0) + 1500 * (numbers[8] % 3) * is_floor
            is_as_priced = paid == cost and not is_floor
            order = SavedOrder(cost, paid == cost, (paid,), numbers, is_as_priced=is_as_priced)
            return Result(**named, cost=paid, watts=watts, order=order)
        later_s = {"screen": 0, "fine": numbers[3] % 2 / 4, "final": numbers[3] % 4 / 8}
        later_s["bound"] = -(numbers[5] % 2) / 2
        return Result(
            **named,
            step_time_s=1 + numbers[0] % 8 + later_s[stage],
            resilience=numbers[1] % 4 / 4,
            cost=cost,
            may_cost_more=is_floor,
            watts=watts,
        )


class Pool(EvaluatorPool):
    """`trouble` is the chance that a step is pre-empted. It is less for a holder's many steps."""

    def __init__(self, physics, random, processes, on_event):
        super().__init__(processes, on_event, memory_limit_bytes=1)
        self.physics, self.random = physics, random
        self.trouble, self.times_slower = 0.0, 1
        self.crashes_in = {}
        """The steps that this machine fails at, each with the reason."""
        self.on_step = lambda job: None
        self.awake = asyncio.Event()
        self.awake.set()
        self.used_s = Counter()
        self.tasks, self.evaluators = self._tasks, self._evaluators
        self._fork = self._invent

    async def run(self):
        await self.start()
        try:
            await self.failure()
        finally:
            await self.close()

    def _rest(self):
        """All machines share one event loop here."""

    async def _invent(self):
        evaluator = _Evaluator(self)
        self._spawn(evaluator.run())
        return evaluator


class _Died(Exception):
    pass


class _Evaluator:
    def __init__(self, pool):
        self.on_event, self.ended = None, asyncio.Event()
        self._pool, self._physics = pool, pool.physics
        self._jobs, self._running, self._holds = asyncio.Queue(), None, False
        self._verdict, self._cpu_s, self._checks = Interrupted(0, 0), 0, 0
        self._total_s, self._counted_s, self._under_way_s = 0, 0, float

    def send(self, jobs):
        for job in jobs:
            self._jobs.put_nowait(job)

    def check(self, is_wanted):
        self._checks += 1
        if self._checks > 1 and not is_wanted:
            self.kill()

    def gained_s(self):
        before_s, self._counted_s = self._counted_s, self._total_s + self._under_way_s()
        return self._counted_s - before_s

    def kill(self):
        self.ended.set()
        if self._running:
            self._running.cancel()

    close = kill

    def is_orphan(self):
        return False

    is_stopped = is_orphan

    async def verdict(self):
        return msgspec.structs.replace(self._verdict, cpu_s=self._cpu_s)

    async def run(self):
        self._running = asyncio.current_task()
        try:
            while not self.ended.is_set():
                await self._do(await self._jobs.get())
        except _Died:
            self.ended.set()

    def _answer(self, kind, job, *fields):
        cpu_s, self._cpu_s, self._checks = self._cpu_s, 0, 0
        self.on_event(kind(job.task, cpu_s, *fields))

    async def _work(self, job, seconds, crash=None):
        seconds *= self._physics.size_of(job.campaign_json)
        began_at = (clock := asyncio.get_running_loop().time)()
        self._under_way_s = lambda: min(seconds, (clock() - began_at) / self._pool.times_slower)
        await asyncio.sleep(seconds * self._pool.times_slower)
        await self._pool.awake.wait()
        self._total_s, self._under_way_s = self._total_s + seconds, float
        self._pool.used_s[job.campaign_json] += seconds
        self._cpu_s += seconds
        if self._pool.random.random() < self._pool.trouble / (20 if self._holds else 1):
            raise _Died
        if crash:
            self._verdict = Crashed(0, 0, crash)
            raise _Died

    async def _hang(self, job, for_s=math.inf):
        limit_s = (1 + job.overruns) * self._physics.limit_s
        await self._work(job, min(for_s, limit_s), for_s > limit_s and events.OUT_OF_TIME)

    async def _do(self, job):
        self._holds = False
        if job.step == "proof":
            return self._answer(Keyed, job, "")
        physics = self._physics
        kind = physics.kind_of(key := physics.key_of(job.design))
        if kind in FATAL and not isinstance(job.design, CableList):
            physics.crashed[job.campaign_json].add(key)
        self._pool.on_step(job)
        if job.step in self._pool.crashes_in:
            await self._work(job, physics.screen_s / 10, self._pool.crashes_in[job.step])
        if job.piece:
            if kind == "fatal to helpers":
                await self._work(job, physics.screen_s, "ran out of memory")
            return await self._piece(job, job.piece.parts, job.piece.given)
        if job.earlier:
            return await self._reprice(job, job.earlier.result)
        if job.step != "key":
            return await self._score(job, key, kind)
        if kind == "hangs in building":
            await self._hang(job, physics.building_hangs_s)
        await self._work(job, physics.screen_s / 10, kind == "fatal to build" and _KILLED)
        if kind == "unbuildable":
            return self._answer(Refused, job, "max_cost", "it costs too much")
        return self._answer(Keyed, job, key)

    async def _reprice(self, job, result):
        physics = self._physics
        await self._work(job, physics.screen_s)
        if physics.still_fits(result.key) and not (
            physics.loses_rechecks and result.stage in RECHECKS
        ):
            afresh = physics.result(result.key, result.stage, job.design, job.campaign_json)
            afresh = msgspec.structs.replace(afresh, known_as=result.known_as)
            return self._answer(Scored, job, afresh)
        return self._answer(Refused, job, "max_cost", "it costs too much now")

    async def _score(self, job, key, kind):
        physics = self._physics
        result = physics.result(key, job.step, job.design, job.campaign_json)
        await self._work(
            job, physics.seconds_for(key, job.step), kind == "fatal to score" and _KILLED
        )
        if kind == "over a limit":
            return self._answer(Refused, job, "max_cost", "it costs too much")
        if job.rivals is not None and physics.is_dear(job.design):
            scores = result.cost, result.step_time_s, result.resilience
            if physics.is_over_allowance(job.rivals):
                physics.put_off[job.campaign_json][key] = scores
                best_case = BestCase(*scores, 2 * job.rivals.most_s)
                return self._answer(Refused, job, "effort", "it is dear", 0, best_case)
            if not job.rivals or is_beaten(scores, job.rivals.scores):
                physics.unscored[job.campaign_json][key] = scores
                if not job.rivals:
                    return self._answer(Refused, job, "effort", "it is dear")
                return self._answer(Refused, job, "beaten", "it is dear", 0, BestCase(*scores, 1))
        for number, pieces in enumerate(physics.rounds):
            if kind in DIVIDED:
                await self._round(job, number, pieces)
            elif kind == "slow in turns":
                await self._pause(job, "turn")
                await self._work(job, physics.piece_s)
        if job.rivals is not None and physics.is_bounded(key):
            result = physics.result(key, "bound", job.design, job.campaign_json)
        physics.computations[job.campaign_json, result.stage, key] += 1
        return self._answer(Scored, job, result)

    async def _round(self, job, number, pieces):
        parts, given = (
            [b"%d" % place for place in range(pieces)],
            [b"%d" % number + job.step.encode()],
        )
        work, outcomes = events.Round("invented", parts, given, self._physics.piece_s), []
        while len(outcomes) < pieces:
            outcomes += await self._pause(job, "outcomes" if outcomes else work, work)
        require(outcomes == [self._physics.outcome(job, p, given) for p in parts], "same_scores")

    async def _pause(self, job, awaited, work=None):
        self._holds = True
        self._answer(Paused, job, awaited)
        while (order := await self._jobs.get()).step != "resume":
            if order.task == job.task:
                await self._piece(job, order.piece.parts, work.given)
        await self._work(job, self._physics.screen_s / 100)
        return order.outcomes

    async def _piece(self, job, parts, given):
        physics = self._physics
        key = physics.key_of(job.design)
        if physics.kind_of(key) == "hangs in a piece" and parts == b"2":
            await self._hang(job)
        await self._work(job, physics.piece_s)
        physics.pieces[job.campaign_json, key, parts, given[0]] += 1
        self._answer(events.Worked, job, physics.outcome(job, parts, given))
