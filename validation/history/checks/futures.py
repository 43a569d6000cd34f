"""Capped picks, regrets, the safest wiring and diffs, worked out again, and lies about each."""

import math

from validation.history.checks.lies import pick as last
from validation.history.load.futures import GPUS, SAVING, TIMES, WASTE

LOST = 2e-4
"""Failures lose no more than this share of a step, in so small a fabric."""
NOISE = 0.03
"""A fine score may be so far from the final one."""


def _training(r, price):
    return (GPUS * price + r["cost"]) * r["step_time_s"]


def _paid(r):
    return r["order_cost"] or r["cost"]


def _passes(r, question):
    is_cheap = r["cost"] <= question.get("max_cost", math.inf)
    return is_cheap and _paid(r) <= question.get("max_order", math.inf)


def _under_the_cap(r, question):
    """Give a wiring as few hot switches as bring its order under the cap."""
    over = max(0, _paid(r) - question.get("max_order", math.inf))
    swaps = min(math.ceil(over / SAVING), r["switches"])
    return r | {"cost": r["cost"] + swaps * WASTE, "order_cost": _paid(r) - swaps * SAVING}


def _better(best, price, known, question, times=1):
    """List the known wirings that pass, and are sure to train for less than the best."""
    least, precise = _training(best, price) if best else math.inf, {}
    for r in sorted(known, key=lambda r: r["stage"] == "final"):
        precise[r["key"]] = _under_the_cap(r | {"cost": r["cost"] * times}, question)
    return [
        key
        for key, r in precise.items()
        if _passes(r, question)
        and _training(r, price) * (1 + (LOST if r["stage"] == "final" else NOISE)) < least
    ]


def _is_regret(regret, r, best, price):
    return math.isclose(1 + regret, _training(r, price) / _training(best, price), rel_tol=LOST)


def capped_picks(history):
    for line in (each for each in history.ops["capped_pick"] if each["got"]["settled"]):
        question, known, pick = line["question"], line["known"], line["got"]["pick"]
        better = _better(pick, line["got"]["gpu_price"], known, question)
        history.expect("capped_picks", not better, "other parts give a better pick", line)
        if not pick:
            continue
        usual = [_under_the_cap(r, question) for r in known if r["key"] == pick["key"]]
        history.expect(
            "capped_picks",
            _passes(pick, question)
            and all(math.isclose(r["cost"], pick["cost"]) for r in usual)
            and math.isclose(float(line["bill"]["order_cost"]), _paid(pick)),
            "the pick is not billed with the cheapest parts that keep the cap",
            line,
        )


def what_ifs(history):
    for line in history.ops["what_if"]:
        got, question = line["got"], line["question"]
        history.expect("regrets", got["settled"] or got["problem"], "a what-if just ended", line)
        if not got["settled"]:
            continue
        today, cases = got["today"], [got["today"], *got["futures"]]
        prices = [question.get("gpu_price", today["gpu_price"])]
        prices += [
            f.get("cluster", {}).get("gpu_price", prices[0]) for f in line["futures"].values()
        ]
        is_as_asked = [case["gpu_price"] for case in cases] == prices
        history.expect("regrets", is_as_asked, "a future is missing or has another price", line)
        for case in cases:
            best, pick, price = case["best"], case["pick"], case["gpu_price"]
            times = TIMES if case["name"] == "dear" else 1
            better = _better(best, price, line["known"], question, times)
            history.expect("regrets", not better, "a known wiring beats a future's best", line)
            if case["regret"] is None:
                holds = case["problem"] and not (pick and _passes(pick, question))
            else:
                holds = pick["key"] == got["pick"]["key"] and _passes(pick, question)
                holds = holds and _is_regret(case["regret"], pick, best, price)
            history.expect("regrets", holds, "a regret is not that of its scores", line)
        _safest(history, line, cases)


def _safest(history, line, cases):
    got = line["got"]
    own, of_the_pick = ([case[name] for case in cases] for name in ("safest_regret", "regret"))
    if not (safest := got["safest"]):
        holds = None in of_the_pick and got["worst_regret"] is None
        history.expect("safest", holds, "none is safest, though the pick will always do", line)
        return
    history.expect(
        "safest",
        None not in own
        and _passes(safest, line["question"])
        and _is_regret(own[0], safest, cases[0]["best"], cases[0]["gpu_price"])
        and got["worst_regret"] == max(own)
        and (None in of_the_pick or max(own) <= max(of_the_pick)),
        "the safest wiring will not do somewhere, or has another worst regret",
        line,
    )


