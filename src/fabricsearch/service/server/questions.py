"""Users' later questions: whether a pick is settled, and the scoring that settles it."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Coroutine, Iterable, Iterator, Mapping
from typing import TypeVar, cast

import msgspec
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.decision.filters import Question
from fabricsearch.decision.question import OUTDATED, Evidence, ScoringPlan
from fabricsearch.decision.records import Proposal, Standing
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.search.task import Task
from fabricsearch.service.common.errors import Conflict, Damaged, NoWorker, Revoked
from fabricsearch.service.common.versions import is_outdated
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.campaigns import Campaigns
from fabricsearch.service.server.evidence import Compute, Gathered, Gatherer
from fabricsearch.service.server.reuse.own import read_proposals
from fabricsearch.service.server.standings import note_standing, settled_questions
from fabricsearch.simulate.result import SCREENS, Result, Stage
from fabricsearch.store.base import Store, StoreFull
from fabricsearch.store.tasks import drop

T = TypeVar("T")

MOST_AT_ONCE = 256
"""Of one team's challengers at one server, however many questions it asks."""
_LEAST_AT_ONCE = 4
WEIGHED_AT_ONCE = 4
"""Of one team's campaigns at one server. No other evidence is held than theirs and what is kept."""
_UNNOTED = StoreFull, Revoked, Damaged, InputError
"""A campaign can do without the note of a standing."""
_EARLIER: dict[Stage, Iterable[Stage]] = {"screen": ["bound"], "fine": SCREENS}
"""The stages of which a wiring has one, when it is asked for at another. Finalists have `fine`."""
_RESULT = msgspec.json.Decoder(Result)


class _Running(Exception):
    """The campaign is searching, so no pick of it is settled."""


