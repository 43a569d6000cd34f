"""What must still be scored before a question's pick is settled.

`Evidence.plan` depends on the saved results and the question alone. A breeder, a server and the
reader of a folder all call it, so they agree on whether a pick is settled.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import compress, takewhile
from operator import is_
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import discounted_gpus
from fabricsearch.decision.contest import Contest, Round
from fabricsearch.decision.downtime import KeptDowntimes
from fabricsearch.decision.filters import UNFILTERED, Filters, Question
from fabricsearch.decision.offers import best_by_offer, bids, share_left
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.decision.point import Point, points
from fabricsearch.decision.proposed import needs_counts
from fabricsearch.decision.ranking import GPUS_OVER_FABRIC, Ranking, usable
from fabricsearch.decision.records import Proposal, Standing
from fabricsearch.decision.shortlist import ALIKE_COST, Row, beside_the_pick, roles_of
from fabricsearch.search.front import as_points
from fabricsearch.search.match import MATCH, matched
from fabricsearch.search.race.estimates import Estimates, Estimator
from fabricsearch.simulate.result import Result, Stage

MOST_CHALLENGERS, MOST_FINALISTS, _SCREENS_A_CHALLENGER = 3000, 200, 10
"""A later request stops at these, for each offer, and is then unsettled. The next carries on."""
_NEARLY_FREE = 1e-3
"""A losing offer's cut leaves at least this share of its prices."""
MOST_RIVALS = 10
"""The best so many get final scores, and so many challengers at once. Without a GPU price, half of
the first are the knee's."""
_RIVAL_SHARE = 0.25
"""Of the tolerances, how much holds where a finalist stands in for one of those."""
MOST_PROPOSALS = 10
_BEST_BUILDS = 3
"""So many screened textbook builds are re-checked for the pick to be held against."""
_OUTDATED = "an older simulator scored this campaign"
_AT_THE_LIMIT = "this request has reached its limit of scores, and the next carries on from there"


class Plan(NamedTuple):
    """The wirings to score next, the likeliest winner first."""

    stage: Stage
    keys: list[str]
    gap: float
    beyond: int
    upto: int
    left: int
    """Those and any for later rounds. With none, the pick is settled."""
    owed: frozenset[str]
    """The first challengers and the finalists. No campaign is done without them."""
    is_outdated: bool = False
    """An older simulator's scores settle nothing."""
    alongside: tuple[tuple[Stage, str], ...] = ()
    """Scores of the next stage that need not wait for these: fine ones, or finalists' orders."""

    def standing(self) -> Standing:
        """What users are told of it."""
        problem = _AT_THE_LIMIT if self.left else _OUTDATED if self.is_outdated else None
        return Standing(
            settled=not self.left and not self.is_outdated,
            stage=self.stage if self.left else None,
            left=len(self.keys) or self.left,
            gap=self.gap,
            beyond=self.beyond,
            upto=self.upto,
            problem=None if self.keys else problem,
        )