def diffs(history):
    """The two campaigns have the same parts, so each can buy the other's pick as that one does."""
    for line in history.ops["diff"]:
        got, question = line["got"], line["question"]
        sides, fields = (got["first"], got["second"]), {each["field"] for each in got["inputs"]}
        is_of_both = [side["id"] for side in sides] == line["ids"]
        holds = is_of_both and fields == {"name", "cluster.gpu_price"}
        history.expect("diffs", holds, "it compares other inputs", line, fields=sorted(fields))
        for side, guest, known in zip(sides, sides[::-1], line["known"], strict=True):
            if not (side["settled"] and guest["settled"]):
                continue
            pick, other, price = side["pick"], side["other_pick"], side["gpu_price"]
            history.expect(
                "diffs",
                not _better(pick, price, known, question)
                and not side["problem"]
                and all(other[name] == guest["pick"][name] for name in ("key", "cost"))
                and _is_regret(side["regret"], other, pick, price),
                "a pick or a regret is wrong",
                line,
            )


def families(history):
    for line in history.ops["family"]:
        futures = [name for name in line["whole"] if "-" in name]
        holds = futures and not any("-" in name for name in line["got"])
        holds = holds and all(name.partition("-")[0] in line["whole"] for name in futures)
        history.expect("families", holds, "futures are not listed only as their campaigns'", line)


CHECKS = capped_picks, what_ifs, diffs, families


def _settled(lines, op, test=lambda line: True):
    return last(lines, op, lambda x: x["got"].get("settled", True) and test(x))


def _priced(lines):
    return _settled(lines, "what_if", lambda x: "gpu_price" in x["question"])


def _hopeless(lines):
    return _settled(lines, "what_if", lambda x: "max_cost" in x["question"])


def _dropped_wiring(lines):
    line = _settled(lines, "capped_pick")
    line["got"]["pick"]["step_time_s"] *= 1.1


def _usual_parts(lines):
    line = _settled(lines, "capped_pick")
    line["bill"]["order_cost"] = str(float(line["bill"]["order_cost"]) + SAVING)


def _ignored_result(lines):
    """A wiring that the campaign had found is a tenth cheaper than the best of a future."""
    line = _priced(lines)
    best = line["got"]["futures"][0]["best"]
    line["known"].append(best | {"key": "new", "cost": 0.9 * best["cost"] / TIMES})


def _understated_regret(lines):
    _priced(lines)["got"]["futures"][0]["regret"] -= 0.01


def _safest_that_will_not_do(lines):
    got = _hopeless(lines)["got"]
    got.update(safest=got["pick"], worst_regret=0.0)


LIES = [
    ("capped_picks", "the best wiring is dropped", _dropped_wiring),
    ("capped_picks", "a bill has the usual parts", _usual_parts),
    ("capped_picks", "no pick", lambda r: _settled(r, "capped_pick")["got"].update(pick=None)),
    ("regrets", "a later result is ignored", _ignored_result),
    ("regrets", "a regret is understated", _understated_regret),
    ("regrets", "a price is ignored", lambda r: _priced(r)["got"]["futures"].pop()),
    ("safest", "it will not do in a future", _safest_that_will_not_do),
    ("safest", "there is none", lambda r: _priced(r)["got"].update(safest=None)),
    ("safest", "a low worst regret", lambda r: _priced(r)["got"].update(worst_regret=-0.01)),
    (
        "diffs",
        "a copy's limit is a difference",
        lambda r: last(r, "diff")["got"]["inputs"].append({"field": "limits.max_order"}),
    ),
    (
        "diffs",
        "a pick that keeps the cap fails it",
        lambda r: last(r, "diff")["got"]["first"].update(problem="it fails the filters"),
    ),
    ("diffs", "another regret", lambda r: last(r, "diff")["got"]["second"].update(regret=-0.5)),
    ("families", "a future is listed", lambda r: (x := last(r, "family")).update(got=x["whole"])),
]
