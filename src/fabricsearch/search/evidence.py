"""The record of how far a front can be trusted. Clients import it, so it loads no numpy."""

from typing import Literal

from msgspec import Struct


class Family(Struct, frozen=True):
    """How often a structural family was screened, and how many of it are on the screen's front."""

    name: str
    tried: int
    on_front: int


class Trust(Struct, frozen=True, kw_only=True):
    """How the screen's front moved over the last quarter of the evaluations so far."""

    evaluations: int
    front_size: int
    new_members: int
    """Members that were found in the last quarter."""
    matched_share: float
    """The share of today's front that the front of the first three quarters already matched."""
    closely_matched_share: float
    """The same within 0.1% of step time, rather than 0.5%."""
    verdict: Literal["settled", "moving", "too_short"]
    families: list[Family]
    """Those with the most members on the front first."""
    too_slow: int = 0
    """Wirings left unscored as their failures would take too long, since the breeder started."""

    def advice(self) -> str:
        """The verdict as a sentence."""
        moved = f"The last quarter of the search improved {1 - self.matched_share:.1%} of the front"
        verdict = {
            "settled": f"{moved}: it has settled.",
            "moving": f"{moved}: it is still moving, so extend the search.",
            "too_short": f"{moved}, but {self.evaluations:,} evaluations are too few to tell.",
        }[self.verdict]
        skipped = f" Wirings that were too slow to score: at least {self.too_slow:,}."
        return verdict + skipped * bool(self.too_slow)
