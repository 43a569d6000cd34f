"""Everything that the report and the pages say about a campaign as a whole."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import TYPE_CHECKING

from msgspec import structs

from fabricsearch.decision.filters import UNFILTERED, Filters, Question
from fabricsearch.decision.orders import Orders, with_order
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.decision.point import Point, points
from fabricsearch.decision.proposed import Given, given_names
from fabricsearch.decision.records import Front, Proposal, Standing, Status
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.report.progress import awaits_rechecks
from fabricsearch.report.rivals import (
    Contest,
    Gap,
    elsewhere_section,
    rivals_section,
    textbook_section,
)
from fabricsearch.simulate.result import Result, Stage

if TYPE_CHECKING:
    from fabricsearch.campaign.failures import Flaps
    from fabricsearch.campaign.model import Campaign
    from fabricsearch.campaign.traffic import AnyWorkload
    from fabricsearch.decision.ranking import Ranking

OWN_WIRINGS_SHOWN = 10
MOST_SCREENS_WEIGHED = 10_000


@dataclass(frozen=True)
class Overview:
    """A campaign and one stage's front."""

    campaign: "Campaign"
    status: Status
    front: Front
    marked: list[Result]
    """That stage's textbook designs and users' own wirings, on the front or not."""
    other_marked: Sequence[Result] = ()
    """The same for the other stage."""
    screen_front: Sequence[Result] = ()
    """Its members, if `needs_screen_front`."""
    proposals: Sequence[Proposal] = ()
    """Newest first."""
    every_result: Sequence[Result] = ()
    """Of that stage if `weighs_all`, or else every one that could be the pick, on the front or not.

    It is empty if a release that kept none of those has archived the campaign.
    """
    is_only_files: bool = False
    """Whether it is read from files with no store behind them, such as an archive's."""
    verdicts: Sequence[Result] = ()
    """Every final result, and every failed re-check."""
    orders: Sequence[Result] = ()
    """They overrule the prices in all its points. The front has their figures already."""
    argument: str = ""
    """What commands call the campaign, if not by its ID."""
    gpu_price: float | None = None
    """One that was given in place of the campaign's own."""
    standing: Standing | None = None
    """That of the one question for which this overview is used, if it has been worked out."""
    uncapped: "Overview | None" = None
    """That of the campaign for which it answers, if it is a capped copy."""

    @property
    def is_capped_copy(self) -> bool:
        """Whether it answers for another campaign, whose wirings it has priced under a cap."""
        return self.uncapped is not None

    @property
    def holder(self) -> str:
        """What commands call the campaign that has its results."""
        return self.argument or self.status.id

    def as_copy_of(self, uncapped: "Overview") -> "Overview":
        """A capped copy does not search, so it has the verdict of the search that it took over."""
        status, own, copied = self.status, self.status.search, uncapped.status
        if not (own and own.left_out):  # The question itself asks for the re-checks that it needs.
            verdict = {"search": copied.search, "stopped_because": copied.stopped_because}
            status = structs.replace(status, state=copied.state, **verdict)
        return replace(self, status=status, uncapped=uncapped)

    def own_wirings(self) -> list[Result]:
        """The users' latest wirings, newest first. One that was scored again is new again."""
        return [result for result in self._latest if result.stage == self.front.stage]

    def own_elsewhere(self) -> list[Point]:
        """Those of the latest that are known only by the other stage's scores."""
        elsewhere = (result for result in self._latest if result.stage != self.front.stage)
        return [point for result in elsewhere for point in self.points([result])]

    @property
    def gap(self) -> Gap:
        """Of those. The search may have scored one too, which shows only among `every_result`."""
        stage = self.front.stage
        known = other_stage(stage)
        remedy = f"score it with --stage {stage}"
        if outdated_notes(self.front.simulator):
            remedy = "score it in a new campaign"
        elif self.is_only_files:
            remedy = f"give its key to `evaluate` with --stage {stage}"
        if weighs_all(self.status, stage):
            return Gap(f"has only {known} scores", remedy)
        if self.status.archived:
            remedy = f"look for its {stage} scores in the archive's file"
        return Gap(f"is known here only by its {known} scores", remedy)

    def points(self, results: Iterable[Result]) -> list[Point]:
        """The scored results, cheapest first, under the names that users gave them."""
        return points(map(self._orders.priced, results), self._names)

    def as_ordered(self, result: Result) -> Result:
        """The result with its wiring's order, if that is saved."""
        return with_order(result, next((o for o in self.orders if o.key == result.key), None))

    def offers(self, results: Iterable[Result]) -> list[Point]:
        """The points among these results that a verdict may favour."""
        sound = self.points(result for result in results if result.key not in self._failed)
        return [point.as_an_offer() for point in sound if not point.is_barred]

    def unchecked(self) -> list[Point]:
        """This stage's wirings that are marked for their counts, or otherwise barred."""
        results = {r.key: r for r in (*self.front.members, *self.marked)}
        return [p for p in self.points(results.values()) if p.counts_mark or p.is_barred]

    def contest(self) -> Contest:
        """A finished search has re-checked all that could matter, but not users' later wirings."""
        here = {result.key for result in (*self.front.members, *self.marked)}
        own = (result for result in self.other_marked if result.is_own)
        unfinished = awaits_rechecks(self.status, self.front.stage)
        screened = self.screen_front if unfinished else ()
        others = {result.key: result for result in (*screened, *own)}
        if len(front := self.offers(self.front.members)) < len(self.front.members):
            from fabricsearch.decision.ranking import unbeaten  # It loads numpy.

            front = unbeaten(self.ranking.wirings)
        return Contest(
            front=front,
            unfinished=unfinished,
            searching=self.status.state != "done",
            elsewhere=self.offers(result for key, result in others.items() if key not in here),
            counterparts={p.key: p for p in self.points([*self.screen_front, *self.other_marked])},
            orders=self._orders,
        )

    @cached_property
    def ranking(self) -> "Ranking":
        """What judges the front's members, and every other wiring that is at hand."""
        from fabricsearch.decision.ranking import Ranking  # It loads numpy.

        results = {r.key: r for r in (*self.every_result, *self.front.members, *self.marked)}
        ranking = Ranking(self.campaign, self.offers(results.values()))
        if self.uncapped:
            ranking.uncapped = self.uncapped.at_gpu_price(self.gpu_price).ranking
        return ranking

    def ranking_for(self, filters: Filters = UNFILTERED) -> "Ranking":
        """What gives the pick and the shortlist: final scores, if that question has them."""
        from fabricsearch.decision.finalists import deciding

        if self.front.stage != "fine":
            return self.ranking
        if (name := tuple(Question(None, filters).typed().items())) not in self._rankings:
            self._rankings[name] = deciding(self.ranking, self.finals, filters)
        return self._rankings[name]

    @cached_property
    def finals(self) -> "Ranking":
        """The finalists of every question, by their final scores. A screen's overview has none."""
        verdicts = self.verdicts if self.front.stage == "fine" else ()
        finals = self.points(result for result in verdicts if result.key not in self._failed)
        offered = {point.key for point in self.ranking.wirings}
        return self.ranking.of(
            [p.as_an_offer() for p in finals if p.key in offered or not p.is_barred]
        )

    def possible_picks(self) -> set[str]:
        """The keys of the wirings that can be the pick, under some filters and at some price."""
        others = self.ranking.without({point.key for point in self.finals.wirings})
        return {point.key for each in (self.finals, others) for point in each.contenders()}

    def as_of(self, standing: Standing, proposals: Sequence[Proposal]) -> "Overview":
        """With a standing that was worked out from those proposals, before this was read.

        A settled one vouches only for its own prefix of the log, so later results are left out.
        If that prefix is not all here, as when the campaign runs again, the pick is provisional.
        """
        if self.status.archived:  # Its log is whole, and its end may vouch for its own question.
            is_current = standing.settled and standing.upto == self.front.upto
            return replace(self, standing=standing, proposals=proposals) if is_current else self
        if not standing.settled:
            return replace(self, standing=standing)
        if not weighs_all(self.status, self.front.stage) or self.front.upto < standing.upto:
            return replace(self, standing=Standing(settled=False))

        def covered(results: Sequence[Result]) -> list[Result]:
            return [result for result in results if result.position <= standing.upto]

        front, results, orders = self.front, covered(self.every_result), covered(self.orders)
        if front.upto > standing.upto:
            failed = sum(result.outcome == "failed" for result in results)
            counts = {"saved": len(results), "failed": failed}
            members = Orders(orders).front(results)
            front = structs.replace(
                front, upto=standing.upto, cursor=None, members=members, **counts
            )
        return replace(
            self,
            front=front,
            marked=covered(self.marked),
            other_marked=covered(self.other_marked),
            proposals=proposals,
            every_result=results,
            verdicts=covered(self.verdicts),
            orders=orders,
            standing=standing,
        )

    def newest_position(self) -> int:
        """The newest position in the overview.

        Its parts are read one by one, so some may be newer than its front.
        """
        results = *self.marked, *self.every_result, *self.verdicts, *self.orders
        return max([self.front.upto, *(result.position for result in results)])

    def at_gpu_price(self, price: float | None) -> "Overview":
        """The overview at another GPU price. With none, the campaign's own holds."""
        if price is None or price == self.campaign.cluster.gpu_price:
            return self
        return replace(self, campaign=Question(price).campaign_of(self.campaign), gpu_price=price)

    @cached_property
    def _orders(self) -> Orders:
        return Orders(self.orders)

    @cached_property
    def _failed(self) -> set[str]:
        """The wirings that have failed a re-check or an order, and so are never favoured."""
        return {each.key for each in (*self.verdicts, *self.orders) if each.outcome == "failed"}

    @cached_property
    def _rankings(self) -> "dict[object, Ranking]":
        return {}

    @cached_property
    def _latest(self) -> list[Result]:
        newness = {proposal.key: n for n, proposal in enumerate(reversed(self.proposals), 1)}
        here = {r.key: r for r in (*self.every_result, *self.front.members, *self.marked)}
        keys = {r.key: r for r in (*self.other_marked, *self.marked) if r.is_own}
        own = [here.get(key, result) for key, result in keys.items()]
        own.sort(key=lambda result: (-newness.get(result.key, 0), -result.position))
        return own[:OWN_WIRINGS_SHOWN]

    @cached_property
    def _names(self) -> dict[str, Given]:
        return given_names(self.proposals)


