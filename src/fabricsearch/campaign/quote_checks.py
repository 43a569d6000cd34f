"""Find parts in a catalogue that don't agree with one another."""

import math
from collections.abc import Iterator, Sequence

from fabricsearch.campaign.checks import check_host_link, check_names
from fabricsearch.campaign.errors import FieldPath, Problem
from fabricsearch.campaign.hardware import MAX_PRICE_PER_WATT, PART_LISTS, Cluster, Hardware
from fabricsearch.campaign.model import Offer
from fabricsearch.campaign.ownership import Ownership
from fabricsearch.campaign.parts import ANY_NIC, Module, Nic, Switch


def check_offers(offers: Sequence[Offer], shared: Hardware, cluster: Cluster) -> Iterator[Problem]:
    """Each has a name of its own, and is a whole catalogue with the shared parts."""
    yield from check_names(("offers",), (offer.name for offer in offers))
    for index, offer in enumerate(offers):
        whole = offer.hardware.with_shared(shared)
        yield from (in_offer(problem, index, offer) for problem in check_hardware(whole, cluster))
        yield from check_host_link(cluster, whole)
        if offer.hardware.price_per_watt:
            path = "offers", index, "hardware", "price_per_watt"
            yield Problem(path, "is the same for every offer; move it to the top-level hardware")


def in_offer(problem: Problem, index: int, offer: Offer) -> Problem:
    """A problem of one offer's campaign, at its place in the file."""
    match problem.path:
        case ("hardware", str(kind), int(at), *rest) if at >= len(getattr(offer.hardware, kind)):
            path: FieldPath = ("hardware", kind, at - len(getattr(offer.hardware, kind)), *rest)
        case ("hardware", *_):
            return Problem(("offers", index, *problem.path), problem.text)
        case _:
            path = problem.path
    return Problem(path, f"for offer {offer.name}, {problem.text}")


def check_hardware(hardware: Hardware, cluster: Cluster | None) -> Iterator[Problem]:
    """Each part has a name of its own, and the other parts that it needs."""
    problems = [*_price_of_power(hardware.price_per_watt), *_protocols(hardware)]
    for kind in PART_LISTS:
        problems += check_names((kind,), (part.name for part in getattr(hardware, kind)))
    for kind in "switches", "nics", "modules" if hardware.modules else "cables":
        if not getattr(hardware, kind):
            is_stated = kind in hardware.model_fields_set
            text = "is empty; fill it in" if is_stated else "is missing; add it"
            problems.append(Problem((kind,), text))
    for index, module in enumerate(hardware.modules):
        found = _module(module, hardware, cluster)
        problems += (Problem(("modules", index, *path), text) for path, text in found)
    fibres = {fibre.name for fibre in hardware.fibres}
    for index, cable in enumerate(hardware.cables):
        if cable.ends and cable.name in fibres:
            problems.append(Problem(("cables", index, "name"), "is a fibre's too; rename one"))
    problems += *_devices(hardware), *_extras(hardware)
    return (Problem(("hardware", *path), text) for path, text in problems)


def _protocols(hardware: Hardware) -> Iterator[Problem]:
    """Every switch names its protocol or none does, and no other part names one that they lack."""
    names = sorted({switch.protocol for switch in hardware.switches if switch.protocol})
    for index, switch in enumerate(hardware.switches):
        if names and not switch.protocol:
            text = "is needed, since other switches name theirs; add it"
            yield Problem(("switches", index, "protocol"), text)
    advice = f"theirs are {', '.join(map(repr, names))}" if names else "add it to the switches"
    for kind in "nics", "cables", "modules":
        for index, part in enumerate(getattr(hardware, kind)):
            if part.protocol not in (None, *names):
                text = f"no switch has the protocol {part.protocol!r}; {advice}"
                yield Problem((kind, index, "protocol"), text)


