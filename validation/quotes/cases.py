"""Random campaigns, as a file's values, each with a wiring that it can build."""

from collections.abc import Iterator
from contextlib import suppress
from copy import deepcopy
from functools import lru_cache
from random import Random

from pydantic import ValidationError

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.quote_checks import check_hardware
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.textbook import textbook_builds

LISTS = "switches", "nics", "cables", "modules", "fibres"


def parsed(values):
    """Reading the same values as YAML would take most of the time."""
    try:
        campaign = Campaign.model_validate(values)
    except ValidationError as error:
        raise InputError(str(error)) from None
    for each in campaign.by_offer().values():
        for problem in check_hardware(each.hardware, each.cluster):
            raise InputError(problem.text)
    return campaign


def case(seed: int, small: bool = False, rich: bool = False):
    """The values and a genome. The quote builds it, or does so without one of its lines.

    A `rich` one may also have the rarer kinds of part, and limits that bind.
    """
    values, genome = deepcopy(_case(seed, small, rich))
    if rich and (rng := Random(seed)).random() < 0.25:
        with suppress(InputError):
            built = assemble(genome, parsed(values))
            paid, watts = (built.rollout or built.bill).cost, built.bill.watts
            limits = {"max_watts": int(watts * 0.99)}, {"max_cost": int(paid * 1.05)}
            values["limits"] |= rng.choice([*limits, limits[0] | limits[1]])
    return values, genome


@lru_cache(maxsize=8)
def _case(seed: int, small: bool, rich: bool):
    rng = Random(seed)
    while True:
        values = _small(rng) if small else _mixed(rng)
        if rich:
            _enrich(rng, values)
        with suppress(InputError):
            genomes = [Genome((Attached(400, 8, 1, rng.choice([1, 4])), Upper(0, 400, 6, 2)))]
            genomes = genomes if small else [b.genome for b in textbook_builds(parsed(values))]
            for genome in rng.sample(genomes, min(3, len(genomes))):
                for each in (values, *(less for _, less in without_each_line(values))):
                    with suppress(InputError):
                        parsed(values), assemble(genome, parsed(each))
                        return values, genome


def with_few_cages(values, seed: int):
    """A small quote whose switches have fewer cages than a leaf's 14 links."""
    values, rng = deepcopy(values), Random(seed)
    for switch in values["hardware"]["switches"]:
        cages = rng.randint(7, 13)
        switch |= {"cages": cages, "ports": {400: 2 * cages}}
    return values


def without_each_line(values) -> Iterator[tuple[str, dict]]:
    """The same campaign less one part, or less one model's stock."""
    for kind in LISTS:
        for index, part in enumerate(values["hardware"][kind]):
            hardware = (less := deepcopy(values))["hardware"]
            del hardware[kind][index]
            for listed in "modules", "extras":
                hardware[listed] = [e for e in hardware[listed] if e.get("fits") != [part["name"]]]
                for each in (each for each in hardware[listed] if "fits" in each):
                    each["fits"] = [name for name in each["fits"] if name != part["name"]]
            yield part["name"], less
            if part.get("owned"):
                del (less := deepcopy(values))["hardware"][kind][index]["owned"]
                yield f"the stock of {part['name']}", less


def _part(rng, name, price, quantity, **more):
    """A line at about this price, whose discount an order of about this quantity may reach."""
    part = {"name": name, "price": round(price * rng.uniform(0.6, 1.6)), **more}
    if rng.random() < 0.2:
        part["spares"] = rng.choice([0.02, 0.1])
    if rng.random() < 0.2:
        least = round(quantity * rng.choice([0, 0.3, 0.6, 1, 2]))
        part["discounts"] = [{"from": least, "off": rng.choice([0.1, 0.35])}]
    return part


def _some(rng, parts, share):
    return [part for part in parts if rng.random() < share]