def other_stage(stage: Stage) -> Stage:
    """That by which an overview knows the users' wirings that lack its own stage's scores."""
    return "screen" if stage == "fine" else "fine"


def weighs_all(status: Status, stage: Stage) -> bool:
    """Whether an overview has every result of its stage, and not only the contenders."""
    are_few = stage != "screen" or status.saved[stage] <= MOST_SCREENS_WEIGHED
    return are_few and not status.active and not status.archived


def needs_screen_front(status: Status, stage: Stage, proposals: Sequence[Proposal]) -> bool:
    """Whether an overview may have to judge a wiring by screen scores."""
    return awaits_rechecks(status, stage) or (stage == "fine" and bool(proposals))


def benchmark_sections(overview: Overview) -> list[Section]:
    """How the users' own wirings and the textbook designs fare against the front."""
    contest = overview.contest()
    own = (point for result in overview.own_wirings() for point in overview.points([result]))
    sections = [rivals_section(point, contest) for point in own]
    screen_front = overview.offers(overview.screen_front)
    sections += [
        elsewhere_section(p, screen_front, overview.gap, contest.orders)
        for p in overview.own_elsewhere()
    ]
    if textbook := overview.offers(result for result in overview.marked if result.known_as):
        sections.append(textbook_section(textbook, contest))
    return sections


