"""Hold what the service says against what the store really took."""

import contextlib
import gzip
import hashlib
import json
import math
from collections import Counter

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.filters import Question
from fabricsearch.decision.question import Evidence
from fabricsearch.search.front import as_points
from fabricsearch.search.match import matched
from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Control, Progress, decode
from fabricsearch.service.server.api.codings import Encoder
from fabricsearch.service.server.breeder.put_offs import PutOffs
from fabricsearch.simulate.result import SCORED_STAGES, SCREENS, STAGES, Result
from fabricsearch.store.base import Span, prefix
from tests.service.simulation.pool import FATAL, is_beaten
from tests.service.simulation.promises import require

_GZIP = Encoder("gzip")


def naive_front(results):
    scored = [r for r in results if r["outcome"] == "scored" and r["stage"] in SCORED_STAGES]
    points = [(r["cost"], r["step_time_s"], -r["resilience"]) for r in scored]
    beaten = {
        point
        for point in set(points)
        if any(
            o != point and all(a <= b for a, b in zip(o, point, strict=True)) for o in set(points)
        )
    }
    members = [r for r, point in zip(scored, points, strict=True) if point not in beaten]
    return sorted(members, key=lambda r: (r["cost"], r["step_time_s"], r["key"]))


def payable(results, log):
    """With the figures of the log's orders, and without the wirings whose orders have failed."""
    orders, kept = {r["key"]: r for r in log if r["stage"] == "order"}, []
    for r in results:
        order = orders.get(r["key"])
        if order and order["outcome"] == "failed":
            continue
        if (
            order
            and r["outcome"] == "scored"
            and (r["may_cost_more"] or order["cost"] != r["cost"])
        ):
            totals = {"cost": order["cost"], "order": order["order"] | {"layout": ""}}
            r = r | totals | {"may_cost_more": False}
        kept.append(r)
    return kept


def true_front(world, campaign, stage, upto=math.inf):
    """That of the log up to a position."""
    saved = [r for r in world.store.results[campaign] if r["position"] <= upto]
    return naive_front(payable([r for r in saved if r["stage"] == stage], saved))


def newest_position(world, campaign):
    return max((result["position"] for result in world.store.results[campaign]), default=0)


async def check_front(world, campaign, stage, upto=None):
    """It is exactly that of its prefix, which holds all that was saved before it was asked for."""
    before = newest_position(world, campaign)
    named = None if upto is None else world.prefix_at(campaign, upto)
    front = json.loads(await world.call(lambda api: api.front(None, campaign, stage, named)))
    require(front["upto"] == named.position if named else front["upto"] >= before, "fresh_reads")
    _check_exact(world, campaign, stage, front)


async def check_front_changes(world, campaign, stage, held):
    """The front that was held, and the members saved since, make the new one. Returns that."""
    before, after = newest_position(world, campaign), held.get("upto", 0)
    named = world.prefix_at(campaign, after)
    edition = await world.call(lambda api: api.edition(None, campaign, stage, after=named))
    new = json.loads(gzip.decompress(_GZIP.encode(edition.parts)))
    require(new["upto"] == edition.upto >= before, "fresh_reads")
    orders = (r for r in world.store.results[campaign] if r["stage"] == "order")
    overruling = (r["position"] for r in orders if not (r["order"] or {}).get("is_as_priced"))
    is_whole = any(after < position <= new["upto"] for position in overruling)
    require(new["after"] == (0 if is_whole else named.position), "exact_fronts")
    require(is_whole or all(each["position"] > after for each in new["members"]), "exact_fronts")
    kept = [] if is_whole else held.get("members", [])
    front = new | {"members": naive_front(kept + new["members"])}
    _check_exact(world, campaign, stage, front)
    return front


async def check_private(world, campaign, stage, after):
    """Whatever a server has kept of a front, another team gets none of it."""
    after = world.prefix_at(campaign, after)
    with contextlib.suppress(NotFound):
        edition = await world.call(lambda api: api.edition("others", campaign, stage, after=after))
        require(not edition, "private")


def _check_exact(world, campaign, stage, front):
    saved = [r for r in world.store.results[campaign] if r["position"] <= front["upto"]]
    covered = [r for r in saved if r["stage"] == stage]
    failed = sum(result["outcome"] == "failed" for result in covered)
    expected = len(covered), failed, true_front(world, campaign, stage, front["upto"])
    require((front["saved"], front["failed"], front["members"]) == expected, "exact_fronts")