def _mixed(rng):
    gpus = rng.choice([64, 96, 128, 256])
    switches = [
        _part(rng, f"sw{n}", 900 * size, gpus / 8, watts=20 * size)
        | {"ports": {400: size, 200: 2 * size}, "cages": size // rng.choice([1, 2])}
        for n, size in enumerate(rng.choices([16, 32], k=rng.randint(1, 3)))
    ]
    nics = [
        _part(rng, f"nic{n}", 1500, gpus, ports=ports, gbps=gbps, watts=20)
        | {"cages": rng.randint(1, ports)}
        for n, (ports, gbps) in enumerate(rng.choices([(1, 400), (2, 200), (2, 400)], k=3))
    ]
    cables = [
        _part(rng, f"{name}{gbps}", price * gbps / 400, gpus, gbps=gbps, max_m=reach, **more)
        for gbps in (200, 400)
        for name, price, reach, more in (
            ("dac", 150, 3, {}),
            ("aec", 500, 6, {"watts": 8}),
            ("aoc", 1400, rng.choice([30, 300]), {"watts": 16, "price_per_m": rng.choice([0, 4])}),
        )
    ]
    modules, fibres, names = [], [], [each["name"] for each in switches + nics]
    shapes = [({400: 1, 200: 2}, 1), ({400: 1, 200: 2}, 2), ({400: 2, 200: 4}, 2), ({200: 1}, 1)]
    for medium, reaches in _some(rng, [("mmf", (8, 50)), ("smf", (50, 500))], 0.65):
        for n, (ports, connectors) in enumerate(rng.choices(shapes, [3, 2, 3, 1], k=3)):
            unfit = [nic["name"] for nic in nics if nic["gbps"] not in ports]
            reach, fits = rng.choice(reaches), [name for name in names if name not in unfit]
            price = (300 + 100 * reaches.index(reach)) * ports.get(400, 0.6)
            modules.append(
                _part(rng, f"{medium}{n}", price, 2 * gpus, medium=medium, max_m=reach, watts=9)
                | {"ports": ports, "connectors": connectors, "fits": _some(rng, fits, 0.8)}
            )
        for few, many in [(1, 1), *_some(rng, [(1, 2), (2, 2)], 0.7)]:
            fibres += [
                _part(rng, f"{medium}-{few}x{many}-{metres}m", (50 + metres) * many, gpus)
                | {"medium": medium, "metres": metres, "ends": [few, many]}
                for metres in _some(rng, (5, reaches[0], min(300, reaches[1])), 0.8)
            ]
    cables = _some(rng, cables, 0.4 if modules else 0.85)
    hardware = dict(zip(LISTS, (switches, nics, cables, modules, fibres), strict=True))
    values = _campaign(rng, gpus, hardware)
    if not modules and rng.random() < 0.6:
        hardware |= {"extras": [], "discounts": []}
        for part in switches + nics + cables:
            part |= {"spares": 0, "discounts": []} | ({"owned": 0} if part in switches else {})
    if "site" in values and rng.random() < 0.5:
        values["site"] |= {"network_rack": {"kw": 4}, "server_rack": {"kw": rng.choice([1, 2])}}
    for switch in switches if rng.random() < 0.2 else ():
        switch["height_u"] = rng.choice([1, 2, 4])
    return values


def _enrich(rng, values):
    """Add wide connectors, built-in optics, shared cages, several NICs a GPU, or protocols."""
    hardware, gpus = values["hardware"], values["cluster"]["gpus"]
    switches, nics, modules, fibres = (
        hardware[k] for k in ("switches", "nics", "modules", "fibres")
    )
    values["limits"] = {"max_nics_per_gpu": rng.choice([1, 1, 2])}
    optic = {"medium": "smf", "max_m": 500, "watts": 12}
    wide, built_in, shared = (rng.random() < share for share in (0.3, 0.2, 0.15))
    if wide:
        fits = _some(rng, [each["name"] for each in switches + nics], 0.8)
        shape = {"ports": {400: 2, 200: 4}, "connectors": 1, "fits": fits}
        modules.append(_part(rng, "wide", 500, 2 * gpus, **optic, **shape))
    if built_in:
        shape = {"ports": {400: 1, 200: 2}, "connectors": rng.choice([1, 2]), "fits": ["cpo"]}
        switches.append(_part(rng, "cpo", 40_000, gpus / 8, watts=700, ports={400: 32, 200: 64}))
        modules.append({"name": "engine", "price": 0, "built_in": True, **optic, **shape})
    if shared:
        nics.append(_part(rng, "paired", 1300, gpus, ports=1, gbps=400, watts=20))
        shape = {"ports": {400: 2}, "connectors": rng.choice([1, 2]), "fits": ["paired"]}
        modules.append(_part(rng, "pair", 600, gpus / 2, gpus_per_cage=2, **optic, **shape))
    shapes = [(1, 1), *_some(rng, [(1, 2), (2, 2), (1, 4), (2, 4), (4, 4)], 0.5)]
    for few, many in shapes * (wide or built_in or shared):
        fibres += [
            _part(rng, f"rich-{few}x{many}-{metres}m", (50 + metres) * many, gpus)
            | {"medium": "smf", "metres": metres, "ends": [few, many]}
            for metres in _some(rng, (20, 200), 0.8)
        ]
    if len(switches) > 1 and rng.random() < 0.15:
        for at, switch in enumerate(switches):
            switch["protocol"] = ("ethernet", "infiniband")[at % 2]


def _small(rng):
    """Few enough lines to try every choice, and cages enough for any."""
    switches = [_part(rng, f"sw{n}", 12000, 4, ports={400: 64}, cages=32) for n in range(2)]
    nics = [_part(rng, f"nic{n}", 1500, 32, ports=1, gbps=400) for n in range(2)]
    names = [each["name"] for each in switches + nics]
    cables = [
        _part(rng, name, price, 32, gbps=400, max_m=reach, watts=price // 100)
        for name, price, reach in _some(rng, [("dac", 300, 3), ("aoc", 1200, 300)], 0.7)
    ]
    modules = [
        _part(rng, f"smf{n}", 400 * ports, 64 / ports, ports={400: ports}, watts=rng.randint(5, 15))
        | {"medium": "smf", "max_m": rng.choice([8, 500]), "fits": _some(rng, names, 0.7)}
        for n, ports in enumerate([1, 1, 2])
    ]
    fibres = [_part(rng, f"smf-{m}m", 60 + m / 3, 32, medium="smf", metres=m) for m in (5, 300)]
    hardware = dict(zip(LISTS, (switches, nics, cables, modules, fibres), strict=True))
    return _campaign(rng, 32, hardware) | {"growth": {"max_moved_cables": 0}}


def _campaign(rng, gpus, hardware):
    if rng.random() < 0.25:
        rng.choice(hardware["switches"])["owned"] = rng.randint(1, gpus // 6)
    hardware["extras"] = [
        _part(rng, f"per-{per}", price, gpus, per=per)
        | ({"fits": [rng.choice(hardware["switches"])["name"]]} if per != "gpu" else {})
        for per, price in _some(rng, [("port", 100), ("switch", 2000), ("gpu", 50)], 0.2)
    ]
    hardware["discounts"] = _some(rng, [{"from": gpus * rng.randint(2000, 8000), "off": 0.1}], 0.25)
    hardware["price_per_watt"] = rng.choice([0, 0, 5])
    in_rack = 1 if gpus == 32 else 2
    cluster = {"gpus": gpus, "host_gbps": 800, "servers_per_rack": in_rack, "racks_per_row": 3}
    cluster["switch_space_u"] = rng.choice([0, 8])
    model = {"layers": 4, "hidden": 1024, "seq_len": 1024}
    job = {"name": "job", "model": model, "parallel": {}, "global_batch": gpus}
    values = {"name": "quote", "cluster": cluster, "hardware": hardware, "workloads": [job]}
    if rng.random() < 0.35:
        first = rng.choice([16, gpus // 2])
        cluster["phases"] = [{"gpus": first}, {"gpus": gpus, "months": 24}]
        values["growth"] = {"price_per_move": rng.choice([0, 50])}
    if rng.random() < 0.3:
        halls = [{"name": name, "racks": gpus // 16 // in_rack} for name in "AB"]
        routes = [{"between": ["A", "B"], "metres": rng.choice([25, 150])}]
        values["site"] = {"halls": halls, "routes": routes, "leaves_stay_in_hall": False}
    return values
