"""The order of a wiring: which part every device, cage and link gets, and what is paid."""

from typing import NamedTuple

from fabricsearch.fabric.floor import Places
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.pricing.terms import Item


class Links(NamedTuple):
    """A column has every single link, in the order of the graph's rows."""

    part: Integers
    """Its cable or fibre, as an index into the order's `names`."""
    steps: Integers
    """The length of its run in half metres. A cable that is moved has that of its longest."""
    phase: Integers
    """In which it is laid, from 0."""
    assembly: Integers
    """Links have the same number if they lie in one fibre, splitter or shuffle. Cables have -1."""


class Ends(NamedTuple):
    """A column has two rows: every link's end at its node `a`, and its end at `b`."""

    module: Integers
    """An index into the order's `names`, or -1 for a cable or for built-in optics."""
    cage: Integers
    """In a switch, from 0. A GPU's ends have 0, since its ports fill its NICs' cages in turn."""
    lane: Integers
    """Its place in the cage, from 0, or -1 if the cage is not split."""
    connector: Integers
    """Which of the module's connectors carries it, from 0. A cable's ends have 0."""
    leg: Integers
    """An assembly with `ends: [n, m]` has legs 0 to n - 1 on one side, and n to n + m - 1 on the
    other. A cable's ends have -1."""


class Order(NamedTuple):
    """With the wiring's graph and its campaign, this is all that buyers and installers need."""

    protocol: str | None
    places: Places
    """The rack of each switch."""
    switches: list[str]
    """The model of each."""
    nics: list[tuple[str, ...]]
    """The cards of each GPU, in the order in which its ports fill them."""
    names: list[str]
    links: Links
    ends: Ends
    bought: Integers
    """The phase, from 0, in which each switch is installed."""
    home: Integers
    """By phase and switch, the switch that its links are plugged into: itself, or a twin."""
    items: list[list[Item]]
    """What each phase pays for, with spares, discounts, moves and its deferral."""
    cost: int
    """The present cost of those and of their power, in money units."""
    floor: int
    """No order of this placing that keeps the limits costs less."""
    is_optimal: bool
    """Whether it is proved to be the cheapest of those."""
    is_hopeless: bool = False
    """Whether it is proved that there are none. Such an order is never stored."""