async def all_results(world, campaign, stage="all", after=0):
    after = world.prefix_at(campaign, after)

    async def read(api):
        pages = [page async for page in api.results(None, campaign, stage, after)]
        results = [json.loads(line) for page in pages for line in page.splitlines()]
        require(all(r.pop("cursor").startswith(f"{r['position']}-") for r in results), "cursors")
        return results

    return await world.call(read)


async def check_results(world, campaign):
    """They are a whole prefix of the log, in order, and no key is there twice."""
    before = newest_position(world, campaign)
    results = await all_results(world, campaign)
    upto = max([before] + [result["position"] for result in results])
    expected = [r for r in world.store.results[campaign] if r["position"] <= upto]
    require(results == expected, "whole_streams")
    require(len({(r["stage"], r["key"]) for r in results}) == len(results), "saved_once")
    unasked = await all_results(world, campaign, None)
    expected = [result for result in results if result["stage"] in STAGES]
    require([r for r in unasked if r["position"] <= upto] == expected, "whole_streams")


async def check_verdicts(world, campaign):
    """They hold every final result that was saved before they were asked for."""
    before = [result for result in world.store.results[campaign] if result["stage"] == "final"]
    verdicts = json.loads(await world.call(lambda api: api.verdicts(None, campaign)))
    require(all(result in verdicts for result in before), "fresh_reads")
    require(all(result in world.store.results[campaign] for result in verdicts), "durable")


def check_settled(world, campaign, question, upto, left_out=()):
    """The results up to that position leave nothing to score."""
    [text] = world.store.select(Span(layout.campaign_input(campaign)))
    saved = [result for result in world.store.results[campaign] if result["position"] <= upto]
    asked = Campaign.model_validate_json(decode(text, bytes))
    evidence = Evidence(asked, msgspec.convert(saved, list[Result]))
    require(not evidence.plan(question, unscorable=left_out).left, "settled")


async def check_lookup(world, campaign):
    if saved := world.store.results[campaign]:
        wanted = world.random.choice(saved)
        found = await world.call(
            lambda api: api.lookup(None, campaign, wanted["stage"], wanted["key"])
        )
        require(found and json.loads(found) == wanted, "stored_score")


def is_match(offer, member, fastest_s):
    share = 0.25 if member["step_time_s"] <= 1.1 * fastest_s else 1
    return (
        offer["cost"] <= member["cost"] * (1 + 0.01 * share)
        and offer["step_time_s"] <= member["step_time_s"] * (1 + 0.005 * share)
        and offer["resilience"] >= member["resilience"] - 0.01 * share
    )


