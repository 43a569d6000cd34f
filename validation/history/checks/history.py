"""A record sorted by campaign, and the tally of the promises that were checked against it."""

import json
import math
from collections import Counter, defaultdict

from validation.history.checks.campaign import Campaign, is_priced, priced
from validation.history.record import may_act, ok

STATUS_OPS = ("status", "submit", "cancel", "extend", "archive", "close")
RESULT_OPS = ("stream", "marked", "front", "lookup", "evaluate", "order")


def same(a, b):
    """A later release may add a field, which an earlier one's results have as null."""
    return a == b or all(a.get(name) == b.get(name) for name in {*a, *b})


def same_but_source(a, b):
    return same({**a, "source": 0}, {**b, "source": 0})


def has_its_scores(saved, shown):
    """No order changes these fields of a result."""
    fields = "stage", "position", "simulator", "step_time_s", "resilience", "workloads"
    return all(saved[name] == shown[name] for name in fields)


def shows(history, c, line, saved, shown):
    """A challenger that a user has since proposed is listed as their own."""
    if is_priced(shown):
        if not (order := c.results.get(("order", saved["key"]))):
            return has_its_scores(saved, shown) and not is_seen_to_its_end(c)
        saved = priced(saved, order)
    if same_but_source(saved, shown):
        return True
    is_own = same(saved | {"challenger": False}, shown)
    return is_own and _may_be_proposed(history, c, saved["key"], line["t1"])


def is_seen_to_its_end(c):
    """Whether the record is known to have its whole log."""
    is_whole = c.known.before(math.inf) <= c.complete_to
    return is_whole and not c.sent("delete", math.inf)


def _may_be_proposed(history, c, key, time):
    """A name or a cable list makes a proposal, and a new quote inherits those of the earlier one.

    A refused request makes none. One whose wiring no answer has shown may stand for a single
    wiring, which the campaign's later lists of proposals must then have.
    """
    later = (line["got"] for line in filter(ok, c.lines["proposals"]) if line["t0"] > time)
    is_listed = all(key in (proposal["key"] for proposal in listed) for listed in later)
    proposed = [*_proposals(history, c, time)]
    if key in (wiring for _, wiring in proposed):
        return True
    unknown = (design for design, wiring in proposed if not wiring)
    return is_listed and any(history.guesses.setdefault(each, key) == key for each in unknown)


def _proposals(history, c, time):
    """Yield each design that may have been proposed by then, and its key if an answer gave that.

    A cable list is one wiring in every campaign, while a textbook name depends on the quote.
    """

    def design_of(asked):
        return asked["design"], None if asked["cables"] else asked["campaign"]

    answered = filter(ok, history.ops["evaluate"])
    keys = {design_of(each): history.table[each["got"]]["key"] for each in answered}
    while c:
        for asked in c.lines["evaluate"]:
            if (asked["name"] or asked["cables"]) and may_act(asked, -1, time):
                yield design_of(asked), asked["expected"] or keys.get(design_of(asked))
        c = history.campaigns.get(c.submit["earlier"])


