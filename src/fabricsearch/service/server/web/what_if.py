"""Hold a campaign's pick against futures. Each is a campaign that derives from it.

The futures' searches go on if the caller leaves. The scores that compare them last only as long as
the request, as a question's do, and a repeat carries on from what was saved.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.capping import can_be_capped, capped
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.finalists import deciding
from fabricsearch.decision.futures.basis import Basis
from fabricsearch.decision.futures.records import Future, WhatIf
from fabricsearch.decision.futures.regret import Field, Need, field_of, needs, safest
from fabricsearch.decision.futures.seeds import start_of
from fabricsearch.decision.futures.usual import usual_futures
from fabricsearch.decision.outdated import lenient_notes
from fabricsearch.decision.question import Evidence
from fabricsearch.decision.records import Proposal, Status
from fabricsearch.fabric.design import CableList, Design, is_list_reference
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Genome
from fabricsearch.prose import text
from fabricsearch.report.progress import progress_line
from fabricsearch.search.task import Task
from fabricsearch.service.common.errors import Conflict, NotFound, NoWorker, Revoked
from fabricsearch.service.server.api.call import Call
from fabricsearch.service.server.api.deriving import (
    Derived,
    Stopped,
    check_finished,
    clear_outdated,
    has_moved_on,
    start,
    state_of,
)
from fabricsearch.service.server.api.origins import origin_of_future
from fabricsearch.service.server.api.question_routes import QUESTIONS, answering
from fabricsearch.service.server.last_what_if import note_what_if
from fabricsearch.service.server.questions import all_of
from fabricsearch.simulate.result import SCORED_STAGES, SCREENS, Result
from fabricsearch.store.base import StoreFull

T = TypeVar("T")

_POLL_S = 0.2
_RESULT = msgspec.json.Decoder(Result)
_REFUSALS = Conflict, InputError, NotFound, NoWorker, Revoked, StoreFull
_NO_MATTER = {"cluster": {"gpu_price"}} | dict.fromkeys(
    ("name", "search", "calibration", "derived"), True
)
"""Two futures that differ only in these share their results."""


@dataclass
class _Case:
    """Today's campaign or a future, at the GPU price that holds there."""

    name: str
    id: str
    question: Question
    notes: list[str] = field(default_factory=list)
    wirings: Field = field(default_factory=lambda: Field(None))
    refused: dict[str, str] = field(default_factory=dict)
    """Why the wirings with these keys cannot be built there. No refusal is saved."""
    problem: str | None = None
    """Why its best wiring is not settled."""


