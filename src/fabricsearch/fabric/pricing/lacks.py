"""Name the part for want of which a wiring cannot be built."""

from itertools import product
from typing import NamedTuple

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.demand import Demand, SwitchClass
from fabricsearch.fabric.pricing.hosts import host_cages
from fabricsearch.fabric.pricing.ways import Plug, Plugs, Ways
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.kernels.portable import Int32s


class End(NamedTuple):
    """A device's cage that must carry so many links."""

    model: str
    links: int = 1
    is_host: bool = False


def lack(
    catalogue: Catalogue, gbps: int, low: End, high: End, steps: int, parallel: int = 1
) -> str:
    """The part that is missing for a link, or nothing if it can be made."""
    ways = catalogue.derived(Ways)
    plugs = [_plugs(ways, gbps, end) for end in (low, high)]
    for own, end in zip(plugs, (low, high), strict=True):
        if not own:
            return f"no module that fits {end.model!r} carries {end.links} x {gbps}G in a cage"
    pair, both = f"{low.model!r} and {high.model!r}", list[tuple[Plug, Plug]]()
    for a, b in (each for each in product(*plugs) if each[0].medium == each[1].medium):
        held = min(a.width, low.links) * low.is_host
        for way in ways.between((a,), (b,), steps, parallel, held, True):
            ends = zip((a, b), way.widths, (low, high), strict=True)
            if all(plug.connectors * width >= end.links for plug, width, end in ends):
                return ""
        both.append((a, b))
    if not both:
        return f"no {gbps}G modules of one medium fit both {pair}"
    reach, medium, (few, many) = max(
        (min(a.reach, b.reach), a.medium, sorted((_width(a, low), _width(b, high))))
        for a, b in both
    )
    link = f"a {gbps}G link between {pair} is {steps / STEPS_PER_M:g} m long"
    if medium.is_splitter_cable and reach >= steps:
        return f"{link}, and {medium.name!r} cannot join two cages that each hold several links"
    if reach < steps:
        return f"{link}, and no cable or pair of modules that fits them reaches that far"
    what = "fibre" if many == 1 else "splitter" if few == 1 else "shuffle"
    shape = f" with ends: [{few}, {many}]" * (many > 1)
    return (
        f"{link}, and hardware.fibres has no {medium.name} {what}{shape} between that and the "
        f"modules' {reach / STEPS_PER_M:g} m"
    )


def _plugs(ways: Ways, gbps: int, end: End) -> Plugs:
    if end.is_host:
        return ways.in_host(end.model, gbps, end.links)
    every = ways.in_switch(end.model, gbps)
    return tuple(plug for plug in every if plug.connectors * plug.width >= end.links)


def _width(plug: Plug, end: End) -> int:
    return 1 if plug.connectors >= end.links else plug.width


def refusal(demand: Demand, catalogue: Catalogue, steps: Int32s) -> Unbuildable:
    """Why the cheapest devices cannot be joined, for a programme that has no answer.

    `steps` has the lengths of the wiring's trunks.
    """
    links: list[tuple[int, int, End | SwitchClass, SwitchClass, int]] = [
        (
            cell.steps,
            cell.gbps,
            demand.switches[cell.low],
            demand.switches[cell.high],
            cell.parallel,
        )
        for cell in demand.cells
    ]
    for hosts in demand.hosts:
        gpus = tuple((ports, catalogue.nics_for(ports)) for ports, _ in hosts.gpus)
        for nic, gbps, own in host_cages(catalogue, gpus):
            ports = [hosts.gpus[gpu][1][port] for gpu, port in own]
            end, parallel = End(nic, len(own), True), len(own) // len({p.peer for p in ports})
            links += [(p.steps, gbps, end, demand.switches[p.high], parallel) for p in ports]
    links.sort(key=lambda link: -link[0])
    text = "a switch has too few cages for the modules that fit it"
    for is_dense in False, True:
        for band, gbps, *both, parallel in links:
            ends = (e if isinstance(e, End) else _end(catalogue, e, gbps, is_dense) for e in both)
            longest = int(steps[steps <= band].max())
            if found := lack(catalogue, gbps, next(ends), next(ends), longest, parallel):
                if is_dense:
                    return Unbuildable(
                        "switch_ports", f"{text}; with more links to a cage, {found}"
                    )
                return Unbuildable("cable_reach", found)
    if catalogue.derived(Ways).has_shuffles:
        text += ", and too few of its links meet to fill shuffles"
    return Unbuildable("switch_ports", text)


def _end(catalogue: Catalogue, switches: SwitchClass, gbps: int, is_dense: bool) -> End:
    """If it `is_dense`, each cage has its even share of the links."""
    name = switches.models[0].name
    cages, lanes = catalogue.cages[name]
    least = {speed: ceil_div(links, lanes[speed]) for speed, links in switches.ports}
    share = ceil_div(dict(switches.ports)[gbps], cages * least[gbps] // sum(least.values()))
    return End(name, share if is_dense else 1)