def check_ownership(ownership: Ownership | None) -> Iterator[Problem]:
    """Its price of a watt must be one that could be stated."""
    price, path = ownership.price_per_watt if ownership else 0, ("ownership", "price_per_kwh")
    yield from (Problem(path, f"a watt's price {text}") for _, text in _price_of_power(price))
    if price > MAX_PRICE_PER_WATT:
        text = f"makes a watt cost {price:,.0f}, over the limit of {MAX_PRICE_PER_WATT:,}"
        yield Problem(path, f"{text}; state every price in a larger unit")


def _price_of_power(price: float) -> Iterator[Problem]:
    """A bill counts whole billionths for each milliwatt."""
    if not math.isclose(kept := round(price, 6), price, rel_tol=1e-3):
        text = f"would be counted as {kept:.6f}; state every price in a smaller unit, or round it"
        yield Problem(("price_per_watt",), text)


def _module(module: Module, hardware: Hardware, cluster: Cluster | None) -> Iterator[Problem]:
    devices: list[Switch | Nic] = [*hardware.switches, *hardware.nics]
    for name in sorted({*module.fits} - {ANY_NIC, *(device.name for device in devices)}):
        text = f"no switch or NIC is named {name!r}; give a name, or {ANY_NIC} for every NIC"
        yield Problem(("fits",), text)
    for device in devices:
        if device.name in module.fits and not _speeds(device) & {*module.ports}:
            yield Problem(("ports",), f"has no speed that {device.name!r} has")
    if all(f.medium != module.medium or f.metres > module.max_m for f in hardware.fibres):
        text = f"no fibre of {module.medium!r} within its {module.max_m:g} m is in fibres; add one"
        yield Problem(("medium",), text)
    if (connectors := module.connectors) and any(
        ports > connectors and ports % connectors for ports in module.ports.values()
    ):
        yield Problem(("connectors",), f"{connectors} must divide its ports at each speed")
    if module.built_in and (module.price or module.watts or module.spares):
        text = "its price and watts belong to what it is built into; set price: 0, and no others"
        yield Problem(("built_in",), text)
    if max(module.ports.values()) < module.gpus_per_cage:
        yield Problem(("ports",), f"are fewer than its gpus_per_cage ({module.gpus_per_cage})")
    if cluster and cluster.gpus_per_host % module.gpus_per_cage:
        text = f"{module.gpus_per_cage} must divide gpus_per_host ({cluster.gpus_per_host})"
        yield Problem(("gpus_per_cage",), text)


def _devices(hardware: Hardware) -> Iterator[Problem]:
    """With plain cables alone, a device that nothing can join is simply never bought."""
    cabled = {cable.gbps for cable in hardware.cables}
    for kind in ("switches", "nics") if hardware.modules else ():
        for index, device in enumerate(getattr(hardware, kind)):
            speeds = _speeds(device)
            own = [m for m in hardware.modules if m.goes_in(device) and speeds & {*m.ports}]
            if not own and not speeds & cabled:
                listed = " or ".join(f"{gbps}G" for gbps in sorted(speeds))
                text = f"no {listed} module fits {device.name!r}; add one, or a cable"
                yield Problem((kind, index), text)
            if kind == "nics" and len({module.gpus_per_cage for module in own}) > 1:
                text = f"the modules that fit {device.name!r} differ in gpus_per_cage"
                yield Problem((kind, index), text)


def _extras(hardware: Hardware) -> Iterator[Problem]:
    for index, extra in enumerate(hardware.extras):
        if extra.fits and extra.per not in ("switch", "port"):
            yield Problem(("extras", index, "fits"), "needs per: switch or port; leave it out")
        for name in sorted({*extra.fits} - {switch.name for switch in hardware.switches}):
            yield Problem(("extras", index, "fits"), f"no switch is named {name!r}")


def _speeds(device: Switch | Nic) -> set[int]:
    return {*device.ports} if isinstance(device, Switch) else {device.gbps}