class WhatIfRequest:
    """One request's work. Without `futures` it tries the usual ones.

    A future has a GPU price only if its file states one.
    """

    def __init__(
        self, call: Call, question: Question, futures: Sequence[Campaign], evaluations: int = 0
    ) -> None:
        self._call, self._question, self._futures = call, question, futures
        self._evaluations, self._today = evaluations, call.id
        """The second is the ID of the campaign, or of its capped copy."""
        self._campaigns, self._questions = call.campaigns, call.request.app[QUESTIONS]
        self._cases: list[_Case] = []
        self._pick: Result | None = None
        self._first_pick = ""
        self._price = 0.0
        self._is_price_guessed = False
        self._saved: dict[str, tuple[int, int]] = {}
        """By campaign, its results when the request first saw it, and when it last did."""
        self._problem: str | None = None
        self._is_stopped = False
        self._basis: Basis | None = None
        self._doing, self._team = "settling today's pick", call.grant.team

    def progress(self) -> WhatIf:
        """What it is at now."""
        return WhatIf(doing=self._doing, scored=sum(now - was for was, now in self._saved.values()))

    async def answer(self) -> WhatIf:
        """It is settled, or else has a `problem`."""
        while True:
            self._problem, self._is_stopped = None, False
            try:
                await self._start_futures()
                await self._wait_for_searches()
                await self._compare()
                if await self._hand_back():
                    continue
            except _REFUSALS as refusal:
                self._problem = str(refusal)
                self._is_stopped = isinstance(refusal, NotFound | Stopped)
            answer, is_capped = self._answer(), self._today != self._call.id
            if answer.settled or not (
                self._basis and await has_moved_on(self._call, self._basis, is_capped)
            ):
                break
        if answer.today:
            with contextlib.suppress(*_REFUSALS):
                await note_what_if(self._call.backend.store, self._call.id, answer)
        return answer

    async def _start_futures(self) -> None:
        """They derive from the campaign itself, since its copy lacks all that is over the cap."""
        call, filters, self._cases = self._call, self._question.filters, []
        today, (status, basis) = await call.campaign(), await state_of(call)
        self._basis = basis
        if await call.in_child(can_be_capped, today, filters):
            self._today = await answering(call, self._question).copy()
        await self._status(self._today)
        await self._settle_the_pick()
        if not self._pick:
            raise Conflict("there is no recommendation")
        self._first_pick, self._doing = self._first_pick or self._pick.key, "starting the futures"
        futures, prices = self._futures, [each.cluster.gpu_price for each in self._futures]
        if not futures:
            futures = await call.in_child(usual_futures, today, self._pick.design.offer)
            prices = [None] * len(futures)
        await clear_outdated(call)
        (today, known), *others = await call.in_child(_as_asked, [today, *futures], filters)
        cases = [_Case("As asked", self._today, Question(self._price, filters))]
        for (future, notes), price in zip(others, prices, strict=True):
            question = Question(self._price if price is None else price, filters)
            cases.append(case := _Case(future.name, self._today, question))
            case.notes = [note for note in notes if note not in known]
            if (digest := _digest(future)) != _digest(today):
                priced = question.campaign_of(future)
                case.id = await self._start(status, priced, basis.of_future(digest))
        self._cases = cases

    async def _start(self, today: Status, future: Campaign, digest: str) -> str:
        """The ID of its campaign, which is made or resumed if need be."""
        is_new = False

        async def plan() -> Derived:
            nonlocal is_new
            is_new, terms = True, (future, self._price, today.wirings)
            seeds, planned = await self._weigh(today.id, _planned, *terms)
            return Derived(future.name, planned, await origin_of_future(self._call, planned, seeds))

        status = await start(self._call, today, digest, plan, self._evaluations)
        saved = status.all_saved.total()
        self._saved.setdefault(status.id, (0 if is_new else saved, saved))
        return status.id

    async def _wait_for_searches(self) -> None:
        waiting = {case.id: case for case in self._cases if case.id != self._today}
        while waiting:
            statuses = await asyncio.gather(*map(self._status, waiting))
            for status in (status for status in statuses if not status.active):
                check_finished(status)
            if running := [status for status in statuses if status.active]:
                first = running[0]
                others = f", and {len(running) - 1} more" * (len(running) > 1)
                why = f" ({first.message})" if first.message else ""
                self._doing = f"{waiting[first.id].name}{others}: {progress_line(first)}{why}"
                await asyncio.sleep(_POLL_S)
            waiting = {status.id: waiting[status.id] for status in running}

    async def _hand_back(self) -> bool:
        """Save in the campaign the pick or the safest wiring that only its capped copy has.

        Every later copy would lack it otherwise. Returns whether that has outdated this copy.
        """
        campaign, fields = self._call.id, [case.wirings for case in self._cases]
        if campaign == self._today or not self._pick:
            return False
        before = (await self._status(campaign)).wirings
        for key in {self._pick.key, *(safest(fields, self._pick.key) or ())[:1]}:
            if not await self._campaigns.lookup_first(None, campaign, SCREENS, key):
                with contextlib.suppress(Unbuildable):
                    await self._questions.score(campaign, await self._task(campaign, key))
        return (await self._status(campaign)).wirings > before

    async def _compare(self) -> None:
        """Each round's scores may unsettle a future's best, or today's pick."""
        changed, asked = {case.id for case in self._cases}, set[Need]()
        while changed:
            self._doing = "settling each future's best wiring"
            if asked and self._today in changed:
                await self._settle_the_pick()
            await all_of([self._settle(case) for case in self._cases if case.id in changed])
            if not self._pick:
                return
            await self._rate()
            fields = [case.wirings for case in self._cases]
            lacking = await self._call.in_child(needs, fields, self._pick.key)
            if lacking and asked.issuperset(lacking):
                raise Conflict("scores that were asked for have not been saved")
            asked.update(lacking)
            changed = {self._cases[need.place].id for need in lacking}
            self._doing = f"comparing the futures by {text.count(len(lacking), 'more score')}"
            await all_of([self._score(need) for need in lacking])

    async def _settle_the_pick(self) -> None:
        today, question = self._today, self._question
        standing = await self._questions.settle(None, today, question)
        self._problem = self._problem or standing.problem
        self._pick, price, self._is_price_guessed = await self._weigh(today, _pick_in, question)
        self._price = self._price or price

    async def _settle(self, case: _Case) -> None:
        case.problem = (await self._questions.settle(None, case.id, case.question)).problem

    async def _rate(self) -> None:
        """Only a wiring that is re-checked in some case is weighed in all."""
        keys: set[str] = set()
        for campaign in {case.id for case in self._cases}:
            await self._status(campaign)
            keys |= await self._questions.rechecked(self._team, campaign)

        async def rate(case: _Case) -> None:
            case.wirings = await self._weigh(case.id, field_of, case.question, keys)
            for key, problem in case.refused.items():
                case.wirings.rule_out(key, problem)

        await all_of(list(map(rate, self._cases)))

    async def _weigh(self, campaign: str, function: Callable[..., T], *arguments: object) -> T:
        return await self._questions.weigh(self._team, campaign, function, *arguments)

    async def _score(self, need: Need) -> None:
        """A wiring gets each earlier stage first, since estimates and plots go by those."""
        case = self._cases[need.place]
        stages = SCORED_STAGES[: SCORED_STAGES.index(need.stage) + 1]
        try:
            for stage in (each for each in stages if case.wirings.lacks(need.key, each)):
                task = replace(await self._task(case.id, need.key), stage=stage)
                if await self._questions.score(case.id, task) != need.key:
                    raise Unbuildable("stale", "its design gives another wiring there")
        except Unbuildable as refusal:
            case.refused[need.key] = str(refusal)
            if refusal.limit == "workers":
                self._problem = f"wiring {need.key}: {refusal}"

    async def _task(self, campaign: str, key: str) -> Task:
        for holder in dict.fromkeys([campaign, *(case.id for case in self._cases)]):
            if line := await self._campaigns.lookup_first(None, holder, ("screen", "fine"), key):
                result = _RESULT.decode(line)
                if holder == campaign:
                    return Task.for_a_question("screen", result)
                design = await self._carried(result.design, holder, campaign)
                return Task("screen", design, "user", challenger=not result.is_own)
        raise NotFound(f"no future has the wiring {key} any longer")

    async def _carried(self, design: Design, holder: str, campaign: str) -> Design:
        if not is_list_reference(design):
            return design
        csv = await self._campaigns.cable_list(None, holder, design.sha256)
        return await self._campaigns.store_design(
            None, campaign, CableList(csv, offer=design.offer)
        )

    async def _status(self, campaign: str) -> Status:
        status = await self._campaigns.status(None, campaign)
        saved = status.all_saved.total()
        self._saved[campaign] = self._saved.get(campaign, (saved,))[0], saved
        return status

    def _answer(self) -> WhatIf:
        problems = (f"under “{c.name}”, {c.problem}" for c in self._cases if c.problem)
        problem, pick = self._problem or next(problems, None), self._pick
        typed = self._question.typed()
        answer = replace(self.progress(), doing=None, question=typed, stopped=self._is_stopped)
        answer = replace(answer, basis=self._basis.searched if self._basis else "")
        if not (pick and self._cases and self._cases[0].wirings.best):
            return replace(answer, problem=problem or "there is no recommendation")
        today = self._cases[0].wirings
        safe, worst = safest([case.wirings for case in self._cases], pick.key) or ("", None)
        asked, *futures = (_future(case, pick.key, safe) for case in self._cases)
        return replace(
            answer,
            settled=not problem,
            problem=problem,
            is_price_guessed=self._is_price_guessed,
            pick=today.finals.get(pick.key, pick),
            earlier_pick=None if self._first_pick == pick.key else self._first_pick,
            today=asked,
            futures=futures,
            safest=today.finals.get(safe),
            worst_regret=worst,
        )