async def check_done(world, campaign, exactly):
    """The budget is met, the screen's front is covered, and only fatal wirings are left out."""
    status = await world.status(campaign)
    require((status.state, status.stopped_because) == ("done", "budget"), "complete")
    log = world.store.results[campaign]
    saved = [r for r in log if r["position"] <= status.final_position]
    screens = [result for result in saved if result["stage"] == "screen"]
    firsts = {r["key"]: r for r in reversed(saved) if r["stage"] in SCREENS}
    spent = sum(result["source"] not in ("user", "reused") for result in firsts.values())
    require(spent >= status.budget, "complete")
    require(spent == status.budget or not exactly, "no_waste")
    rechecks = {result["key"]: result["outcome"] for result in saved if result["stage"] == "fine"}
    offers = [r for r in screens if rechecks.get(r["key"]) == r["outcome"] == "scored"]
    offers, members = payable(offers, saved), naive_front(payable(screens, saved))
    unordered = {world.physics.key_of(each.design) for each in status.search.left_out}
    for result in members + payable([r for r in saved if r["stage"] == "fine"], saved):
        require(not result["may_cost_more"] or result["key"] in unordered, "complete")
    fastest_s = min((member["step_time_s"] for member in members), default=0)
    for member in members:
        is_matched = any(is_match(offer, member, fastest_s) for offer in offers)
        require(member["key"] in rechecks or is_matched, "complete")
    front = [(r["cost"], r["step_time_s"], r["resilience"]) for r in members]
    screened = {result["key"] for result in screens}
    for r in payable(firsts.values(), saved):
        scores = r["cost"], r["step_time_s"], r["resilience"]
        require(r["key"] in screened or is_beaten(scores, front), "bounds_beaten")
    [text] = world.store.select(Span(layout.campaign_input(campaign)))
    unsaved = world.physics.unscored[decode(text, bytes)].items()
    given_up = as_points((c, s, -r) for key, (c, s, r) in unsaved if key not in firsts)
    is_counted = status.search.too_slow or not exactly  # A breeder may die with such a report.
    is_matched = matched(as_points((c, s, -r) for c, s, r in front), given_up).all()
    require(is_counted or is_matched, "nothing_left_out")
    front = [(r["cost"], r["step_time_s"], r["resilience"]) for r in naive_front(screens)]
    for key, scores in world.physics.unscored[decode(text, bytes)].items():
        is_saved = any(result["key"] == key for result in screens)
        require(is_saved or is_beaten(scores, front), "nothing_left_out")
    put_off = world.physics.put_off[decode(text, bytes)]
    exempt = firsts.keys() | _died_with_all_who_knew(world, campaign)
    best_cases = as_points((c, s, -r) for key, (c, s, r) in put_off.items() if key not in exempt)
    promising = ~matched(as_points((c, s, -r) for c, s, r in front), best_cases)
    require(status.search.too_slow or not promising.any(), "nothing_left_out")
    for result in log:
        fails = result["stage"] == "final" and world.physics.fails_at_last(result["key"])
        if result["stage"] == "order":
            due = world.physics.result(result["key"], "order", None, decode(text, bytes))
            fails = due.outcome == "failed"
        require(result["outcome"] == ("failed" if fails else "scored"), "genuine")
    left_out = [world.physics.key_of(each.design) for each in status.search.left_out]
    require(all(world.physics.kind_of(key) in FATAL for key in left_out), "genuine")
    require(not left_out or "may be incomplete" in status.message, "nothing_left_out")
    fatal = world.physics.crashed[decode(text, bytes)]
    require(not exactly or fatal <= set(left_out), "nothing_left_out")
    require(status.disagreements == 0, "genuine")
    check_settled(world, campaign, Question(), status.final_position, left_out)
    require(any(result["stage"] == "final" for result in saved) or not offers, "settled")
    counts = Counter(result["stage"] for result in log)
    require((status.spent, status.all_saved) == (spent, counts), "exact_counts")
    require(status.wirings == len({r["key"] for r in log if r["stage"] in SCREENS}), "exact_counts")
    require(tuple(status.saved) == STAGES, "exact_counts")


def _died_with_all_who_knew(world, campaign):
    """Put-off wirings whose worker and breeder both ended before they were stored.

    They do not count as put off: see journal/bugs/put-off-dies-with-its-worker-and-breeder.md.
    """
    keys = {False: set(), True: set()}
    for worker in world.workers:
        for report, _, _ in worker.agent._worker._unrecorded._reports.values():
            if report.campaign == campaign:
                has_its_breeder = report.lease.startswith(f"{world.last_runs[campaign]}-")
                keys[worker.alive or has_its_breeder].add(world.physics.key_of(report.genome))
    batches = [decode(entry, bytes) for entry in world.store.select(layout.put_offs(campaign))]
    return keys[False] - keys[True] - set(map(world.physics.key_of, PutOffs(batches)._known))


def check_summaries(world, campaign, cable_lists):
    """An ended campaign has its summary, and at most one that was begun since."""
    entries = world.store.entries
    stored = world.store.select(prefix(layout.data(campaign) + b"o/"))
    summaries = {entry.key.split(b"/")[3].decode() for entry in stored}
    summaries -= {hashlib.sha256(text.encode()).hexdigest() for text in cable_lists}
    summaries -= {decode(entries[layout.named(layout.PROGRESS, campaign)], Progress).seeds}
    control = entries.get(layout.named(layout.CONTROLS, campaign))
    summary = decode(control or entries[layout.stand_in(campaign)], Control).summary
    draft, _ = decode(entries[layout.draft(campaign)], tuple[str, int])
    require({summary} <= summaries <= {summary, draft}, "no_leaks")
