"""Check and price orders from a campaign file's values and its exports, with no product code."""

from collections import Counter, defaultdict
from fractions import Fraction
from math import ceil

KINDS = {"switch": "switches", "nic": "nics"} | {
    kind: f"{kind}s" for kind in ("cable", "module", "fibre", "extra")
}


def parts_of(values) -> dict[str, dict]:
    """Each line by its name, with its kind."""
    hardware = values["hardware"]
    return {p["name"]: p | {"kind": k} for k, listed in KINDS.items() for p in hardware[listed]}


def share_off(part, volume) -> float:
    return max((d["off"] for d in part.get("discounts", ()) if volume >= d["from"]), default=0)


def present_cost(values, parts, installed: list[Counter]) -> float:
    """Of the orders that install so many of each part in each phase. Stock may be held back."""
    turns = len(installed) * any(part.get("owned") for part in parts.values())
    return min(_present_cost(values, parts, installed, first) for first in range(turns + 1))


def _present_cost(values, parts, installed: list[Counter], stock_from: int) -> float:
    hardware, cost = values["hardware"], 0.0
    stock = Counter({name: part.get("owned", 0) for name, part in parts.items()})
    for index, phase in enumerate(values["cluster"].get("phases", [{}])):
        total = watts = 0
        for name, number in installed[index].items():
            part, owned = parts[name], min(stock[name], number) * (index >= stock_from)
            stock[name] -= owned
            bought = number - owned + ceil(round((number - owned) * part.get("spares", 0), 9))
            total += bought * part["price"] * (1 - share_off(part, bought))
            watts += number * part.get("watts", 0)
        paid = total * (1 - share_off(hardware, total)) + watts * hardware["price_per_watt"]
        cost += paid / 1.1 ** (phase.get("months", 0) / 12)
    return cost


def running_costs(values, bom: list[dict]) -> dict[str, float]:
    """What the installed parts of a bill cost in power and in replacements, at the usual rates."""
    parts, own, watts, replaced = parts_of(values), values["ownership"], 0, 0
    for line in (each for each in bom if each["kind"] in KINDS and each.get("status") != "spare"):
        part, number = parts[line["name"]], int(line["quantity"])
        link = 0.0068 + 0.008 * (part["kind"] == "cable" and part["max_m"] > 7)
        usual = {"switch": 0.0061, "module": 0.004, "cable": link, "fibre": link}
        rate = part.get("failures_per_year")
        replaced += number * part["price"] * (usual.get(part["kind"], 0) if rate is None else rate)
        watts += number * part.get("watts", 0)
    per_watt = own["years"] * 8.76 * own["price_per_kwh"] * own["pue"]
    per_watt += values["hardware"]["price_per_watt"]
    return {"power": watts * per_watt, "replacement": replaced * own["years"]}


def check_orders(values, phases: list[tuple[list[dict], list[dict], dict[str, str]]]) -> None:
    """Each phase has its bill, the cables that then stand, and the model of each switch."""
    parts, bought = parts_of(values), Counter()
    for bom, cables, models in phases:
        _check_terms(values, parts, bom)
        for line in (each for each in bom if each["kind"] in KINDS):
            bought[line["name"]] += int(line["quantity"]) * (line.get("status") != "spare")
        needed, is_exact = _needed(parts, cables, models, bought)
        for name in parts:
            assert bought[name] >= needed[name], f"{bought[name]} x {name} for {needed[name]}"
            assert not is_exact(name) or bought[name] == needed[name], f"too many {name}"
    paid = (
        Fraction(line["total"]) for bom, *_ in phases for line in bom if line["kind"] != "deferral"
    )
    watts = sum(number * parts[name].get("watts", 0) for name, number in bought.items())
    for limit, total in ("max_cost", sum(paid)), ("max_watts", watts):
        assert total <= values.get("limits", {}).get(limit, total), f"over {limit}"


def _check_terms(values, parts, bom) -> None:
    lines = Counter()
    quantities, totals = Counter(), Counter()
    for line in (each for each in bom if each["kind"] in KINDS and each.get("status") != "owned"):
        name, number = line["name"], int(line["quantity"])
        price = parts[name]["price"] + parts[name].get("price_per_m", 0) * float(
            line["length_m"] or 0
        )
        assert float(line["total"]) == number * price, f"the price of {name}"
        lines[name, line["length_m"], line.get("status", "new")] += number
        quantities[name] += number
        totals[name] += number * price
    for name, length, _ in [*lines]:
        spares = ceil(lines[name, length, "new"] * Fraction(str(parts[name].get("spares", 0))))
        assert lines[name, length, "spare"] == spares, f"the spares of {name}"
    total = sum(
        own * (1 - share_off(parts[name], quantities[name])) for name, own in totals.items()
    )
    paid = sum(float(line["total"]) for line in bom if line["kind"] in (*KINDS, "discount"))
    assert abs(paid - total * (1 - share_off(values["hardware"], total))) < 0.2, "the discounts"


def _needed(parts, cables, models, bought):
    """The least of each part that these cables take, and whether more would be left over."""
    needed, assemblies, ports = Counter(models.values()), set(), Counter()
    cages, in_hosts = defaultdict(list), Counter()
    nics = [part for name, part in parts.items() if part["kind"] == "nic" and bought[name]]
    for row in cables:
        cable, gbps = parts[row["cable"]], int(row["gbps"])
        assert float(row["length_m"]) <= cable.get("metres", cable.get("max_m")), "a short cable"
        assert cable.get("gbps", gbps) == gbps
        assemblies.add((row["cable"], row.get("assembly") or id(row)))
        for end in "ab":
            module, device = parts.get(row.get(f"{end}_module")), row[end]
            takers = [parts[models[device]]] if device in models else nics
            assert bool(module) == (cable["kind"] == "fibre")
            if module:
                assert module["medium"] == cable["medium"] and module["max_m"] >= cable["metres"]
                assert any(each["name"] in module["fits"] for each in takers), "a module's fit"
            if device in models:
                cage = row[f"{end}_label"].split(":swp")[1].partition("s")[0]
                assert int(cage) <= takers[0]["cages"], "too few cages"
                cages[device, cage].append(((module or cable)["name"], gbps))
                ports[models[device]] += 1
            elif module:
                in_hosts[device, module["name"], gbps] += 1
    for held in cages.values():
        [(name, gbps)] = set(held)
        if parts[name]["kind"] == "module":
            assert len(held) <= parts[name]["ports"][gbps]
            needed[name] += 1
    for (_, name, gbps), number in in_hosts.items():
        needed[name] += ceil(number / parts[name]["ports"][gbps])
    needed.update(name for name, _ in assemblies)
    gpus = Counter(row["a"] for row in cables if row["a"] not in models)
    assert sum(bought[nic["name"]] * nic["ports"] for nic in nics) >= gpus.total()
    for name, extra in ((n, part) for n, part in parts.items() if part["kind"] == "extra"):
        own = {"port": ports, "switch": Counter(models.values())}.get(extra["per"])
        needed[name] = len(gpus) if own is None else sum(own[model] for model in extra["fits"])
    # The exports do not say which of a host's ports share a cage.
    unsure = {name for (gpu, name, _) in in_hosts if gpus[gpu] > 1} | {n["name"] for n in nics}
    return needed, lambda name: name not in unsure