def _future(case: _Case, pick: str, safe: str) -> Future:
    wirings, regret = case.wirings, case.wirings.regret(pick)
    return Future(
        name=case.name,
        campaign=case.id,
        gpu_price=case.question.gpu_price or 0,
        best=wirings.best.result if wirings.best else None,
        pick=wirings.finals.get(pick),
        regret=regret,
        extra_cost=regret and regret * wirings.best_cost,
        safest_regret=wirings.regret(safe),
        problem=wirings.problems.get(pick) if regret is None else None,
        notes=case.notes,
    )


def _as_asked(campaigns: list[Campaign], filters: Filters) -> list[tuple[Campaign, list[str]]]:
    """Return each under any cap that it could keep, and with its warnings."""
    return [
        (capped(c, filters) if can_be_capped(c, filters) else c, _notes_of(c)) for c in campaigns
    ]


def _notes_of(campaign: Campaign) -> list[str]:
    from fabricsearch.simulate.workload.memory import memory_notes

    return [*lenient_notes(campaign), *memory_notes(campaign), *campaign.calibration]


def _digest(campaign: Campaign) -> str:
    values = campaign.model_dump(mode="json", exclude=_NO_MATTER)
    return hashlib.sha256(msgspec.json.encode(values, order="sorted")).hexdigest()


def _pick_in(
    evidence: Evidence, proposals: list[Proposal], question: Question
) -> tuple[Result | None, float, bool]:
    """The pick, the GPU price for regrets, and whether that is a guess.

    A guess is rounded, so that it stays the same as results are added.
    """
    filters, (fine, finals) = question.filters, evidence.rankings(question, proposals)
    if not (passing := deciding(fine, finals, filters).passing(filters)):
        return None, 0, False
    if fine.gpu_price is not None:
        return passing[0].result, fine.gpu_price, False
    return passing[0].result, float(f"{fine.guessed_price:.2g}"), True


def _planned(
    evidence: Evidence, proposals: list[Proposal], future: Campaign, price: float, wirings: int
) -> tuple[list[Genome], Campaign]:
    """It searches as today's campaign did, but on a budget of its own and with no other limit."""
    today, (fine, finals) = evidence.campaign, evidence.rankings(Question(price), proposals)
    search = today.search.model_validate(
        today.search.model_dump(include={"seed", "start_from_known"})
    )
    future = future.with_derived(search=search)
    seeds, budget = start_of(future, fine, finals.wirings, wirings)
    return seeds, future.with_derived(name=today.name, search=search.varied(evaluations=budget))