def question_section(campaign: "Campaign") -> Section:
    """What the campaign asked, for a reader who has not seen its file."""
    from fabricsearch.campaign.claims import claim_lines
    from fabricsearch.campaign.layouts import in_each_layout  # It loads pydantic.
    from fabricsearch.report.placements import weights_sentence

    cluster, limits = campaign.cluster, campaign.limits
    rates = campaign.failures
    routing = {"ecmp": "hashed to one path (ECMP)", "spray": "sprayed over all shortest paths"}
    routed = [
        routing[own.routing] + f" under offer {name}" * bool(name)
        for name, own in campaign.by_offer().items()
    ]
    bounds = [text.count(limits.max_tiers, "tier"), text.count(limits.max_nics_per_gpu, "NIC")]
    bounds[1] += " a GPU"
    if classes := limits.searched_classes:
        bounds.append(text.count(classes, "lossless class"))
    bounds += [f"a cost of {text.money(limits.max_cost)}"] if limits.max_cost else []
    bounds += [f"an order of {text.money(limits.max_order)}"] if limits.max_order else []
    bounds += [text.power(limits.max_watts)] if limits.max_watts else []
    bounds += [text.count(limits.max_switches, "switch")] if limits.max_switches else []
    if ratio := limits.max_oversubscription:
        bounds.append(f"an oversubscription of {text.ratio(ratio)}")
    return Section(
        "What was asked",
        [
            f"{text.count(cluster.gpus, 'GPU')} in servers of {cluster.gpus_per_server}, each "
            f"sustaining {cluster.gpu_tflops:g} TFLOP/s. Flows are {text.listed(routed)}. "
            f"At most {text.listed(bounds)}."
            + " Every two GPUs must have a route."
            * limits.any_to_any,
            weights_sentence(cluster),
            *ownership_notes(campaign),
            *claim_lines(campaign),
            f"Each year {rates.link_per_year:.2%} of links are taken to fail, with "
            f"{rates.optic_per_year:.2%} of optics and {rates.switch_per_year:.2%} of switches. "
            f"A stopped job loses {rates.restart_minutes:g} minutes, and a slowed one stays slow "
            f"for {rates.repair_minutes:g}.",
            *_flap_notes(rates.flaps),
        ],
        Table(
            ["Workload", "Model", "Weight", "GPUs", "TP", "CP", "PP", "DP", "FSDP", "EP", "Batch"],
            [_workload_row(own) for job in campaign.workloads for own in in_each_layout(job)],
            words=(0, 1),
        ),
    )


