"""An order, once shown, never changes: in the log, in the list of orders, or as a bill."""

from validation.history.record import ok


def _totals(r):
    return r | {"order": r["order"] and r["order"] | {"layout": None}}


def orders(history, c):
    for line in filter(ok, c.lines["order"]):
        [r] = line["results"]
        history.expect(
            "orders",
            (r["stage"], r["key"]) == ("order", line["key"]) and r == c.results["order", r["key"]],
            "a wiring has another order",
            line,
        )
    for line in filter(ok, c.lines["orders"]):
        listed = {r["key"]: r for r in line["got"]}
        missing = [
            r["key"] for r in c.upto(c.known.before(line["t0"]), "order") if r["key"] not in listed
        ]
        history.expect("orders", not missing, "a known order is not listed", line, keys=missing[:3])
        for key, r in listed.items():
            saved = c.results.get(("order", key))
            holds = _totals(saved) == _totals(r) if saved else r["position"] > c.complete_to
            history.expect("orders", holds, "a listed order is not the saved one", line, key=key)
    first = {}
    for line in filter(ok, c.lines["bill"]):
        holds = first.setdefault(line["key"], line["got"]["lines"]) == line["got"]["lines"]
        history.expect("orders", holds, "a wiring's bill changed", line, key=line["key"])
