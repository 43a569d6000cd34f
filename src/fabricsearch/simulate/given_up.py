"""The refusal of a wiring that a rival is sure to beat. It loads no kernel."""

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate.result import BestCase


class GivenUp(Unbuildable):
    """It keeps the wiring's best case, since the rival's cost may be only a floor."""

    def __init__(self, best_case: BestCase) -> None:
        super().__init__("beaten", "even at best, a known wiring beats it")
        self.best_case = best_case

    def __reduce__(self) -> tuple[type["GivenUp"], tuple[object, ...]]:
        return GivenUp, (self.best_case,)
