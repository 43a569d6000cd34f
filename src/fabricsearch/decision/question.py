"""What must still be scored before a question's pick is settled.

A pick is settled once none of `Evidence.plans` has a wiring left, which depends on the saved
results and the question alone. A server and the reader of a folder ask through `Evidence.plan`. A
breeder asks for the plans themselves, and its campaign is `done` and whole only by the same rule.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from operator import is_
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import discounted_gpus
from fabricsearch.decision.capping import can_be_capped, caps_of, over_the_cap, uncapped
from fabricsearch.decision.contest import Contest, Entrants, Round, admitted
from fabricsearch.decision.downtime import KeptDowntimes
from fabricsearch.decision.filters import Question
from fabricsearch.decision.finalists import finalists, pick_order
from fabricsearch.decision.offers import bids, share_left
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.decision.point import points
from fabricsearch.decision.proposed import needs_counts
from fabricsearch.decision.ranking import GPUS_OVER_FABRIC, Ranking
from fabricsearch.decision.records import Proposal, Standing
from fabricsearch.search.race.estimates import Estimates, Estimator
from fabricsearch.search.race.table import places_of
from fabricsearch.simulate.result import Result, Stage

MOST_CHALLENGERS, MOST_FINALISTS, _SCREENS_A_CHALLENGER = 3000, 200, 10
"""A later request stops at these, for each offer, and is then unsettled. The next carries on."""
_NEARLY_FREE = 1e-3
"""A losing offer's cut leaves at least this share of its prices."""
MOST_PROPOSALS = 10
_BEST_BUILDS = 3
"""So many screened textbook builds are re-checked for the pick to be held against."""
OUTDATED = "an older simulator scored this campaign"
_AT_THE_LIMIT = "this request has reached its limit of scores, and the next carries on from there"


class ScoringPlan(NamedTuple):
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
    tight: frozenset[str] = frozenset()
    """The bounds that are likely to need fine scores once they are screened."""
    needs_copy: bool = False
    """Those that are left need other parts, which only a capped copy can give them."""

    def standing(self) -> Standing:
        """What users are told of it."""
        problem = _AT_THE_LIMIT if self.left else OUTDATED if self.is_outdated else None
        return Standing(
            settled=not self.left and not self.is_outdated,
            stage=self.stage if self.left else None,
            left=len(self.keys) or self.left,
            gap=self.gap,
            beyond=self.beyond,
            upto=self.upto,
            problem=None if self.keys or self.needs_copy else problem,
            needs_copy=self.needs_copy,
        )


class Columns(Struct, frozen=True):
    """What a stretch of the log has added to the tables of some `Evidence`."""

    keys: str
    rows: bytes
    need_classes: list[str]
    upto: int
    offers: dict[str, "Columns"]


