"""Fit a workload's rates, and one overlap, to those of its measured steps that determine them."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from fabricsearch.calibration.attention import apart
from fabricsearch.calibration.curves import MODEL_ERROR, levels_off, root
from fabricsearch.calibration.rates import FASTEST, SLOWEST, Anchors, Overlap, Rates, Simulated
from fabricsearch.calibration.training import TrainingRun
from fabricsearch.campaign.workload import Workload

_SAME_OVERLAP = 0.1
"""An unstated dp_overlap may move a fitted overlap by so much, and a rate by the model's error."""
_NEARLY_ALL = 0.999
"""Full overlap also saves the latency of an exposed part, however small that was."""
_EXPOSED = "dp_overlap", 0.0
_STATE_DP_OVERLAP = (
    "the {} that it fits depends on the workload's dp_overlap, so state that: `dp_overlap: 0`, or "
    "`dp_overlap: 0.9` if the gradients' exchange overlaps computation (in Megatron-Core that "
    "takes --overlap-grad-reduce and --overlap-param-gather)"
)
_ALIKE = f"it moves no run by {MODEL_ERROR:.0%} more than another, which is the model's error"
_TOO_FAST = "none makes its traffic that fast: check the runs' batch and design"
_HIDDEN = "its network limits the run that would show it, so that more overlap changes nothing"


class Found(NamedTuple):
    """What the steps say."""

    fields: dict[str, float]
    no_overlap: str = ""
    """Why several runs fit none."""
    refusal: tuple[TrainingRun, str] | None = None


