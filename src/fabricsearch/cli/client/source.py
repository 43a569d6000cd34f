"""One campaign's records, wherever they are: on a service, in a run's folder or in an archive."""

import dataclasses
import re
import string
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import cached_property, partial
from itertools import chain
from operator import methodcaller
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar, cast, get_args

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.frame import to_frame
from fabricsearch.decision.capping import has_cooler_parts, is_copy_of
from fabricsearch.decision.claims import Claim
from fabricsearch.decision.filters import UNFILTERED, Filters, Question
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.decision.orders import Orders, with_order
from fabricsearch.decision.own import as_weighed
from fabricsearch.decision.proposed import with_its_design
from fabricsearch.decision.records import Front, Proposal, Standing, Status
from fabricsearch.fabric.design import CableList, Design, is_list_reference
from fabricsearch.report.exports.options import ExportFormat, ExportOptions
from fabricsearch.simulate.explanation import Outage, WorstPairs
from fabricsearch.simulate.result import (
    SCORED_STAGES,
    SCREENS,
    SIMULATOR,
    Result,
    ScoredStage,
    Selection,
    Stage,
)

if TYPE_CHECKING:
    from pandas import DataFrame

    from fabricsearch.campaign.model import Campaign
    from fabricsearch.report.diff import Diff
    from fabricsearch.report.dossier import Dossier
    from fabricsearch.report.exports.formats import Export
    from fabricsearch.report.overview import Overview
    from fabricsearch.report.recommendation import BillOfMaterials, Recommendation
    from fabricsearch.report.trials import Trials

T = TypeVar("T")
Tell = Callable[[Standing], object]
"""Is told how the settling of a question goes."""
FutureSource = str | Path | Mapping[str, Any]
OWN_QUESTION = Question()
_WHOLE_KEY, _KEYS_LISTED = 32, 5
_BY_PRECISION: tuple[Stage, ...] = "order", "bound", *SCORED_STAGES
_STANDING_TRIES = 5
_NOT_ITS_PARTS = (
    "That result was priced in another campaign, or under a cap on its order. This is its wiring"
    " with this campaign's prices and usual parts."
)


class Asked(NamedTuple):
    """The arguments of `try_futures`."""

    files: Sequence[FutureSource]
    question: Question
    evaluations: int
    tell: Callable[[WhatIf], object]