class Questions:
    """The work lasts only as long as its request. A repeat carries on from what was saved."""

    def __init__(self, campaigns: Campaigns, store: Store, compute: Compute) -> None:
        self._campaigns, self._store, self._compute = campaigns, store, compute
        self._gatherer = Gatherer(campaigns, store, compute)
        self._room = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(MOST_AT_ONCE))
        self._turns = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(WEIGHED_AT_ONCE)
        )

    async def standing(self, team: str | None, campaign: str, question: Question) -> Standing:
        """What the saved results leave to be scored. A running campaign's pick is never settled."""
        standing, _ = await self.standing_and_proposals(team, campaign, question)
        return standing

    async def standing_and_proposals(
        self, team: str | None, campaign: str, question: Question
    ) -> tuple[Standing, list[Proposal]]:
        """The same, with the proposals that it was worked out from."""
        try:
            owner = await self._team_if_ended(team, campaign)
            plan, proposals = await self._plan(owner, campaign, question, (), {})
        except Archived:
            return await self._once_archived(campaign, question)
        except _Running as refusal:
            return Standing(settled=False, problem=str(refusal)), []
        return plan.standing(), proposals

    async def settle(
        self,
        team: str | None,
        campaign: str,
        question: Question,
        tell: Callable[[Standing], object] = lambda _: None,
    ) -> Standing:
        """Score it, as users' evaluations. The answer is settled, or else has a `problem`."""
        standing, problems = Standing(settled=False), dict[str, tuple[Stage, str]]()

        async def score_in_turn(wanted: Iterator[tuple[Stage, str]]) -> None:
            nonlocal standing
            for stage, key in wanted:
                try:
                    async with self._room[owner]:
                        await self._score(campaign, stage, key)
                except Unbuildable as refusal:
                    problems[key] = stage, f"wiring {key}: {refusal}"
                scored = standing.scored + (key not in problems)
                tell(standing := replace(standing, left=standing.left - 1, scored=scored))

        try:
            owner, asked = await self._team_if_ended(team, campaign), Counter[Stage]()
            while True:
                plan, named = await self._plan(owner, campaign, question, problems, asked)
                standing = replace(plan.standing(), scored=standing.scored)
                if not plan.keys:
                    break
                wanted = [*((plan.stage, key) for key in plan.keys), *plan.alongside]
                asked.update(stage for stage, _ in wanted)
                tell(standing := replace(standing, left=len(wanted)))
                lanes = max(_LEAST_AT_ONCE, 3 * self._campaigns.evaluators() // 2)
                lanes, turns = min(lanes, MOST_AT_ONCE, standing.left), iter(wanted)
                await all_of([score_in_turn(turns) for _ in range(lanes)])
        except _Running as refusal:
            return Standing(settled=False, scored=standing.scored, problem=str(refusal))
        except Archived:
            kept, _ = await self._once_archived(campaign, question)
            return kept if kept.settled else replace(standing, problem=kept.problem)
        except (Conflict, NoWorker, Revoked, StoreFull) as refusal:
            return replace(standing, problem=str(refusal))
        if problems and standing.settled:
            stage, problem = next(iter(problems.values()))
            left = sum(each == stage for each, _ in problems.values())
            return replace(standing, settled=False, stage=stage, left=left, problem=problem)
        with contextlib.suppress(*_UNNOTED):  # Now, since archiving may find the store full.
            if (
                standing.settled
                and (await self._campaigns.status(None, campaign)).all_saved["final"]
            ):
                await note_standing(self._store, campaign, question, plan.standing(), named)
            if standing.scored and question != Question():
                await self._note_if_settled(campaign, Question())
        return standing

    async def score(self, campaign: str, task: Task) -> str:
        """Have one task scored within its team's share of this server, and return its key."""
        async with self._room[(await self._campaigns.header(None, campaign)).team]:
            return await self._campaigns.score(campaign, task)

    async def weigh(
        self, team: str, campaign: str, function: Callable[..., T], *arguments: object
    ) -> T:
        """Call a module's function in a child, with the campaign's evidence and its proposals."""
        async with self._turns[team]:
            proposals = await read_proposals(self._store, campaign)
            gathered = await self._gatherer.gathered(team, campaign)
            call = _with_evidence, function, gathered, proposals, *arguments
            return cast(T, await self._compute(team, *call))

    async def rechecked(self, team: str, campaign: str) -> set[str]:
        """The keys of its fine results."""
        async with self._turns[team]:
            gathered = await self._gatherer.gathered(team, campaign)
            if not gathered.segments:
                return _rechecked(gathered.later)
            return cast(set[str], await self._compute(team, _with_evidence, _rechecked, gathered))

    async def note_standings(self, team: str | None, campaign: str) -> None:
        """Before it is archived: its own question's, and those of the others that were settled."""
        if not (await self._campaigns.status(team, campaign)).all_saved["final"]:
            return
        with contextlib.suppress(*_UNNOTED):
            noted = [each.question for each in await settled_questions(self._store, campaign)]
            for typed in ({}, *filter(None, noted)):
                await self._note_if_settled(campaign, Question.read(**typed))

    async def _note_if_settled(self, campaign: str, question: Question) -> None:
        standing, proposals = await self.standing_and_proposals(None, campaign, question)
        if standing.settled:
            await note_standing(self._store, campaign, question, standing, proposals)

    async def _once_archived(
        self, campaign: str, question: Question
    ) -> tuple[Standing, list[Proposal]]:
        proposals = await read_proposals(self._store, campaign)
        upto, _ = await self._campaigns.extent(None, campaign)
        for each in await settled_questions(self._store, campaign):
            is_same = Question.read(**each.question).meaning() == question.meaning()
            if is_same and each.is_of(upto, proposals):
                if is_outdated((await self._campaigns.header(None, campaign)).simulators):
                    return replace(each.standing, settled=False, problem=OUTDATED), proposals
                return each.standing, proposals
        return Standing(settled=False, problem=str(Archived(campaign))), []

    async def _team_if_ended(self, team: str | None, campaign: str) -> str:
        status = await self._campaigns.status(team, campaign)
        if status.active:
            raise _Running("the campaign has not ended")
        return status.team

    async def _score(self, campaign: str, stage: Stage, key: str) -> None:
        line = await self._campaigns.lookup_first(
            None, campaign, _EARLIER.get(stage, ["fine"]), key
        )
        await self._campaigns.score(
            campaign, Task.for_a_question(stage, _RESULT.decode(line or b""))
        )

    async def _plan(
        self,
        team: str,
        campaign: str,
        question: Question,
        unscorable: Collection[str],
        asked: Mapping[Stage, int],
    ) -> tuple[ScoringPlan, list[Proposal]]:
        planned = await self.weigh(team, campaign, _planned, question, unscorable, asked)
        await self._team_if_ended(None, campaign)  # It may have been extended meanwhile.
        return planned


def _planned(
    evidence: Evidence,
    proposals: list[Proposal],
    question: Question,
    unscorable: Collection[str],
    asked: Mapping[Stage, int],
) -> tuple[ScoringPlan, list[Proposal]]:
    return evidence.plan(question, proposals, unscorable, asked), proposals


def _with_evidence(function: Callable[..., T], gathered: Gathered, *arguments: object) -> T:
    return function(gathered.whole(), *arguments)


def _rechecked(evidence: Evidence) -> set[str]:
    return set(evidence.rechecks["fine"])


async def all_of(works: list[Coroutine[None, None, T]]) -> list[T]:
    """The first failure ends the others, and is raised as it is."""
    tasks = list(map(asyncio.create_task, works))
    try:
        return await asyncio.gather(*tasks)
    finally:
        drop(tasks)