class Evidence:
    """All that a plan needs of a campaign's saved results."""

    def __init__(self, campaign: Campaign, results: Iterable[Result] = ()) -> None:
        self.campaign, self.upto = campaign, 0
        self.rechecks: dict[Stage, dict[str, Result]] = {"fine": {}, "final": {}}
        """With the figures of their orders, where those are saved."""
        self.orders = Orders()
        self.failed_screens: dict[str, Result] = {}
        self._estimator, self._cut = Estimator(), 0
        self._downtimes = KeptDowntimes(campaign)
        self._rankings: dict[Stage, tuple[list[Result], Ranking]] = {}
        self._own: set[str] = set()
        self._builds: set[str] = set()
        self._floors: set[str] = set()
        """The re-checked wirings whose prices are only floors. Their orders have no limit."""
        self._need_counts: set[str] = set()
        self._need_classes: set[str] = set()
        offers = campaign.by_offer() if campaign.offers[1:] else {}
        self._offers = {name: Evidence(own) for name, own in offers.items()}
        for result in results:
            self.add(result)

    @property
    def size(self) -> int:
        """How many bounds, screens, fine scores and overruling orders it holds."""
        return len(self._estimator.tables)

    def add(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        self.upto = max(self.upto, result.position)
        if self._offers:
            self._offers[result.design.offer].add(result)
        if result.is_own:
            self._own.add(result.key)
        if result.known_as:
            self._builds.add(result.key)
        if result.may_cost_more and result.stage == "fine":
            self._floors.add(result.key)
        if result.needs_second_class:
            self._need_classes.add(result.key)
        if needs_counts(result):
            self._need_counts.add(result.key)
        if result.stage == "order":
            self.orders.add(result)
            self._reprice([result.key])
        elif result.stage in self.rechecks:
            self.rechecks[result.stage][result.key] = self.orders.priced(result)
        elif result.stage == "screen" and result.outcome == "failed":
            self.failed_screens[result.key] = result
        if result.stage == "order":
            self._estimator.tables.add(result)
        elif result.stage in self._estimator.tables.places and result.outcome == "scored":
            self._estimator.tables.add(result, self._downtimes.of(result).lost)

    def cut(self) -> Columns:
        """The bounds and screens that it has taken in since the last cut or load."""
        tables, start = self._estimator.tables, self._cut
        self._cut, classes = len(tables.keys), self._need_classes.intersection(tables.keys[start:])
        offers = {name: own.cut() for name, own in self._offers.items()}
        return Columns(*tables.since(start), sorted(classes), self.upto, offers)

    def load(self, columns: Columns) -> dict[str, list[str]]:
        """Take in the next cut of another. Returns the keys by offer, or under "" if it has none.

        The results of users, of builds and of later stages must still be added.
        """
        tables, self.upto = self._estimator.tables, columns.upto
        keys, self._cut = tables.load(columns.keys, columns.rows), len(tables.keys)
        self._need_classes.update(columns.need_classes)
        by_offer = {name: own.load(columns.offers[name])[""] for name, own in self._offers.items()}
        return by_offer or {"": keys}

    def estimator_of(self, offer: str) -> Estimator:
        """That of the offer's wirings alone."""
        return self._offers.get(offer, self)._estimator

    def extend(self, other: "Evidence") -> None:
        """Take in that of a later part of the log."""
        self.upto = max(self.upto, other.upto)
        for name, own in self._offers.items():
            own.extend(other._offers[name])
        self.failed_screens |= other.failed_screens
        self._own |= other._own
        self._builds |= other._builds
        self._floors |= other._floors
        self._need_counts |= other._need_counts
        self._need_classes |= other._need_classes
        self._estimator.tables.extend(other._estimator.tables)
        for stage, results in other.rechecks.items():
            self.rechecks[stage] |= results
        for order in other.orders.by_key.values():
            self.orders.add(order)
        self._reprice({*other.orders.by_key, *other.rechecks["fine"], *other.rechecks["final"]})

    def _reprice(self, keys: Collection[str]) -> None:
        for results in self.rechecks.values():
            results |= {key: self.orders.priced(results[key]) for key in keys if key in results}

    def rankings(
        self, question: Question, proposals: Collection[Proposal]
    ) -> tuple[Ranking, Ranking]:
        """The wirings that can be recommended, by their fine scores and by their final ones."""
        campaign, barred = question.campaign_of(self.campaign), self._barred(proposals)
        fine = self._ranking(campaign, "fine", barred)
        return fine, fine.of(self._ranking(campaign, "final", barred).wirings)

    def screened(
        self, keys: Iterable[str], question: Question, proposals: Collection[Proposal]
    ) -> dict[str, float]:
        """The training costs of those that have screens. It is infinite if one will not do."""
        campaign, tables = question.campaign_of(self.campaign), self._estimator.tables
        places, barred = tables.places["screen"], self._barred(proposals)
        keys = [key for key in keys if key in places]
        entrants = Entrants.as_saved(tables.rows()[places_of(keys, places)])
        costs = entrants.training(discounted_gpus(campaign) * (campaign.cluster.gpu_price or 0))
        costs[~admitted(entrants, question.filters)] = np.inf
        return {k: np.inf if k in barred else c for k, c in zip(keys, costs.tolist(), strict=True)}

    def plan(
        self,
        question: Question,
        proposals: Collection[Proposal] = (),
        unscorable: Collection[str] = (),
        asked: Mapping[Stage, int] | None = None,
    ) -> ScoringPlan:
        """Bounds that matter are screened, challengers re-checked, and finalists scored, in turn.

        Their scores may call for more, so ask again until there are none. The `unscorable` are
        passed over, as are lists whose counts are not checked. Each offer's best is settled too.
        A request gets no more of a stage once it has `asked` for its limit.
        """
        simulators = {result.simulator for result in self.rechecks["fine"].values()}
        is_outdated = any(map(outdated_notes, simulators))
        if not is_outdated and can_be_capped(self.campaign, question.filters):
            order = pick_order(*self.rankings(question, proposals))
            caps = caps_of(self.campaign, question.filters)
            if over := over_the_cap(order, question.filters, caps):
                return ScoringPlan("order", [], 0, 0, self.upto, over, frozenset(), needs_copy=True)
            # Only the best without the cap shows that the cap changes nothing.
            if (plan := self.plan(uncapped(question, caps), proposals, unscorable, asked)).left:
                return plan
        plans = self.plans(question, proposals, unscorable, ())
        plans = self.limited(plans, asked or {}, MOST_CHALLENGERS)
        has_floors = not self._floors.isdisjoint(plans[3].keys)
        plan = plans[3] if has_floors else next_of(plans)  # All other plans rest on those costs.
        if plan.keys and (then := {"screen": plans[1], "final": plans[3]}.get(plan.stage)):
            keys = then.keys + [key for key in plan.keys if key in plan.tight]
            plan = plan._replace(alongside=tuple((then.stage, key) for key in keys))
        return plan._replace(is_outdated=is_outdated)

    def limited(
        self, plans: list[ScoringPlan], asked: Mapping[Stage, int], most: int, is_own: bool = False
    ) -> list[ScoringPlan]:
        """Those plans, cut to what a request of at `most` so many re-checks may still score.

        A campaign that has reached a user's limit keeps what it owes, which is little.
        """
        limits = {"screen": _SCREENS_A_CHALLENGER * most, "fine": most, "final": MOST_FINALISTS}
        limits["order"] = 2 * MOST_FINALISTS + len(self._floors)

        def cut(plan: ScoringPlan) -> ScoringPlan:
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
    ) -> list[ScoringPlan]:
        """What each stage lacks by the scores so far, for whoever looks ahead. Orders are last.

        The finalists that are `running` count as if their final scores will pass the filters.
        With None, no finalists are chosen. Finalists are ordered, and so is every re-checked wiring
        whose price is only a floor.
        """
        *earlier, final = self._score_plans(question, proposals, unscorable, running)
        fine, out = self.rechecks["fine"], self._barred(proposals).union(unscorable)
        chosen = *self.rechecks["final"], *final.keys, *(running or ())
        keys = [key for key in chosen if key in fine and key not in out]
        keys += sorted(self._floors.difference(unscorable))
        keys = self.orders.lacking(map(fine.__getitem__, keys))
        orders = final._replace(stage="order", keys=keys, left=len(keys), owed=frozenset(keys))
        return [*earlier, final, orders]

    def _score_plans(
        self,
        question: Question,
        proposals: Collection[Proposal],
        unscorable: Collection[str],
        running: Collection[str] | None,
    ) -> list[ScoringPlan]:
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
    ) -> Iterator[list[ScoringPlan]]:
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
            paid = max(_NEARLY_FREE, 1 - (bid.cut or 0))
            most_order = filters.max_order and float(filters.max_order) / paid
            wider = replace(filters, max_cost=most_cost, max_order=most_order)
            rankings = (own._ranking(campaign, stage, barred) for stage in ("fine", "final"))
            terms = self._gpus_cost(ranking) / left, wider, out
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
    ) -> list[ScoringPlan]:
        filters, (fine, finals) = question.filters, self.rankings(question, proposals)
        out = self._barred(proposals).union(unscorable)
        own = self._own.union(each.key for each in proposals)
        contest = Contest(estimates, fine, finals, self._gpus_cost(fine), filters, out)
        named = contest.best_of(own, MOST_PROPOSALS) + contest.best_of(self._builds, _BEST_BUILDS)
        chosen: list[str] = []
        if running is not None:
            running = self.rechecks["fine"].keys() & running
            chosen += finalists(contest, fine, finals, filters, running)
            chosen += contest.leaders(MOST_PROPOSALS, own) if own else []
        return self._plans(contest, [contest.challengers(), contest.probes()], named, chosen, out)

    def _plans(
        self,
        contest: Contest,
        rounds: list[Round],
        named: list[str],
        chosen: list[str],
        out: set[str],
    ) -> list[ScoringPlan]:
        """One for each stage. The `named` wirings are re-checked whatever their chances."""
        gap, firsts = contest.gap(), rounds[0].firsts

        def plan(
            stage: Stage, wanted: list[str], owed: Iterable[str], left: int = 0
        ) -> ScoringPlan:
            saved = self.rechecks.get(stage, ())
            keys = [key for key in dict.fromkeys(wanted) if key not in saved and key not in out]
            return ScoringPlan(stage, keys, *gap, self.upto, max(left, len(keys)), frozenset(owed))

        keys = named + [key for each in rounds for key in each.keys]
        screens = plan("screen", [key for each in rounds for key in each.unscreened], firsts)
        tight = {key for each in rounds for key in each.tight} - self.rechecks["fine"].keys()
        return [
            screens._replace(tight=frozenset(tight)),
            plan("fine", keys, firsts.union(named), rounds[0].left),
            plan("final", chosen, chosen),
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


def next_of(plans: list[ScoringPlan]) -> ScoringPlan:
    """The first that has wirings to score now, or else the first that has any left."""
    return max(plans, key=lambda plan: (bool(plan.keys), bool(plan.left)))


def _joined(plans: tuple[ScoringPlan, ...]) -> ScoringPlan:
    """One stage's plans, for the whole campaign and then for each offer."""
    keys = list(dict.fromkeys(key for plan in plans for key in plan.keys))
    owed = frozenset(key for plan in plans for key in plan.owed)
    left = max(len(keys), *(plan.left for plan in plans))
    tight = frozenset(key for plan in plans for key in plan.tight)
    return plans[0]._replace(keys=keys, left=left, owed=owed, tight=tight)


def failed_keys(results: Iterable[Result]) -> set[str]:
    """A wiring that has failed a re-check is never recommended, whatever its other scores."""
    return {result.key for result in results if result.outcome == "failed"}