def ownership_notes(campaign: "Campaign") -> list[str]:
    """What a cost includes besides the order, if the campaign states its ownership."""
    if not (own := campaign.ownership):
        return []
    return [
        f"Costs include {own.years:g} year{'s' * (own.years != 1)} of replaced parts and of power, "
        f"at {own.price_per_kwh:g} a kWh and a PUE of {own.pue:g}."
    ]


def _flap_notes(flaps: "Flaps") -> list[str]:
    against = "beyond" if flaps.seconds > flaps.timeout_s else "within"
    return [
        f"Each link flaps {flaps.per_year:g} times a year for {flaps.seconds:g} s, which is "
        f"{against} NCCL's timeout of {flaps.timeout_s:.3g} s."
    ] * bool(flaps.per_year)


def _workload_row(workload: "AnyWorkload") -> list[str]:
    from fabricsearch.campaign.traffic import Mix, PlainTraffic

    if isinstance(workload, Mix):
        at_once = f"{text.listed(workload.together)} at once"
        return [workload.name, at_once, f"{workload.weight:g}", *[""] * 8]
    if isinstance(workload, PlainTraffic):
        sizes = f"{workload.weight:g}", f"{workload.gpus:,}", *[""] * 7
        return [
            workload.name,
            f"Plain traffic, with {workload.compute_s:g} s of computation",
            *sizes,
        ]
    model, parallel = workload.model, workload.parallel
    size = f"{model.layers} layers of {model.hidden:,}"
    size += f", {model.experts} experts" if model.experts else ""
    size += f", under {parallel.schedule}" * (parallel.schedule != "1f1b")
    degrees = parallel.tp, parallel.cp, parallel.pp, parallel.dp, parallel.fsdp, parallel.ep
    return [
        workload.name + (f" ({workload.copies} copies)" if workload.copies > 1 else ""),
        f"{size}, at {workload.gpu_tflops:g} TFLOP/s" if workload.gpu_tflops else size,
        f"{workload.weight:g}",
        *(f"{number:,}" for number in (workload.gpus, *degrees, workload.global_batch)),
    ]
