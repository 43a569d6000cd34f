"""The benchmark's campaigns."""

from pathlib import Path
from typing import NamedTuple

from fabricsearch.campaign.load import load_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.space.space import FULL_SCOPE, Scope

_ROOT = Path(__file__).parents[2]
_OWN = "benchmarks/search/campaigns"
NARROW = ("dragonfly", "bcube", "zcube-3")
"""Each suits a textbook family whose genes must agree. Does an unseeded search match it?"""
LARGE = (
    *("two-nics", "three-ports", "four-ports", "racks-72"),
    *("radix-64", "mixed-speeds", "relays", "no-single-fault"),
    *("two-dual-nics", "racks-72-experts", "radix-96", "quad-tenants"),
)
"""Unlike campaigns of 16,384 GPUs, on which the search may be tuned."""
LARGE_HELD_OUT = ("unlike-nics", "triple-pipeline", "racks-72-quad", "radix-128-pairs")
SMALL = ("384-pipelines", "512-experts", "1152-racks", "2048-two-cards", "4k-small-switches")
"""Smaller campaigns, on which the search may be tuned."""
UNSEEN = (
    *("320-dual-ports", "768-three-jobs", "1536-two-cards"),
    *("12k-two-jobs", "16k-experts-quad", "16k-four-gpu-hosts"),
)
"""For final figures only."""
FRESH = ("4k-experts", "6k-deep-pipeline", "3k-two-tenants")
"""The same, for `validation.fronts`."""
LATER = ("wide-experts", "quoted-parts", "sprayed-tenants", "wide-stages")
"""They have 16,384 GPUs, and were written after the tuning."""
GROUPS = ("wide-groups", "hashed-planes", "odd-groups", "many-cards")
"""Their expert groups span several leaves. Nothing was tuned on the last two."""
TEAMS = tuple(sorted(path.stem for path in _ROOT.glob("benchmarks/teams/*.yaml")))
"""The main job's ten."""


class Case(NamedTuple):
    """A campaign, and the part of the genome space that is searched."""

    file: str
    scope: Scope = FULL_SCOPE
    held_out: bool = False
    """Never used to tune the search."""
    textbook: bool = False
    """Whether it starts from the textbook designs, as a user's campaign does."""

    def load(self, **changes: object) -> Campaign:
        """The campaign."""
        campaign = load_campaign(_ROOT / self.file)
        search = campaign.search.model_copy(update={"start_from_known": self.textbook})
        return campaign.model_copy(update={"search": search, **changes})


SUITE = {
    "enumerated": Case(f"{_OWN}/enumerated.yaml", Scope(1, tiers=2, dimensions=0, bundles=0)),
    "256": Case("examples/256.yaml"),
    "1k": Case("examples/1k.yaml"),
    "16k": Case("examples/16k.yaml"),
    "288-forwarding": Case(f"{_OWN}/288-forwarding.yaml"),
    "256-hashed": Case(f"{_OWN}/256-hashed.yaml", held_out=True),
    "1016-tenants": Case(f"{_OWN}/1016-tenants.yaml", held_out=True),
    **{name: Case(f"{_OWN}/{name}.yaml", held_out=True) for name in NARROW},
    **{
        name: Case(f"{_OWN}/16k/{name}.yaml", held_out=name in LARGE_HELD_OUT, textbook=True)
        for name in LARGE + LARGE_HELD_OUT
    },
    **{name: Case(f"{_OWN}/{name}.yaml", textbook=True) for name in SMALL},
    **{
        name: Case(f"{_OWN}/groups/{name}.yaml", held_out=name in GROUPS[2:], textbook=True)
        for name in GROUPS
    },
    **{name: Case(f"benchmarks/teams/{name}.yaml", textbook=True) for name in TEAMS},
    **{name: Case(f"{_OWN}/unseen/{name}.yaml", held_out=True, textbook=True) for name in UNSEEN},
    **{name: Case(f"{_OWN}/fresh/{name}.yaml", held_out=True, textbook=True) for name in FRESH},
    **{name: Case(f"benchmarks/later/{name}.yaml", held_out=True, textbook=True) for name in LATER},
}
