"""The real work of an evaluator process."""

import importlib

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.genome import Genome
from fabricsearch.service.pool.job import Job, Step
from fabricsearch.service.pool.kernels import with_kernels
from fabricsearch.simulate import proof
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.parts import Spread
from fabricsearch.simulate.result import Result, Scores, Stage

_CPU_LIMITS_S: dict[Step, float] = {"key": 120, "best_case": 120, "screen": 120, "fine": 900}
_USUAL_SIZE = 2 * 16_384
"""The limits above hold up to this many GPUs, summed over workloads, and grow beyond it."""
_GENOME_KEY_LIMIT_S = 60
"""For 16,384 GPUs. It is short, since a genome that hangs BLISS holds its campaign open."""
_CACHED_SIZE = 50 * _USUAL_SIZE
_CACHED_CAMPAIGNS = 64
_MANY_SWITCHES = 5_500
"""The rare wiring with more, and with few GPUs to each, needs the room of the other campaigns."""


def prove() -> None:
    """Load every kernel, and raise unless known wirings get their known scores."""
    with_kernels(proof.prove)
    importlib.import_module("igraph")  # Few wirings need it. Loaded now, evaluators share it.


class ScoringEngine:
    """Keeps an evaluator for each of the campaigns that it met last."""

    prove = staticmethod(prove)

    def __init__(self, spread: Spread) -> None:
        self._spread = spread
        self._evaluators: dict[bytes, Evaluator] = {}
        """By their campaigns' JSON, the least recently used first."""

    def cpu_limit_s(self, job: Job) -> float:
        """Hundreds of times what a part usually takes, so that only a true hang reaches it."""
        evaluator = self._evaluator(job)
        if job.step == "key" and isinstance(job.design, Genome):
            return _GENOME_KEY_LIMIT_S * max(1, evaluator.campaign.cluster.gpus / 16_384)
        return _CPU_LIMITS_S[job.step] * max(1, _size(evaluator) / _USUAL_SIZE)

    def build(self, job: Job) -> Candidate:
        """The job's wiring, with its key and its bill."""
        evaluator = self._evaluator(job)
        candidate = evaluator.prepare(job.design)
        graph = candidate.wiring.graph
        if graph.switches > max(_MANY_SWITCHES, graph.gpus // 3):
            self._evaluators = {job.campaign_json: evaluator}
        return candidate

    def best_case(self, job: Job, candidate: Candidate) -> Scores:
        """Scores that the wiring's screen cannot better."""
        return self._evaluator(job).best_case(candidate)

    def score(self, job: Job, candidate: Candidate, stage: Stage) -> Result:
        """The wiring's result."""
        return self._evaluator(job).score(candidate, stage, job.rivals)

    def _evaluator(self, job: Job) -> Evaluator:
        kept = self._evaluators
        evaluator = kept.pop(job.campaign_json, None)
        if evaluator is None:
            evaluator = Evaluator(Campaign.model_validate_json(job.campaign_json), self._spread)
            room = _CACHED_SIZE - _size(evaluator)
            while kept and (
                len(kept) >= _CACHED_CAMPAIGNS or sum(map(_size, kept.values())) > room
            ):
                del kept[next(iter(kept))]
        kept[job.campaign_json] = evaluator
        return evaluator


def _size(evaluator: Evaluator) -> int:
    return evaluator.campaign.cluster.gpus * len(evaluator.campaign.workloads)
