"""The zero-bubble pipeline schedule that needs no more memory than 1F1B: ZB-H1, or ZB1P."""

from collections.abc import Iterator

from fabricsearch.simulate.workload.schedules.base import Part, Turn
from fabricsearch.simulate.workload.schedules.listed import Listed


class ZeroBubble(Listed):
    """It is 1F1B, but stage s leaves each weights' gradient for s micro-batches later.

    So the inputs' gradients travel back sooner, and the weights' fill the pipeline as it drains.
    """

    @property
    def bubble(self) -> float:
        """It is (pp - 1) (F + B - 2 W), where W is half of B."""
        return (self.stages - 1) / 3

    def _turns_on(self, stage: int) -> Iterator[Turn]:
        ahead, count = self.stages - 1 - stage, self.micro_batches
        for number in range(-ahead, count + stage):
            due = (Part.FORWARD, ahead), (Part.INPUTS, 0), (Part.WEIGHTS, -stage)
            yield from (Turn(p, number + by, stage) for p, by in due if 0 <= number + by < count)