class Steps:
    """The runs are taken by how much they send for their computation, whatever their order."""

    def __init__(
        self, planned: Workload, runs: Sequence[TrainingRun], link_efficiency: float
    ) -> None:
        simulated, self._planned = Simulated(link_efficiency), planned
        self._step_s, self._miss, self._rates = simulated.step_s, simulated.miss, simulated.rates

        def traffic(run: TrainingRun) -> tuple[float, str]:
            share = self._step_s(run, Rates(FASTEST)) / self._step_s(run, Rates(SLOWEST))
            return share, run.given.model_dump_json()

        self._runs = sorted(runs, key=traffic)

    def fit(self) -> Found:
        """The rate is from the first run that twice that rate would clearly shorten.

        Attention's is from the one of those whose length differs most from that run's.
        """
        for run in self._runs:
            if self._miss(run, Rates(FASTEST)) > -MODEL_ERROR:
                continue
            if self._miss(run, Rates(SLOWEST)) < 0:
                return self._out_of_range(run, SLOWEST)
            spans = {other: apart(run.job, other.job) for other in self._runs}
            seconds = [other for other in spans if spans[other] > 1 + MODEL_ERROR]
            for second in *sorted(seconds, key=lambda other: -spans[other]), None:
                if found := self._anchored(Anchors(run, second)):
                    return found
        for run in self._runs:
            if self._miss(run, Rates(FASTEST)) > MODEL_ERROR:
                return self._out_of_range(run, FASTEST)
        least_s = self._step_s(self._runs[0], Rates(FASTEST))
        text = (
            "its network limits this run, so its step_s does not tell gpu_tflops: its traffic "
            f"alone takes {least_s:.4g} s. Add a run that sends less for its computation, as with "
            "a smaller ep or a larger batch, or leave this one out"
        )
        if self._planned.attention_tflops:
            text = (
                "its step_s does not tell gpu_tflops: its traffic and its attention alone take "
                f"{least_s:.4g} s. Add a run with a shorter seq_len, or leave attention_tflops out"
            )
        return Found({}, refusal=(self._runs[0], text))

    def _anchored(self, anchors: Anchors) -> Found | None:
        """None if the network limits an anchor."""
        found, last = self._overlap(anchors), anchors.runs[-1]
        overlap = found.fields.items()
        rates = self._rates(anchors, *overlap)
        if anchors.second and abs(self._miss(last, rates, *overlap)) > MODEL_ERROR:
            text = (
                "no attention_tflops gives both this step_s and that at a seq_len of "
                f"{anchors.first.job.model.seq_len}; check their units, batches and designs"
            )
            return Found({}, refusal=(last, text))
        doubled = rates._replace(tflops=2 * rates.tflops)
        if any(self._miss(run, doubled, *overlap) >= -MODEL_ERROR for run in anchors.runs):
            return None
        if text := self._left_open(anchors, rates, found):
            return Found({}, refusal=(last, text))
        return found._replace(fields=rates.fields(self._planned) | found.fields)

    def _left_open(self, anchors: Anchors, rates: Rates, found: Found) -> str:
        """What must be stated before these rates hold for the planned job, or nothing."""
        if not anchors.reach(self._planned, rates):
            return (
                f"its rate does not hold at the workload's seq_len, {self._planned.model.seq_len}, "
                "as attention has a rate of its own. Add a run nearer that length, which the "
                "network does not limit, or state the workload's attention_tflops"
            )
        if self._guesses_dp_overlap and "dp_overlap" not in found.fields and not found.refusal:
            exposed = self._rates(anchors, *found.fields.items(), _EXPOSED).fields(self._planned)
            for name, rate in rates.fields(self._planned).items():
                if abs(exposed[name] / rate - 1) > MODEL_ERROR:
                    return _STATE_DP_OVERLAP.format(name)
        return ""

    @property
    def _guesses_dp_overlap(self) -> bool:
        return "dp_overlap" not in self._planned.model_fields_set

    def _overlap(self, anchors: Anchors) -> Found:
        """From the run that it moves most, while the rates keep the anchors as measured."""

        def miss(run: TrainingRun, name: str, share: float, *more: Overlap) -> float:
            return self._miss(run, self._rates(anchors, (name, share), *more), (name, share), *more)

        def rests_on_a_guess(run: TrainingRun, name: str, share: float) -> bool:
            if name == "dp_overlap" or not self._guesses_dp_overlap:
                return False
            exposed = root(lambda other: miss(run, name, other, _EXPOSED), 0.0, 1.0)
            return abs(exposed - share) > _SAME_OVERLAP and all(
                abs(miss(each, name, exposed, _EXPOSED))
                <= abs(miss(each, name, share)) + MODEL_ERROR
                for each in others
            )

        others = [run for run in self._runs if run not in anchors]
        of_experts = [
            run
            for run in others
            if any(each.experts_cross_the_fabric for each in (run, *anchors.runs))
        ]
        for name, runs in ("ep_overlap", of_experts), ("dp_overlap", others):
            ends = {run: [1 + miss(run, name, share) for share in (0.0, 1.0)] for run in runs}
            effect = {run: max(both) / min(both) - 1 for run, both in ends.items()}
            unfitted = []
            for run in sorted(runs, key=lambda run: -effect[run]):
                curve = partial(miss, run, name)
                if effect[run] <= MODEL_ERROR:
                    break
                full_explains = abs(curve(1.0)) <= MODEL_ERROR
                if full_explains and levels_off(curve, 0.0, _NEARLY_ALL):
                    stated = getattr(run.job, name)
                    text = f"state a higher {name} than {stated:g}. It is not fitted, as {_HIDDEN}"
                    is_refuted = abs(curve(stated)) > MODEL_ERROR
                    unfitted.append(Found({}, _HIDDEN, (run, text) if is_refuted else None))
                elif (share := round(root(curve, 0.0, 1.0), 3)) < 1 or full_explains:
                    if not rests_on_a_guess(run, name, share):
                        return Found({name: share})
                    unfitted.append(Found({name: share}, "", (run, _STATE_DP_OVERLAP.format(name))))
                else:
                    unfitted.append(Found({}, _TOO_FAST))
            if unfitted:
                return unfitted[0]
        return Found({}, _ALIKE * bool(others))

    def _out_of_range(self, run: TrainingRun, nearest: float) -> Found:
        text = (
            f"no rate from {SLOWEST} to {FASTEST:,} TFLOP/s gives this step_s: the nearest is "
            f"{self._step_s(run, Rates(nearest)):.4g} s; check its unit, its batch and its design"
        ) + ", and attention_tflops" * bool(self._planned.attention_tflops)
        return Found({}, refusal=(run, text))