class Source(ABC):
    """What can be read of a campaign."""

    @abstractmethod
    def input(self) -> "Campaign":
        """The campaign file, with every default filled in."""

    @abstractmethod
    def status(self) -> Status:
        """How far it has got."""

    @abstractmethod
    def front(self, stage: Stage = "fine", upto: int | str | None = None) -> Front:
        """The front, now or as it was at a cursor."""

    @abstractmethod
    def stream(
        self, stage: Selection = None, after: int | str = 0
    ) -> Iterator[tuple[list[Result], str]]:
        """The results of each position, in order, with the cursor to resume from after them."""

    @abstractmethod
    def marked(self, stage: Stage = "fine") -> list[Result]:
        """The results of the textbook designs and of users' own."""

    @abstractmethod
    def verdicts(self) -> list[Result]:
        """Every final result, and every failed re-check."""

    @abstractmethod
    def orders(self) -> list[Result]:
        """The totals of every saved order."""

    @abstractmethod
    def saved_order(self, key: str) -> Result | None:
        """The whole order of the wiring with that key, if one is saved."""

    def save_order(self, key: str) -> Result | None:
        """Have that wiring ordered, and save the order. None if that cannot be done here."""
        return None

    def as_ordered(self, result: Result, saves: bool = True) -> Result:
        """The result with its wiring's whole order, if that is saved.

        One that is a solver's choice is saved first, if it `saves`, so that all exports agree.
        """
        order = self.saved_order(result.key)
        if saves and not order and result.may_cost_more:
            order = self.save_order(result.key)
        return with_order(result, order)

    @abstractmethod
    def proposals(self) -> list[Proposal]:
        """The names of users' own wirings, newest first."""

    @abstractmethod
    def cable_list(self, sha256: str) -> str:
        """The text of a user's cable list."""

    @abstractmethod
    def standing(self, question: Question = OWN_QUESTION) -> Standing:
        """Whether the pick at a GPU price and within filters is settled. This scores nothing."""

    @abstractmethod
    def settle(self, question: Question = OWN_QUESTION, tell: Tell = lambda _: None) -> Standing:
        """Score what that pick lacks. If that cannot be done here, the answer has a `problem`."""

    @abstractmethod
    def last_whatif(self) -> WhatIf | None:
        """The answer to the last what-if, if there has been one. This scores nothing."""

    @abstractmethod
    def futures(self) -> "Sequence[Source]":
        """Open its futures and capped copies."""

    def has(self, result: Result) -> bool:
        """Tell whether that very result was saved here, and not only its wiring."""
        saved = self.results(result.stage)
        return any((each.key, each.position) == (result.key, result.position) for each in saved)

    def try_futures(
        self,
        files: Sequence[FutureSource],
        question: Question = OWN_QUESTION,
        evaluations: int = 0,
        tell: Callable[[WhatIf], object] = lambda _: None,
    ) -> WhatIf:
        """As `whatif`, for a `Question`. `tell` is told how it goes."""
        return self._try_futures(Asked(files, question, evaluations, tell))

    def _try_futures(self, asked: Asked) -> WhatIf:
        raise InputError(f"{self._argument()} is open only for reading.")

    def whatif(
        self,
        *files: FutureSource,
        gpu_price: float | str | None = None,
        evaluations: int = 0,
        **filters: float | str | None,
    ) -> WhatIf:
        """The best known wiring and the pick's regret in each future, and the safest wiring.

        A future is a file's path or contents: a campaign for the same cluster, or only the fields
        that change. With none, the usual futures are tried. The filters are as in `pick`.
        """
        return self.try_futures(files, Question.read(gpu_price, **filters), evaluations)

    def answer(
        self, question: Question, stage: Stage = "fine", tell: Tell = lambda _: None
    ) -> "Overview":
        """An overview for one question, whose pick has been settled if that can be done."""
        stage = _picking(stage)
        if _has_standing(self.front(stage)):
            overview = self._overview_as_of(lambda: self.settle(question, tell))
            name = overview.standing and overview.standing.campaign
        else:  # An older simulator settles nothing, but its capped copy still has the answer.
            overview, is_capped = self.overview(stage), question.filters.max_order
            name = self.standing(question).campaign if is_capped and stage == "fine" else None
        if name:
            copy = self._copies[name] = self._capped_copy(name)
            return copy.answer(question, stage, tell).as_copy_of(overview)
        return overview.at_gpu_price(question.gpu_price)

    def holder_of(self, wiring: "Overview | Result | str") -> "Source":
        """The capped copy from which that answer or result came, or else this source."""
        if isinstance(wiring, Result):
            if not (wiring.position and (wiring.order_cost or has_cooler_parts(self.input()))):
                return self
            if self.has(wiring):
                return self
            holders = (each for each in self.futures() if each.has(wiring))
            return next((each for each in holders if is_copy_of(self.input(), each.input())), self)
        return self if isinstance(wiring, str) else self._copies.get(wiring.holder, self)

    def has_as_copy(self, other: "Source") -> bool:
        """Whether that is a capped copy which has answered for it."""
        return other in self._copies.values()

    @abstractmethod
    def _capped_copy(self, name: str) -> "Source":
        """The one that a standing names."""

    @cached_property
    def _copies(self) -> "dict[str, Source]":
        return {}

    def own_answer(self, stage: Stage = "fine") -> "Overview":
        """An overview for the campaign's own question. This scores nothing."""
        from fabricsearch.report.provisional import has_grown

        overview = self.overview(_picking(stage))
        if _has_standing(overview.front) and has_grown(overview):
            return self._overview_as_of(self.standing)
        return overview

    def pick(
        self, gpu_price: float | str | None = None, **filters: float | str | None
    ) -> "Recommendation":
        """The recommended wiring and the shortlist, as `shortlist` gives them.

        The filters are those of `Filters`, as numbers or as text such as `300k`. What the pick
        lacks is scored first, where it can be.
        """
        from fabricsearch.report.recommendation import recommendation

        question = Question.read(gpu_price, **filters)
        overview, within = self.answer(question), question.filters
        return recommendation(overview, within, self.claims_in(overview, within))

    def claims_in(self, overview: "Overview", filters: Filters = UNFILTERED) -> list[Claim]:
        """The offers' claims, each with the value at which that overview's winner changes."""
        from fabricsearch.report.claims import has_claims

        return self._weigh_claims(overview, filters) if has_claims(overview.campaign) else []

    def bill(self, wiring: Result | str = "recommended") -> "BillOfMaterials":
        """The bill of materials of a result, of a key's first digits, or of a shortlist's role."""
        from fabricsearch.report.recommendation import bill_of_materials

        result, notes = (holder := self.holder_of(wiring))._meant(wiring)
        return bill_of_materials(holder.input(), holder.as_ordered(result), notes)

    def export(
        self,
        wiring: Result | str = "recommended",
        format: ExportFormat = "bom",
        out: str | Path | None = None,
        **options: Any,
    ) -> "Export":
        """The files of the export command, which are also written if `out` is given.

        The wiring is as in `bill`, and the options are those of `ExportOptions`.
        """
        from fabricsearch.cli.destination import write_export
        from fabricsearch.report.as_saved import as_saved
        from fabricsearch.report.exports.formats import export

        for given, known in ([format], get_args(ExportFormat)), (options, ExportOptions._fields):
            if unknown := [name for name in given if name not in known]:
                raise InputError(f"{unknown[0]!r} is none of {', '.join(known)}.")
        result, notes = (holder := self.holder_of(wiring))._meant(wiring)
        quote, result = as_saved(holder.input(), result), holder.as_ordered(result)
        exported = export(*quote, format, ExportOptions(**options), result)
        if out is not None:
            write_export(exported, Path(out))
        return exported._replace(notes=[*exported.notes, *notes])

    def explain(self, wiring: Result | str = "recommended", stress: bool = False) -> "Dossier":
        """What the explain command shows of a wiring, which is as in `bill`."""
        holder = self.holder_of(wiring)
        return holder._explain(holder._meant(wiring)[0], stress)

    def diff(
        self, other: "Source", gpu_price: float | str | None = None, **filters: float | str | None
    ) -> "Diff":
        """What differs from another campaign, with each pick's final scores under the other.

        The question is as in `pick`, and is settled in both first. Nothing else is saved.
        """
        question = Question.read(gpu_price, **filters)
        return self.diff_in(other, question, [each.answer(question) for each in (self, other)])

    def diff_in(self, other: "Source", question: Question, both: "Sequence[Overview]") -> "Diff":
        """The same, given their answers to the question."""
        from fabricsearch.report.diff import diff_of, held, with_both_picks

        a, b = (held(overview, question.filters) for overview in both)
        a, b = (
            own._replace(
                side=replace(own.side, pick=own.side.pick and source._whole(own.side.pick))
            )
            for source, own in ((self, a), (other, b))
        )
        sides = _simulated([partial(with_both_picks, a, b), partial(with_both_picks, b, a)])
        return diff_of(a, b, *sides)

    def _meant(self, wiring: Result | str) -> tuple[Result, list[str]]:
        """The saved result with its whole design, and what its buyer must know."""
        from fabricsearch.report.as_saved import saved_notes
        from fabricsearch.report.provisional import provisional_notes

        name, notes = wiring if isinstance(wiring, str) else wiring.key, []
        role, _, offer = name.partition("@")
        if not _is_key(role):
            overview = self.answer(OWN_QUESTION)
            name = with_role(overview, role, UNFILTERED, offer).key
            notes = provisional_notes(overview)
        result = self.named(name)
        if (
            isinstance(wiring, Result)
            and not self.has(wiring)
            and _totals(wiring) != _totals(result)
        ):
            notes.append(_NOT_ITS_PARTS)
        return result, notes + saved_notes(result, self.proposals())

    def _explain(self, result: Result, stress: bool) -> "Dossier":
        from fabricsearch.report.as_saved import as_saved
        from fabricsearch.report.study import study

        quote, saved = as_saved(self.input(), result), self.as_ordered(result, saves=False)
        return _simulated([partial(study, *quote, stress, saved=saved)])[0]

    def outage(
        self,
        down: str | Sequence[str],
        wiring: Result | str = "recommended",
        stage: ScoredStage = "screen",
    ) -> Outage:
        """Each job's step while what is named is `down`, as by `evaluate --down`."""
        return self._outage([down] if isinstance(down, str) else down, wiring, stage)

    def _outage(self, items: Sequence[str], wiring: Result | str, stage: ScoredStage) -> Outage:
        return cast(Outage, self._tried(wiring, methodcaller("outage", items, stage)))

    def worst_pairs(self, wiring: Result | str = "recommended") -> WorstPairs:
        """The worst two switches to lose together that are found."""
        return cast(WorstPairs, self._tried(wiring, methodcaller("worst_pairs")))

    def _tried(self, wiring: Result | str, ask: "Callable[[Trials], T]") -> T:
        from fabricsearch.report.trials import tried

        holder = self.holder_of(wiring)
        result = holder.named(wiring if isinstance(wiring, str) else wiring.key)
        saved = holder.as_ordered(result, saves=False)
        return _simulated([partial(tried, ask, holder.input(), saved)])[0]

    def results(self, stage: Selection = None, after: int | str = 0) -> Iterator[Result]:
        """The results of one stage, of `all`, or else of screen and fine, after a cursor."""
        for together, _ in self.stream(stage, after):
            yield from together

    def first_results(self, keys: Collection[str]) -> list[Result]:
        """The bounds and screens of those wirings."""
        return [r for stage in SCREENS for r in self.results(stage) if r.key in keys]

    def segments(self) -> list[tuple[int, str]]:
        """The last position and the digest of each checkpoint of its search, while that runs."""
        return []

    def has_results(self) -> bool:
        """Whether its fronts and results can be asked for yet."""
        return True

    def contenders(self, stage: Stage = "fine") -> list[Result]:
        """The results that some filters or some GPU price could make the recommended one."""
        from fabricsearch.decision.point import points
        from fabricsearch.decision.ranking import Ranking

        ranking = Ranking(self.input(), points(Orders(self.orders()).payable(self.results(stage))))
        return [point.result for point in ranking.contenders()]

    def frame(self, stage: Selection = None) -> "DataFrame":
        """The results as a pandas data frame."""
        return to_frame(self.results(stage))

    def overview(self, stage: Stage = "fine") -> "Overview":
        """What it takes to show and judge one of this campaign's fronts."""
        from fabricsearch.report.overview import (
            Overview,
            needs_screen_front,
            other_stage,
            weighs_all,
        )

        status = self.status()  # First, so that `done` vouches for the front.
        proposals = self.proposals()
        weighed = self.results if weighs_all(status, stage) else self.contenders
        needs_screen = needs_screen_front(status, stage, proposals)
        return Overview(
            self.input(),
            status,
            front=self.front(stage),
            marked=self.marked(stage),
            other_marked=self.marked(other_stage(stage)),
            screen_front=self.front("screen").members if needs_screen else [],
            proposals=proposals,
            every_result=list(weighed(stage)),
            is_only_files=not self._has_store(),
            verdicts=self.verdicts(),
            orders=self.orders(),
            argument=self._argument(),
        )

    def whole_overview(self, stage: Stage = "fine") -> "Overview":
        """The own answer with the text of its cable lists, which a report needs to study them."""
        return self.completed(self.own_answer(stage))

    def completed(self, overview: "Overview") -> "Overview":
        """One of its overviews, with the text of its cable lists and the layouts of its orders."""
        own = [*map(self._whole, overview.marked)]
        whole = {result.key: result.design for result in own}
        members = [replace(m, design=whole.get(m.key, m.design)) for m in overview.front.members]
        front = replace(overview.front, members=members)
        verdicts = [*map(self._whole, overview.verdicts)]
        if overview.status.archived:
            orders = [self.saved_order(each.key) or each for each in overview.orders]
        else:  # There may be thousands.
            keys = {each.key for each in overview.orders}
            orders = [each for each in self.results("order") if each.key in keys] if keys else []
        return dataclasses.replace(
            overview, front=front, marked=own, verdicts=verdicts, orders=orders
        )

    def design(self, key: str) -> Design:
        """The whole design whose key begins with these digits, or of a role on the shortlist."""
        from fabricsearch.report.as_saved import design_as_saved

        return design_as_saved(self.input(), self.named(key))

    def named(
        self,
        name: str,
        filters: Filters | None = None,
        gpu_price: float | None = None,
        stage: Stage = "fine",
    ) -> Result:
        """The result with that key or role, perhaps `@` an offer, and its whole design.

        The options are a shortlist's.
        """
        name, _, offer = name.partition("@")
        if _is_key(name):
            result = self._find(name.lower())
            if offer and offer != (own := self.input().offer_named(result.design.offer)):
                whose = f"the offer {own}" if own else "no offer"
                raise InputError(
                    f"{name} was saved under {whose}. Under {offer} it has another key: give its"
                    " design and that offer to `score`."
                )
        else:
            overview = self.overview(_picking(stage)).at_gpu_price(gpu_price)
            result = with_role(overview, name, filters or UNFILTERED, offer)
        return self._whole(self._with_its_design(result))

    def complete(self, design: Design) -> Design:
        """The design with its text filled in, if it is a cable list that is named by its hash."""
        if is_list_reference(design):
            return CableList(csv=self.cable_list(design.sha256), offer=design.offer)
        return design

    def _overview_as_of(self, take_standing: Callable[[], Standing]) -> "Overview":
        """The fine overview of the results and proposals that a new standing has weighed.

        A standing does not name its proposals, so it is taken again if they changed meanwhile.
        """
        proposals = self.proposals()
        for _ in range(_STANDING_TRIES):
            before, standing, proposals = proposals, take_standing(), self.proposals()
            if not standing.settled or as_weighed(before) == as_weighed(proposals):
                break
        else:
            standing = Standing(settled=False)
        if standing.campaign:
            return dataclasses.replace(self.overview(), standing=standing)
        return self.overview().as_of(standing, proposals)

    def _weigh_claims(self, overview: "Overview", filters: Filters) -> list[Claim]:
        from fabricsearch.report.claims import trials, weighed

        whole = (
            t._replace(wirings=[*map(self._whole, t.wirings)]) for t in trials(overview, filters)
        )
        return _simulated([partial(weighed, trial) for trial in whole])

    def _whole(self, result: Result) -> Result:
        return replace(result, design=self.complete(result.design))

    def _with_its_design(self, result: Result) -> Result:
        """Only the results of a key that a user has proposed can differ in their designs."""
        if all(each.key != result.key for each in self.proposals()):
            return result
        if order := self.saved_order(result.key):
            return with_its_design(result, [order])
        marked = chain.from_iterable(map(self.marked, SCORED_STAGES))
        return with_its_design(result, chain(self.first_results([result.key]), marked))

    def _argument(self) -> str:
        """What commands call it, if not by its ID."""
        return ""

    def _has_store(self) -> bool:
        return True

    def _saved(self, stage: Stage, key: str) -> Result | None:
        return next((result for result in self.results(stage) if result.key == key), None)

    def _find(self, start: str) -> Result:
        """Return the most precise result of the one wiring whose key begins with `start`.

        Only a whole key spares the reading of every result, in which another may begin alike.
        """
        found: dict[str, Result] = {}
        for results in self._likeliest_first():
            alike = [*(each for each in results if each.key.startswith(start)), *found.values()]
            found = {result.key: result for result in sorted(alike, key=_precision)}
            if found and len(start) == _WHOLE_KEY:
                break
        if len(found) > 1:
            some = ", ".join(list(found)[-_KEYS_LISTED:])
            raise InputError(f"{len(found):,} keys begin with {start}. Give more digits: {some}.")
        if not found:
            is_gone = self._has_store() and self.status().archived
            advice = " The campaign is archived, so ask its archive's file." if is_gone else ""
            raise InputError(f"No result has a key that begins with {start}.{advice}")
        [(key, result)] = found.items()
        unread = _BY_PRECISION[: _precision(result) : -1] if len(start) == _WHOLE_KEY else ()
        return next(filter(None, (self._saved(stage, key) for stage in unread)), result)

    def _likeliest_first(self) -> Iterator[Iterable[Result]]:
        yield chain.from_iterable(self.front(stage).members for stage in SCORED_STAGES)
        yield chain.from_iterable(map(self.marked, SCORED_STAGES))
        if self.status().archived:
            yield chain.from_iterable(map(self.contenders, SCORED_STAGES))
            yield self.verdicts()
            yield self.orders()
        else:
            yield self.results("all")


