"""The cheapest bill of a small quote, by trying every choice. It shares no code with the product.

GPUs get one NIC, and a tier's new switches one model. Owned switches go to one tier, and perhaps
then to the other. Any set of the other lines may be left out, and a link takes the cheapest of the
rest that make it, with or without each one's discount.

That leaves out most mixes of parts among the links, which are too many to try. So the exported
list's own is one more choice, if its parts can make its links, and is counted and priced like any.
"""

from collections import Counter
from itertools import product
from math import ceil, inf

from validation.quotes.orders import parts_of, present_cost, share_off


def cheapest(values, cables: list[dict], also: dict[str, str], by_tier: bool = False) -> float:
    """It reads the cables' ends, lengths and phases. `also` is one more choice of switch models.

    `by_tier` lets the hosts' links leave out other lines than the rest, which takes seconds.
    """
    parts, hardware = parts_of(values), values["hardware"]
    phases = len(values["cluster"].get("phases", [1]))
    links = Counter(sorted(map(_link, cables), key=lambda link: link[0] != "gpu"))
    first = sum(a == "gpu" for a, *_ in links) * by_tier
    lines = [p for p in parts.values() if p["kind"] in ("cable", "module", "fibre")]
    offs = [[None, *{share_off(p, 0), share_off(p, inf)}] for p in lines]
    weights = [
        {
            p["name"]: p["price"] * (1 + p.get("spares", 0)) * (1 - off)
            + p.get("watts", 0) * hardware["price_per_watt"]
            for p, off in zip(lines, own, strict=True)
            if off is not None
        }
        for own in product(*offs)
    ]
    least, chosen = inf, {}
    for models in _models(hardware, sorted({b for _, b, _, _ in links}), also):
        kinds = [(models[a], models[b], metres) for a, b, metres, _ in links]
        for kind in {*kinds} - chosen.keys():
            recipes = [*_recipes(parts, *kind)]
            chosen[kind] = [_lightest(recipes, each) for each in weights]
        ways = {*zip(*map(chosen.get, kinds), strict=True)}
        for low, high in product({way[:first] for way in ways}, {way[first:] for way in ways}):
            if all(recipes := low + high) and _cages_suffice(parts, models, links.items(), recipes):
                installed = _installed(parts, models, links.items(), recipes, phases)
                least = min(least, present_cost(values, parts, installed))
    for models in (also | {"gpu": nic["name"]} for nic in hardware["nics"]):
        recipes = [_as_listed(parts, models, row) for row in cables]
        each = [(_link(row), 1) for row in cables]
        if all(recipes) and _cages_suffice(parts, models, each, recipes):
            installed = _installed(parts, models, each, recipes, phases)
            least = min(least, present_cost(values, parts, installed))
    return least


def _as_listed(parts, models, row):
    a, b, metres, _ = _link(row)
    names = [name for column in ("cable", "a_module", "b_module") if (name := row.get(column))]
    recipes = _recipes(parts, models[a], models[b], metres)
    return next((each for each in recipes if [name for name, _ in each] == names), None)


def _link(row):
    a = "gpu" if row["a"].startswith("gpu") else row["a"]
    return a, row["b"], float(row["length_m"]), int(row.get("phase", 1)) - 1


def _models(hardware, switches, also):
    yield from (also | {"gpu": nic["name"]} for nic in hardware["nics"])
    names = [each["name"] for each in hardware["switches"]]
    stock = [each["name"] for each in hardware["switches"] for _ in range(each.get("owned", 0))]
    leaves, spines = ([n for n in switches if n.startswith(tier)] for tier in ("leaf", "spine"))
    turns = [[], leaves, spines, leaves + spines, spines + leaves] if stock else [[]]
    for nic, leaf, spine, turn in product(hardware["nics"], names, names, turns):
        new = {name: leaf if name.startswith("leaf") else spine for name in switches}
        yield new | dict(zip(turn, stock, strict=False)) | {"gpu": nic["name"]}


def _recipes(parts, a, b, metres):
    """Each is a cable, or a fibre and two modules, with one link's share of each."""
    for name, part in parts.items():
        if part["kind"] == "cable" and metres <= part["max_m"]:
            yield ((name, 1),)
        elif part["kind"] == "fibre" and metres <= part["metres"]:
            ends = (
                [
                    (m["name"], 1 if parts[device]["kind"] == "nic" else 1 / m["ports"][400])
                    for m in parts.values()
                    if m["kind"] == "module"
                    and device in m["fits"]
                    and m["max_m"] >= part["metres"]
                ]
                for device in (a, b)
            )
            yield from product([(name, 1)], *ends)


def _lightest(recipes, weights):
    left = (each for each in recipes if all(name in weights for name, _ in each))
    return min(left, key=lambda each: sum(weights[n] * share for n, share in each), default=None)


def _cages_suffice(parts, models, links, recipes) -> bool:
    """A cage holds one module, or two cables of one model."""
    shares, cages = Counter(), Counter()
    for ((a, b, _, _), n), ((cable, _), *modules) in zip(links, recipes, strict=True):
        for device, (name, share) in zip((a, b), modules or [(cable, 1 / 2)] * 2, strict=True):
            shares[device, name] += n * share
    for (device, _), share in shares.items():
        cages[device] += ceil(share)
    return all(n <= parts[models[name]]["cages"] for name, n in cages.items() if name != "gpu")


def _installed(parts, models, links, recipes, phases) -> list[Counter]:
    added, before = [], Counter()
    for phase in range(phases):
        now, shares, ports = Counter(), Counter(), Counter()
        for ((a, b, _, laid), n), (cable, *modules) in zip(links, recipes, strict=True):
            if laid <= phase:
                now[cable[0]] += n
                ports.update({a: n, b: n})
                for device, (name, share) in zip((a, b), modules, strict=False):
                    shares[device, name] += n * share
        for (_, name), share in shares.items():
            now[name] += ceil(share)
        now[models["gpu"]] = gpus = ports.pop("gpu")
        now.update(models[switch] for switch in ports)
        for name, extra in ((n, part) for n, part in parts.items() if part["kind"] == "extra"):
            own = [n for switch, n in ports.items() if models[switch] in extra.get("fits", ())]
            now[name] = {"gpu": gpus, "switch": len(own), "port": sum(own)}[extra["per"]]
        added.append(now - before)
        before = now
    return added