class Evidence:
    """All that a plan needs of a campaign's saved results."""

    def __init__(self, campaign: Campaign, results: Iterable[Result] = ()) -> None:
        self.campaign, self.upto = campaign, 0
        self.rechecks: dict[Stage, dict[str, Result]] = {"fine": {}, "final": {}}
        """With the cost and power of their orders, where those are saved."""
        self.orders = Orders()
        self._estimator = Estimator()
        self._downtimes = KeptDowntimes(campaign)
        self._rankings: dict[Stage, tuple[list[Result], Ranking]] = {}
        self._own: set[str] = set()
        self._builds: set[str] = set()
        self._need_counts: set[str] = set()
        self._need_classes: set[str] = set()
        offers = campaign.by_offer() if campaign.offers[1:] else {}
        self._offers = {name: Evidence(own) for name, own in offers.items()}
        for result in results:
            self.add(result)

    def add(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        self.upto = max(self.upto, result.position)
        if self._offers:
            self._offers[result.design.offer].add(result)
        if result.is_own:
            self._own.add(result.key)
        if result.known_as:
            self._builds.add(result.key)
        if result.needs_second_class:
            self._need_classes.add(result.key)
        if needs_counts(result):
            self._need_counts.add(result.key)
        if result.stage == "order":
            self.orders.add(result)
            self._reprice([result.key])
        elif result.stage in self.rechecks:
            self.rechecks[result.stage][result.key] = self.orders.priced(result)
        if result.stage in self._estimator.tables.places and result.outcome == "scored":
            self._estimator.tables.add(result, self._downtimes.of(result).lost)

    def estimator_of(self, offer: str) -> Estimator:
        """That of the offer's wirings alone."""
        return self._offers.get(offer, self)._estimator

    def extend(self, other: "Evidence") -> None:
        """Take in that of a later part of the log."""
        self.upto = max(self.upto, other.upto)
        for name, own in self._offers.items():
            own.extend(other._offers[name])
        self._own |= other._own
        self._builds |= other._builds
        self._need_counts |= other._need_counts
        self._need_classes |= other._need_classes
        self._estimator.tables.extend(other._estimator.tables)
        for stage, results in other.rechecks.items():
            self.rechecks[stage] |= results
        self.orders.by_key |= other.orders.by_key
        self._reprice(self.orders.by_key)

    def _reprice(self, keys: Collection[str]) -> None:
        for results in self.rechecks.values():
            results |= {key: self.orders.priced(results[key]) for key in keys if key in results}

    def plan(
        self,
        question: Question,
        proposals: Collection[Proposal] = (),
        unscorable: Collection[str] = (),
        asked: Mapping[Stage, int] | None = None,
    ) -> Plan:
        """Bounds that matter are screened, challengers re-checked, and finalists scored, in turn.

        Their scores may call for more, so ask again until there are none. The `unscorable` are
        passed over, as are lists whose counts are not checked. Each offer's best is settled too.
        A request gets no more of a stage once it has `asked` for its limit.
        """
        plans = self.plans(question, proposals, unscorable, ())
        plan = next_of(plans := self.limited(plans, asked or {}, MOST_CHALLENGERS))
        if plan.keys and (then := {"screen": plans[1], "final": plans[3]}.get(plan.stage)):
            plan = plan._replace(alongside=tuple((then.stage, key) for key in then.keys))
        simulators = {result.simulator for result in self.rechecks["fine"].values()}
        return plan._replace(is_outdated=any(map(outdated_notes, simulators)))

    def limited(
        self, plans: list[Plan], asked: Mapping[Stage, int], most: int, is_own: bool = False
    ) -> list[Plan]:
        """Those plans, cut to what a request of at `most` so many re-checks may still score.

        A campaign that has reached a user's limit keeps what it owes, which is little.
        """
        limits = {"screen": _SCREENS_A_CHALLENGER * most, "fine": most, "final": MOST_FINALISTS}
        limits["order"] = 2 * MOST_FINALISTS

        def cut(plan: Plan) -> Plan:
            room = limits[plan.stage] * max(1, len(self._offers)) - asked.get(plan.stage, 0)
            owed = plan.owed if is_own else ()
            return plan._replace(keys=[k for n, k in enumerate(plan.keys) if n < room or k in owed])

        return list(map(cut, plans))

    def plans(
        self,
        question: Question,
        proposals: Collection[Proposal],
        unscorable: Collection[str],
        running: Collection[str] | None,
    ) -> list[Plan]:
        """What each stage lacks by the scores so far, for whoever looks ahead. Orders are last.

        The finalists that are `running` count as if their final scores will pass the filters.
        With None, no finalists are chosen.
        """
        *earlier, final = self._score_plans(question, proposals, unscorable, running)
        fine, out = self.rechecks["fine"], self._barred(proposals).union(unscorable)
        finalists = *self.rechecks["final"], *final.keys, *(running or ())
        keys = self.orders.lacking(fine[key] for key in finalists if key in fine and key not in out)
        orders = final._replace(stage="order", keys=keys, left=len(keys), owed=frozenset(keys))
        return [*earlier, final, orders]

    def _score_plans(
        self,
        question: Question,
        proposals: Collection[Proposal],
        unscorable: Collection[str],
        running: Collection[str] | None,
    ) -> list[Plan]:
        terms = proposals, unscorable, running
        parts = [self._own_plans(self._estimates(), question, *terms)]
        if self._offers and question.campaign_of(self.campaign).cluster.gpu_price is None:
            cost = self._gpus_cost(self._ranking(self.campaign, "fine", set()))
            question = Question(cost / discounted_gpus(self.campaign), question.filters)
        estimates = {offer: own._estimates() for offer, own in self._offers.items()}
        parts += (own._own_plans(estimates[o], question, *terms) for o, own in self._offers.items())
        if self._offers:
            parts += self._at_cuts(estimates, question, proposals, unscorable)
        return list(map(_joined, zip(*parts, strict=True)))

    def _estimates(self) -> Estimates:
        return self._estimator.estimates()

    def _at_cuts(
        self,
        estimates: Mapping[str, Estimates],
        question: Question,
        proposals: Collection[Proposal],
        unscorable: Collection[str],
    ) -> Iterator[list[Plan]]:
        """For each losing offer, the wirings with which it might win at less than its cut.

        A share off its prices ranks them as dearer GPUs and a larger budget would.
        """
        campaign, filters = question.campaign_of(self.campaign), question.filters
        barred = self._barred(proposals)
        ranking, out = self._ranking(campaign, "fine", barred), barred.union(unscorable)
        winner, *losers = bids(ranking, filters)
        for bid in losers if winner.best else ():
            own, left = self._offers[bid.offer], max(_NEARLY_FREE, share_left(bid, ranking))
            most_cost = filters.max_cost and float(filters.max_cost) / left
            rankings = (own._ranking(campaign, stage, barred) for stage in ("fine", "final"))
            terms = self._gpus_cost(ranking) / left, replace(filters, max_cost=most_cost), out
            found = Contest(estimates[bid.offer], next(rankings), next(rankings), *terms)
            yield own._plans(found, [found.challengers()], [], [], out)

    def _barred(self, proposals: Collection[Proposal]) -> set[str]:
        """The wirings that are never recommended."""
        failed = failed_keys([*self.rechecks["fine"].values(), *self.rechecks["final"].values()])
        failed |= failed_keys(self.orders.by_key.values())
        return failed | self._unchecked(proposals) | self._need_classes

    def _ranking(self, campaign: Campaign, stage: Stage, barred: set[str]) -> Ranking:
        """It is kept while its results are the same, as they are between rounds of finalists."""
        sound = [each for each in self.rechecks[stage].values() if each.key not in barred]
        earlier, ranking = self._rankings.get(stage, ([], None))
        is_same = len(sound) == len(earlier) and all(map(is_, sound, earlier))
        if not (ranking and is_same and ranking.campaign is campaign):
            ranking = Ranking(campaign, points(sound), self._downtimes)
            self._rankings[stage] = sound, ranking
        return ranking

    def _own_plans(
        self,
        estimates: Estimates,
        question: Question,
        proposals: Collection[Proposal],
        unscorable: Collection[str],
        running: Collection[str] | None,
    ) -> list[Plan]:
        campaign, filters = question.campaign_of(self.campaign), question.filters
        failed = self._barred(proposals)
        out, own = failed.union(unscorable), self._own.union(each.key for each in proposals)
        fine, finals = (self._ranking(campaign, stage, failed) for stage in ("fine", "final"))
        contest = Contest(estimates, fine, finals, self._gpus_cost(fine), filters, out)
        named = contest.best_of(own, MOST_PROPOSALS) + contest.best_of(self._builds, _BEST_BUILDS)
        finalists: list[str] = []
        if running is not None:
            running = self.rechecks["fine"].keys() & running
            finalists += _finalists(contest, fine, finals, filters, running)
            finalists += contest.leaders(MOST_PROPOSALS, own) if own else []
        return self._plans(
            contest, [contest.challengers(), contest.probes()], named, finalists, out
        )

    def _plans(
        self,
        contest: Contest,
        rounds: list[Round],
        named: list[str],
        finalists: list[str],
        out: set[str],
    ) -> list[Plan]:
        """One for each stage. The `named` wirings are re-checked whatever their chances."""
        gap, firsts = contest.gap(), rounds[0].firsts

        def plan(stage: Stage, wanted: list[str], owed: Iterable[str], left: int = 0) -> Plan:
            saved = self.rechecks.get(stage, ())
            keys = [key for key in dict.fromkeys(wanted) if key not in saved and key not in out]
            return Plan(stage, keys, *gap, self.upto, max(left, len(keys)), frozenset(owed))

        keys = named + [key for each in rounds for key in each.keys]
        return [
            plan("screen", [key for each in rounds for key in each.unscreened], firsts),
            plan("fine", keys, firsts.union(named), rounds[0].left),
            plan("final", finalists, finalists),
        ]

    def _unchecked(self, proposals: Iterable[Proposal]) -> set[str]:
        """A wiring's fine result decides, since that is the one that rankings have."""
        fine = self.rechecks["fine"]
        keys = self._need_counts - {
            each.key for each in proposals if each.counts_checked or each.searched
        }
        return {key for key in keys if key not in fine or needs_counts(fine[key])}

    def _gpus_cost(self, ranking: Ranking) -> float:
        """What all the GPUs cost. With no price given, it is that of the likely best value."""
        if ranking.gpu_price is not None:
            return ranking.gpus * ranking.gpu_price
        if ranking.wirings:
            return ranking.gpus * ranking.guessed_price
        costs = (estimates := self._estimates()).points[~estimates.is_bound, 0]
        return GPUS_OVER_FABRIC * float(np.median(costs)) if len(costs) else 0


def next_of(plans: list[Plan]) -> Plan:
    """The first that has wirings to score now, or else the first that has any left."""
    return max(plans, key=lambda plan: (bool(plan.keys), bool(plan.left)))


def _joined(plans: tuple[Plan, ...]) -> Plan:
    """One stage's plans, for the whole campaign and then for each offer."""
    keys = list(dict.fromkeys(key for plan in plans for key in plan.keys))
    owed = frozenset(key for plan in plans for key in plan.owed)
    left = max(len(keys), *(plan.left for plan in plans))
    return plans[0]._replace(keys=keys, left=left, owed=owed)


def failed_keys(results: Iterable[Result]) -> set[str]:
    """A wiring that has failed a re-check is never recommended, whatever its other scores."""
    return {result.key for result in results if result.outcome == "failed"}


def pick_order(fine: Ranking, finals: Ranking) -> list[Point]:
    """Each wiring with its most precise scores. Under any filters, the first to pass is the pick.

    Final scores order the finalists. Each comes no later than fine scores put one that it beats.
    """
    places = {point.key: place for place, point in enumerate(finals.order)}
    order: dict[str, Point] = {}
    for point in fine.order:
        if (key := point.key) in places:
            order.update((each.key, each) for each in finals.order[: places[key] + 1])
        else:
            order[key] = point
    return list((order | {point.key: point for point in finals.order}).values())


def deciding(fine: Ranking, finals: Ranking, filters: Filters = UNFILTERED) -> Ranking:
    """The ranking that gives a question's shortlist, and the pick of `pick_order`.

    It is the finalists' if they include the best by fine scores, each offer's, and half of the
    shortlist. If not, they were chosen for other questions, and serve only if fine scores would
    give another pick.
    """
    scored = {point.key for point in finals.wirings}
    if not scored:
        return fine
    leaders, listed = _leaders(fine, finals, filters), _put_forward(fine, finals, filters).keys
    needed = _indispensable(fine, finals, filters)
    if scored.issuperset(needed) and 2 * len(scored.intersection(listed)) >= len(listed):
        return finals
    pick = next(filter(filters.admits, pick_order(fine, finals)), None)
    if pick and [pick.key] != leaders[:1]:
        return finals
    return _unbroken(fine, finals, filters)


def _finalists(
    contest: Contest, fine: Ranking, finals: Ranking, filters: Filters, running: Collection[str]
) -> list[str]:
    """The leaders, their challengers and the shortlist.

    Once there are enough finalists, they stand in for the listed wirings that they match on fine
    scores. Otherwise each slightly better twin that a search finds would cost another round. None
    stands in for a challenger or a textbook design, and none that costs as the pick does for a way
    to spend less or more.
    """
    listed, beside, too_slow = _put_forward(fine, finals, filters)
    had = {*running, *(point.key for point in finals.wirings if filters.admits(point))}
    knees = _leaders(fine, finals, filters)[: MOST_RIVALS // 2 * (fine.gpu_price is None)]
    best = contest.best_by_fine_scores(MOST_RIVALS - len(knees))
    wanted = _indispensable(fine, finals, filters)
    if len(had) < MOST_RIVALS:
        wanted += knees + best + contest.leaders(1) + listed
        if not had.issuperset(wanted):
            return wanted
    wanted += contest.ahead_of_the_finalists(best)
    if not running:
        wanted += contest.rivals(MOST_RIVALS) + _to_spend_more(contest, fine, finals, filters)
    scores = {p.key: (p.cost, fine.useful_step_s(p), -p.resilience) for p in fine.wirings}
    stand_ins = as_points(scores[key] for key in had - too_slow if key in scores)
    for row in beside[1:]:
        unlike = abs(stand_ins[:, 0] - beside[0].point.cost) > ALIKE_COST * beside[0].point.cost
        own = as_points([scores[row.point.key]])
        wanted += compress([row.point.key], ~matched(stand_ins[unlike & row.is_offer], own))
    for keys, tolerance in (knees + best, MATCH.scaled(_RIVAL_SHARE)), (listed, MATCH):
        wanted += compress(keys, ~matched(stand_ins, as_points(scores[k] for k in keys), tolerance))
    lacking = [key for key in listed if key not in had and key not in wanted]
    return wanted + lacking[len(listed) // 2 :]  # `deciding` needs half of the shortlist.


def _to_spend_more(contest: Contest, fine: Ranking, finals: Ranking, filters: Filters) -> list[str]:
    """The wirings that are likely to fill that row better than any finalist does.

    They are held against the pick's final scores, and as if theirs were as precise. There is one
    more for each finalist that has failed to fill it, so the rounds are few however many fail.
    """
    if not (pick := next(filter(filters.admits, pick_order(fine, finals)), None)):
        return []
    errors = {name: getattr(pick.result, name) for name in ("step_time_error_s", "failure_error")}
    expected = fine.of([replace(p, result=replace(p.result, **errors)) for p in contest.expected()])
    scored = {point.key: point for point in finals.wirings}
    passing = list(filter(filters.admits, expected.wirings))
    dearer = [p for p in expected.worthwhile(passing) if p.cost > pick.cost * (1 + ALIKE_COST)]
    ways = fine.of([p for p in dearer if expected.buys_more(scored.get(p.key, p), pick)]).order
    unscored = [*takewhile(lambda point: point.key not in scored, ways)]
    if shown := next((point for point in ways if point.key in scored), None):
        own, theirs = (as_points(map(expected.counts, some)) for some in ([shown], unscored))
        unscored = [*compress(unscored, ~matched(own, theirs))]
    cost = unscored[0].cost if unscored else 0
    failed = sum(pick.cost * (1 + ALIKE_COST) < point.cost < cost for point in finals.wirings)
    return [point.key for point in unscored[: 1 + failed]]


def _indispensable(fine: Ranking, finals: Ranking, filters: Filters) -> list[str]:
    """The best by fine scores, and each offer's."""
    bests = [point.key for point in best_by_offer(fine, filters).values()]
    return _leaders(fine, finals, filters)[:1] + bests


def _leaders(fine: Ranking, finals: Ranking, filters: Filters) -> list[str]:
    """The keys that pass by fine scores, best first, unless their final scores break a filter."""
    broken = {point.key for point in finals.wirings if not filters.admits(point)}
    return [point.key for point in fine.passing(filters) if point.key not in broken]


def _unbroken(fine: Ranking, finals: Ranking, filters: Filters) -> Ranking:
    """Without the wirings that pass the filters by their fine scores alone."""
    broken = {point.key for point in fine.passing(filters)} - {*_leaders(fine, finals, filters)}
    return fine.without(broken) if broken else fine


class _Listed(NamedTuple):
    """The wirings that fine scores put forward."""

    keys: list[str]
    beside: list[Row]
    """The pick, and those that stand beside it."""
    too_slow: set[str]
    """The finalists that the shortlist has no use for by their final steps."""


def _put_forward(fine: Ranking, finals: Ranking, filters: Filters) -> _Listed:
    """A wiring whose final scores cost it a role gives way to the next."""
    pick = next(filter(filters.admits, pick_order(fine, finals)), None)
    fine, scored = _unbroken(fine, finals, filters), list(filter(filters.admits, finals.wirings))
    passing = fine.passing(filters)
    # The pick may pass by its final scores alone.
    own = next((point for point in fine.wirings if pick and point.key == pick.key), None)
    beside = beside_the_pick(fine, filters, own)
    too_slow = {point.key for point in scored} - _usable(scored, pick)
    if lost := too_slow & _usable(passing, own):
        fine = fine.without(lost)
    keys = [row.point.key for row in beside]
    keys += roles_of(fine, filters)
    return _Listed(list(dict.fromkeys(keys)), beside, too_slow)


def _usable(wirings: list[Point], pick: Point | None) -> set[str]:
    return {point.key for point in usable(wirings, filter(None, [pick]))}
