"""The rows that give a class of switches their models, and each connector a cage."""

from collections import defaultdict
from itertools import compress, product
from typing import NamedTuple

from fabricsearch.fabric.pricing.catalogue import Catalogue, Part
from fabricsearch.fabric.pricing.demand import Far, SwitchClass
from fabricsearch.fabric.pricing.ledger import Ledger
from fabricsearch.fabric.pricing.programme import Programme, Terms, times
from fabricsearch.fabric.pricing.vertex import Exact
from fabricsearch.fabric.pricing.ways import Line, Need, Plug, Ways
from fabricsearch.fabric.shape import ceil_div

ByPhase = dict[int, Terms]


class Seats(NamedTuple):
    """One phase's connectors whose `needs` the same plugs serve, and how many each takes."""

    phase: int
    needs: list[Need]
    taken: dict[tuple[Part, Plug], Terms]


class Fitted(NamedTuple):
    """How many of a class's switches are of each model, and what fills their cages."""

    models: dict[Part, Terms]
    cages: dict[tuple[Part, Plug], ByPhase]
    """The cages that come into use."""
    seats: list[Seats]


class Fitter:
    """States switches in one programme."""

    def __init__(self, programme: Programme, ledger: Ledger, catalogue: Catalogue) -> None:
        self._programme, self._ledger, self._catalogue = programme, ledger, catalogue
        self._ways = catalogue.derived(Ways)

    def units(self, members: ByPhase, size: int) -> ByPhase:
        """The new units that each phase takes, if each holds up to `size` of the members so far.

        A unit comes with its first member.
        """
        if size == 1:
            return members
        programme, room, found = self._programme, Terms(), ByPhase()
        for phase in sorted(members):
            found[phase] = [(new := programme.variable(), 1)]
            programme.require(room := [*room, (new, size), *times(members[phase], -1)])
            programme.require([*members[phase], (new, -1)])
        return found

    def fit(self, switches: SwitchClass, needs: dict[Need, ByPhase], copies: int = 1) -> Fitted:
        """Seat the connectors that the class `needs`. What it takes is bought `copies` times."""
        programme, ledger, cages = self._programme, self._ledger, dict[tuple[Part, Plug], ByPhase]()
        shares = programme.shared_out([(programme.one, switches.number)], len(switches.models))
        models = dict(zip(switches.models, shares, strict=True))
        for some, most in switches.caps:
            programme.require([term for model in some for term in models[model]], 0, most)
        seats, seated = (
            self._seats(switches, needs),
            defaultdict[tuple[Part, Plug], ByPhase](by_phase),
        )
        for phase, _, taken in seats:
            for each, terms in taken.items():
                seated[each][phase] += terms
        for (model, plug), connectors in seated.items():
            cages[model, plug] = self.units(connectors, plug.connectors)
            for phase, terms in cages[model, plug].items() if plug.module else ():
                assert plug.module
                ledger.install(plug.module, phase, times(terms, copies), plug.is_built_in)
        for model, number in models.items():
            own = [
                (plug, term)
                for (owner, plug), phases in cages.items()
                if owner is model
                for terms in phases.values()
                for term in terms
            ]
            self._limit_cages(switches, model, number, own)
            self._install(switches, model, times(number, copies))
        if switches.to_hosts:
            self._keep_own_links(switches, models, seats)
        for far in switches.far:
            self._open_far_cages(far, models, cages)
        return Fitted(models, cages, seats)

    def _keep_own_links(
        self, switches: SwitchClass, models: dict[Part, Terms], seats: list[Seats]
    ) -> None:
        """Each model has its share of the links to GPUs, and its share of the others."""
        held, to_hosts = defaultdict[tuple[Part, int, bool], Terms](list), dict(switches.to_hosts)
        for _, (need, *_), taken in seats:
            for (model, _), terms in taken.items():
                held[model, need.medium.gbps, need.is_to_host] += times(terms, need.width)
        for (model, number), (gbps, links) in product(models.items(), switches.ports):
            if 0 < (down := to_hosts.get(gbps, 0)) < links:
                for is_to_host, own in (True, down), (False, links - down):
                    self._programme.require([*held[model, gbps, is_to_host], *times(number, -own)])

    def _open_far_cages(
        self, far: Far, models: dict[Part, Terms], cages: dict[tuple[Part, Plug], ByPhase]
    ) -> None:
        """In each switch, the last of the long links take a whole cage that reaches that far."""
        lanes = {model: self._catalogue.cages[model.name].lanes[far.gbps] for model in models}
        room = [t for model, own in models.items() for t in times(own, -(-far.rest % lanes[model]))]
        for (model, plug), phases in cages.items():
            if plug.medium.gbps == far.gbps and plug.reach > far.reach:
                room += [t for terms in phases.values() for t in times(terms, lanes[model])]
        self._programme.require(room, far.links)

    def _seats(self, switches: SwitchClass, needs: dict[Need, ByPhase]) -> list[Seats]:
        plugs, alike = defaultdict(list), defaultdict(list)
        for model in switches.models:
            for gbps, _ in switches.ports:
                for plug in self._ways.in_switch(model.name, gbps):
                    plugs[plug.medium].append((model, plug))
        for need, phases in needs.items():
            serves = tuple(plug.serves(need) for _, plug in plugs[need.medium])
            for phase in phases:
                role = (need.is_to_host, need.width) if switches.to_hosts else ()
                alike[phase, need.medium, serves, role].append(need)
        found = []
        for (phase, medium, serves, _), own in alike.items():
            able = [*compress(plugs[medium], serves)]
            total = [term for need in own for term in needs[need][phase]]
            shares = self._programme.shared_out(total, len(able))
            found.append(Seats(phase, own, dict(zip(able, shares, strict=True))))
        return found

    def _limit_cages(
        self,
        switches: SwitchClass,
        model: Part,
        number: Terms,
        cages: list[tuple[Plug, tuple[int, Exact]]],
    ) -> None:
        """The first row is the limit. The rest keep a pooled model from lending its cages."""
        require, (most, lanes) = self._programme.require, self._catalogue.cages[model.name]
        require([*times(number, most), *((v, -factor) for _, (v, factor) in cages)])
        for gbps, links in switches.ports:
            own = [each for each in cages if each[0].medium.gbps == gbps]
            held = [(v, factor * plug.connectors * plug.width) for plug, (v, factor) in own]
            require([*held, *times(number, -links)])
            if links % lanes[gbps]:
                require([*(t for _, t in own), *times(number, -ceil_div(links, lanes[gbps]))])
        # A cable's cage costs nothing, so this row would say nothing but take away room.
        far = [each for each in cages if each[0].reach >= switches.longest]
        if switches.longest and not any(plug.medium.is_cable for plug, _ in far):
            require([*(term for _, term in far), *times(number, -1)])

    def _install(self, switches: SwitchClass, model: Part, number: Terms) -> None:
        self._ledger.install(Line("switch", model), switches.phase, number)
        for part, extra in self._catalogue.extras:
            if extra.per in ("switch", "port") and (model.name in extra.fits or not extra.fits):
                each = (
                    enumerate(switches.new_ports) if extra.per == "port" else [(switches.phase, 1)]
                )
                for phase, quantity in each:
                    self._ledger.install(Line("extra", part), phase, times(number, quantity))


def by_phase() -> ByPhase:
    return defaultdict(list)
