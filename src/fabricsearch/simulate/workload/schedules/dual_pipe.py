"""DualPipe, the pipeline schedule of DeepSeek-V3, which feeds micro-batches in at both ends."""

from collections import Counter, deque
from collections.abc import Iterator

from fabricsearch.campaign.workload import Parallel
from fabricsearch.simulate.workload.schedules.base import Part, Turn
from fabricsearch.simulate.workload.schedules.listed import Listed

_NEAR, _FAR = 0, 1
"""A stage's two chunks: of the micro-batches that enter at its own end, and at the other."""
_Planned = tuple[Part, int, bool]
"""A part, its chunk, and whether it runs as one with the next. Weights' chunks are worked out."""


class DualPipe(Listed):
    """Chunk pp + s is on stage s, and is a copy of chunk pp - 1 - s. Its passes go the other way.

    Each copy of the model takes half of the micro-batches, which it numbers from 0.
    """

    def __init__(self, parallel: Parallel, micro_batches: int) -> None:
        super().__init__(parallel, micro_batches)
        self.chunks_per_stage = 2

    @property
    def bubble(self) -> float:
        """It is (pp / 2 - 1) (F&B + B - 3 W), where F&B computes for as long as F and B."""
        return (self.stages / 2 - 1) * 2 / 3

    def _turns_on(self, stage: int) -> Iterator[Turn]:
        """A step that is too short for the schedule leaves out the later micro-batches."""
        place, each_way = min(stage, self.stages - 1 - stage), self.micro_batches // 2
        chunks = [stage, self.stages + stage][:: 1 if place == stage else -1]
        done, owed, turns = Counter[tuple[bool, int]](), deque[Turn](), list[Turn]()
        for part, side, is_fused in self._plan(place, max(each_way, self.stages)):
            if part == Part.WEIGHTS:
                turns.append(owed.popleft())
                continue
            turns.append(turn := Turn(part, done[part > 0, side], chunks[side], is_fused))
            done[part > 0, side] += 1
            if part == Part.INPUTS:
                owed.append(turn._replace(part=Part.WEIGHTS))
        for turn, following in zip(turns, [*turns[1:], turns[-1]], strict=True):
            if turn.micro_batch < each_way:
                yield turn._replace(is_fused=turn.is_fused and following.micro_batch < each_way)

    def _plan(self, place: int, each_way: int) -> list[_Planned]:
        """For the stage so many places from its end: it fills, runs in pairs, and drains."""
        inward, outward = self.stages // 2 - 1 - place, place + 1
        (near, far), (back_near, back_far), (inputs_near, inputs_far), (weights, _) = (
            [(part, side, False) for side in (_NEAR, _FAR)]
            for part in (Part.FORWARD, Part.BACKWARD, Part.INPUTS, Part.WEIGHTS)
        )
        one, other = (
            [(Part.FORWARD, _NEAR, True), back_far],
            [(Part.FORWARD, _FAR, True), back_near],
        )
        filling = (
            [near] * (2 * inward) + [near, far] * outward + [inputs_far, weights, far] * inward
        )
        steady = (one + other) * (each_way - self.stages + outward)
        if not inward:  # The middle stages run their first pair apart, which shortens the bubble.
            steady[0] = near
        whole, split = [back_far, back_near] * outward, [inputs_far, inputs_near] * outward
        draining = [back_far, *other] * inward + whole[:outward] + split[outward:]
        return filling + steady + draining + [weights, inputs_near] * inward + [weights] * outward