class History:
    def __init__(self, lines):
        self.table = {line["n"]: line["result"] for line in lines if line["op"] == "result"}
        self.lines = sorted(
            (dict(line) for line in lines if line["op"] != "result"), key=lambda line: line["t1"]
        )
        self.ops = defaultdict(list)
        for line in self.lines:
            self.ops[line["op"]].append(line)
        self.requests = [line for line in self.lines if "status" in line]
        self.checked, self.broken, self.campaigns = Counter(), defaultdict(list), {}
        self.guesses = {}
        """For each design that was never answered, this has the key that it was taken for."""
        upgrades = (line["t1"] for line in self.ops["fault"] if line["name"] == "upgrade")
        self.upgraded_at = max(upgrades, default=-math.inf)
        self.rot_at = min(
            (line["t0"] for line in self.ops["fault"] if line["name"].startswith("rot")),
            default=math.inf,
        )

    def expect(self, promise, holds, what, line=None, **details):
        self.checked[promise] += 1
        if not holds:
            where = {
                k: v
                for k, v in (line or {}).items()
                if k in ("op", "campaign", "server", "t0", "t1", "status", "error", "stage")
            }
            self.broken[promise].append((what, where | details))
        return holds

    def gather(self):
        for line in filter(ok, self.ops["submit"]):
            self.campaigns.setdefault(line["got"]["id"], Campaign(line["got"]["id"], line))
        for c in self.campaigns.values():
            c.submit_began = min(
                line["t0"] for line in self.ops["submit"] if line["name"] == c.submit["name"]
            )
        positions = defaultdict(list)
        for line in self.requests:
            op = line["op"]
            if ok(line) and op in (*STATUS_OPS, "list"):
                for status in line["got"] if op == "list" else [line["got"]]:
                    damaged = status["state"] == "failed" and line["t1"] > self.rot_at
                    if status["id"] in self.campaigns and not damaged:
                        self.campaigns[status["id"]].statuses.append((line, status))
            if not (c := self.campaigns.get(line.get("campaign"))):
                continue
            c.lines[op].append(line)
            if ok(line) and op in ("pick", "verdicts", "contenders"):
                shown = (self.table[n]["position"] for n in line["got"])
                positions[c.id].append((line["t1"], max(shown, default=0)))
            elif ok(line) and op in ("standing", "settle"):
                positions[c.id].append((line["t1"], line["got"]["upto"]))
            if not ok(line) or op not in RESULT_OPS:
                continue
            numbers = line["got"]["members"] if op == "front" else line["got"]
            line["results"] = [
                self.table[n] for n in (numbers if isinstance(numbers, list) else [numbers])
            ]
            for r in line["results"]:
                name = r["stage"], r["key"]
                c.shown_at.setdefault(name, line["t1"])
                if op != "marked" and not (op == "front" and is_priced(r)):
                    first = c.results.setdefault(name, r)
                    self.expect(
                        "durable",
                        same(first, r),
                        "a result changed",
                        line,
                        key=r["key"],
                        fields=first is not r
                        and {k: (first[k], r.get(k)) for k in first if first[k] != r.get(k)},
                    )
            newest = [r["position"] for r in line["results"]]
            if op == "front" and "upto" not in line:
                newest.append(line["got"]["upto"])
            positions[c.id].append((line["t1"], max(newest, default=0)))
        for c in self.campaigns.values():
            for line in filter(ok, c.lines["marked"]):
                for r in line["results"]:
                    first = c.results.setdefault((r["stage"], r["key"]), r)
                    self.expect(
                        "durable",
                        shows(self, c, line, first, r),
                        "a marked result differs from the saved one",
                        line,
                        key=r["key"],
                    )
            c.settle(positions[c.id])

    def report(self):
        """A row for each promise, with two examples of each way in which it was broken."""
        rows = []
        for promise, checked in sorted(self.checked.items()):
            cases = self.broken.get(promise, [])
            rows.append(
                f"{promise:14} {'BROKEN' if cases else 'held':6} {len(cases):5} of {checked}"
            )
            for what, count in Counter(what for what, _ in cases).items():
                examples = [json.dumps(details)[:420] for each, details in cases if each == what]
                rows += [f"    {count} x {what}", *(f"        {text}" for text in examples[:2])]
        answers = Counter(line["status"] for line in self.requests)
        faults = Counter(line["name"] for line in self.ops["fault"])
        rows += [f"Answers: {dict(sorted(answers.items()))}", f"Faults: {dict(faults)}"]
        divided = {
            c.id
            for c in self.campaigns.values()
            for _, status in c.statuses
            if "proposing" in status["core_seconds"]
        }
        return "\n".join([*rows, f"Campaigns with copies on workers: {len(divided)}"])

    def sentence(self):
        results = sum(len(c.log) for c in self.campaigns.values())
        broken = ", ".join(f"{name} ({len(cases)})" for name, cases in sorted(self.broken.items()))
        verdict = f"broken are {broken}" if broken else f"all {len(self.checked)} promises held"
        return (
            f"{len(self.requests):,} requests, {len(self.campaigns)} campaigns,"
            f" {results:,} results and {len(self.ops['fault'])} faults: {verdict}."
        )