def with_role(overview: "Overview", role: str, filters: Filters, offer: str = "") -> Result:
    """The one finalist that has a role on the shortlist, or on that of one offer's wirings.

    An offer's recommended wiring is the one on which the offers are compared.
    """
    from fabricsearch.decision.offers import best_by_offer
    from fabricsearch.decision.shortlist import shortlist

    ranking = overview.ranking_for(filters)
    finalists = shortlist(ranking.of_offer(offer), filters)
    if _words(role) == ["recommended"] and (best := best_by_offer(ranking, filters).get(offer)):
        return best.result
    found = [each.result for each in finalists if role in each.roles]
    found = found or [each.result for each in finalists if _words(role) in map(_words, each.roles)]
    if len(found) > 1:
        keys = ", ".join(result.key for result in found)
        raise InputError(f"{len(found)} wirings have the role {role}. Give one's key: {keys}.")
    if not found:
        raise InputError(f"No wiring on the shortlist is the {role}. `shortlist` shows them.")
    return found[0]


def _simulated(works: list[Callable[[], T]]) -> list[T]:
    """Do them on this machine's cores, in processes that load the kernels in place of this one."""
    from fabricsearch.service.pool.kernels import with_kernels
    from fabricsearch.service.system.lifetime import map_in_parallel
    from fabricsearch.service.system.resources import usable_cores

    return map_in_parallel(usable_cores(), partial(with_kernels, stage="final"), works)


def _precision(result: Result) -> int:
    return _BY_PRECISION.index(result.stage)


def _picking(stage: Stage) -> Stage:
    """Finalists alone may lack a question's best. Fine overviews rank by final scores too."""
    return "fine" if stage == "final" else stage


def _has_standing(front: Front) -> bool:
    return front.simulator == SIMULATOR["fine"]


def _totals(result: Result) -> tuple[float | None, float | None]:
    return result.cost, result.order_cost


def _is_key(name: str) -> bool:
    return set(name) <= set(string.hexdigits)


def _words(role: str) -> list[str]:
    return re.findall(r"[^\W_]+", role.lower())
