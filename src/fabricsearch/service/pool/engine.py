"""The real work of an evaluator process."""

import hashlib
import importlib
import itertools
import time
from functools import lru_cache
from weakref import WeakKeyDictionary, WeakSet

from msgspec.structs import replace

from fabricsearch.campaign.layouts import count_choices
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import AnyWorkload, Mix
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.pool.job import Earlier, Job
from fabricsearch.service.pool.kernels import with_kernels
from fabricsearch.service.pool.requote import Requote
from fabricsearch.service.pool.sharing import Shared
from fabricsearch.service.pool.signatures import load_seldom_kernels
from fabricsearch.service.system.lifetime import in_a_fork
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate import proof
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import Divisible, Spread
from fabricsearch.simulate.result import SCREENS, Result, Stage
from fabricsearch.simulate.screened import unpacked_screen

LIMIT_S = 60
"""Of processor time without the end of a part: thirty times the longest that a sound one takes."""
_USUAL_SIZE = 2 * 16_384
"""The limit holds up to this many GPUs, summed over workloads, and grows beyond it."""
_CACHED_SIZE = 50 * _USUAL_SIZE
_CACHED_CAMPAIGNS = 64
_CACHED_QUOTES = 16
_UNUSED_S = 20
"""A campaign is let go after so much of others' work. One has 10 to 70 MB."""

_attempts = itertools.count()


def prove() -> None:
    """Load every kernel, and raise unless known wirings get their known scores."""

    # Forks are only for a first try at a start. They would compile what the cache lacks twice.
    def attempt() -> None:
        if next(_attempts) == 0 and usable_cores() > 2:
            proof.prove(in_a_fork)
        else:
            proof.prove()

    with_kernels(attempt, "fine")
    # Few wirings need these. Loaded now, they are shared by the evaluators.
    with_kernels(load_seldom_kernels, "fine", lambda _: None)
    importlib.import_module("igraph")


class ScoringEngine:
    """Keeps an evaluator for each of the campaigns that it met last.

    The first engine of a pool to meet a campaign sets it up, and the others copy that.
    """

    prove = staticmethod(prove)

    def __init__(self, spread: Spread) -> None:
        self._spread, self._shared = spread, Shared(spread)
        self._evaluators: dict[tuple[bytes, str], Evaluator] = {}
        """By their campaigns' JSON and their offers, the least recently used first."""
        self._used_at_s: WeakKeyDictionary[Evaluator, float] = WeakKeyDictionary()
        self._set_up = WeakSet[Evaluator]()

    def cpu_limit_s(self, job: Job) -> float:
        """The processor time that any one step of a job may take."""
        return LIMIT_S * max(1, _size(self._evaluator(job)) / _USUAL_SIZE)

    def build(self, job: Job) -> Candidate:
        """The job's wiring, with its key and its bill."""
        if job.piece:
            return self._evaluator(job).rebuild(job.design)
        return self._evaluator(job, is_set_up=True).prepare(job.design)

    def score(self, job: Job, candidate: Candidate, stage: Stage) -> Result:
        """The wiring's result."""
        screened = unpacked_screen(job.screened)
        return self._evaluator(job).score(candidate, stage, job.rivals, screened=screened)

    def reprice(self, job: Job, earlier: Earlier) -> Result:
        """An earlier result, priced for the job's campaign.

        A wiring may keep a new cap on its order only with other moves or halls. Those change its
        scores, and it is the very wiring that the cap asks for, so it is screened again.
        """
        requote = _requote(earlier.campaign_json, job.campaign_json, job.design.offer)
        try:
            return requote.reprice(old := earlier.result, job.design)
        except Unbuildable as refusal:
            if not (refusal.limit == "stale" and requote.cap and old.stage in SCREENS):
                raise
        screen = self._evaluator(job, is_set_up=True).score(self.build(job), "screen")
        if screen.key != old.key or screen.outcome == "failed":
            raise Unbuildable("stale", screen.reason or "its design now gives another wiring")
        names = "stage", "simulator", "source", "known_as", "after_bound", "design"
        return replace(screen, **{name: getattr(old, name) for name in names})

    def site(self, job: Job, candidate: Candidate, method: Divisible) -> object:
        """The object on which that method's pieces of the wiring are done."""
        return self._evaluator(job).site(candidate, method.site, method.layout)

    def _evaluator(self, job: Job, is_set_up: bool = False) -> Evaluator:
        kept, name = self._evaluators, (job.campaign_json, job.design.offer)
        evaluator = kept.pop(name, None)
        if evaluator is None or (is_set_up and evaluator not in self._set_up):
            evaluator = self._new_evaluator(*name, is_set_up)
            room = _CACHED_SIZE - _size(evaluator)
            while kept and (
                len(kept) >= _CACHED_CAMPAIGNS or sum(map(_size, kept.values())) > room
            ):
                del kept[next(iter(kept))]
        kept[name], self._used_at_s[evaluator] = evaluator, (now_s := time.thread_time())
        while self._used_at_s[kept[oldest := next(iter(kept))]] < now_s - _UNUSED_S:
            del kept[oldest]
        return evaluator

    def _new_evaluator(self, campaign_json: bytes, offer: str, is_set_up: bool) -> Evaluator:
        name = hashlib.sha256(campaign_json + offer.encode()).hexdigest()
        evaluator: Evaluator | None = self._shared.find(name)
        if evaluator is None:
            campaign = Campaign.model_validate_json(campaign_json).for_offer(offer)
            evaluator = Evaluator(campaign, self._spread)
            if not is_set_up:
                return evaluator
            evaluator.set_up()
            evaluator = self._shared.offer(name, evaluator) or evaluator
        self._set_up.add(evaluator)
        return evaluator


class UnprovedEngine(ScoringEngine):
    """For scores that nobody saves. The proof would compile the kernels of both stages."""

    prove = staticmethod(lambda: None)


@lru_cache(_CACHED_QUOTES)
def _requote(old_json: bytes, new_json: bytes, offer: str) -> Requote:
    old, new = map(Campaign.model_validate_json, (old_json, new_json))
    return Requote(old, new, offer)


def _jobs_in(workload: AnyWorkload) -> int:
    return len(workload.together) if isinstance(workload, Mix) else 1


def _size(evaluator: Evaluator) -> int:
    jobs = evaluator.campaign.workloads
    return evaluator.campaign.cluster.gpus * sum(map(_jobs_in, jobs)) * count_choices(jobs)
