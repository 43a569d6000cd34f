"""A partition's decisions, for one epoch. It has no sockets and no clock."""

from collections.abc import Collection
from functools import partial
from typing import NamedTuple

import msgspec

from fabricsearch.fabric.design import Design, is_list_reference
from fabricsearch.service.common.settings import Counters
from fabricsearch.service.common.timing import SHORT_TERM_S, TERM_S, Terms
from fabricsearch.service.log import layout
from fabricsearch.service.log.asked import asked_key, is_open
from fabricsearch.service.log.batch import identity, row_and_line
from fabricsearch.service.log.blobs import part_key
from fabricsearch.service.log.lane import Landed
from fabricsearch.service.log.records import Head, encode
from fabricsearch.service.log.validation import is_key
from fabricsearch.service.server.partition.state import (
    CampaignState,
    ControlGuard,
    Holder,
    Pending,
    Unchecked,
    is_bound,
    stored,
)
from fabricsearch.service.wire.protocol import (
    Answer,
    Busy,
    Claim,
    Closed,
    Go,
    Hold,
    Invalid,
    Release,
    Submit,
    ToPartition,
)
from fabricsearch.simulate.result import Result
from fabricsearch.store.base import MAX_OPERATIONS, Guard, Transaction

COMMIT_BYTES = 704 * 1024
"""As stored. One result may come on top of it."""
COMMIT_CAMPAIGNS = 60
_MOST_GUARDS = MAX_OPERATIONS - 2
"""A commit has one for its head, two for each campaign, and one for each worker's token."""
GRACE_S = 0.6
"""How long a new owner grants nothing, while workers tell it of the claims that they hold."""
IDLE_S = 60.0
_MOST_IDLE = 256

_RESULT = msgspec.json.Decoder(Result)


class _Part(NamedTuple):
    state: CampaignState
    results: list[Pending]
    totals: tuple[int, int]


class Partition:
    """Answers claims, and gathers submissions into one fenced commit at a time.

    The shell sends `answers`, and reads the control record of each campaign in `to_read`,
    followed by its lane until that has once been read. It looks up each key in `to_check`.
    """

    def __init__(
        self,
        number: int,
        partitions: int,
        epoch: int,
        opens_at: float,
        counters: Counters,
    ) -> None:
        self.number = number
        self.lane_of = partial(layout.lane_in, partition=number, partitions=partitions)
        self.answers: list[tuple[str, Answer]] = []
        self.to_read: list[tuple[str, bool]] = []
        self.to_check: list[Unchecked] = []
        self.has_backlog = False
        """Whether the last commit was too full to take all that was pending."""
        self.tokens: set[Guard] = set()
        """Of the workers whose results are in the last commit."""
        self.terms = Terms()
        self._head = Head(epoch, 0)
        self._opens_at = opens_at
        self._counters = counters
        self._early: list[tuple[str, Claim]] = []
        self._states: dict[str, CampaignState] = {}
        self._lapsed: dict[str, dict[bytes, Holder]] = {}
        """The claims of campaigns that have gone idle, so that repeats are still counted."""
        self._committing: dict[str, _Part] = {}

    def receive(
        self, worker: str, message: ToPartition, now: float, token: Guard | None = None
    ) -> None:
        if not (0 <= message.attempt < 2**64 and is_key(message.key)):
            self.answers.append((worker, Invalid(message.attempt, "bad key or attempt number")))
            return
        state = self._states.get(message.campaign)
        if state is None:
            state = self._states[message.campaign] = CampaignState(now)
            state.claims = self._lapsed.pop(message.campaign, {})
            self.to_read.append((message.campaign, True))
        elif not state.stale and not state.is_running:
            self._doubt(message.campaign)  # It may have been extended since.
        state.used_at = now
        if isinstance(message, Release):  # It must not overtake a claim that is still waiting.
            state.waiting.pop((Claim, message.attempt), None)
            self._early = [pair for pair in self._early if pair[1].attempt != message.attempt]
        self._take(state, worker, message, now, token)

    def offers_read(self, campaign: str, names: list[str]) -> None:
        """A lone offer need not be named."""
        self._states[campaign].offers = {*names, ""} if len(names) == 1 else names

    def lane_read(self, campaign: str, landed: list[Landed]) -> None:
        self._states[campaign].load(landed)

    def control_read(self, campaign: str, control: ControlGuard | None, now: float) -> None:
        """Carry on with the campaign. `control` is None if it is gone, damaged or outdated."""
        state = self._states[campaign]
        state.control, state.stale = control, False
        state.has_lane = state.has_lane or control is not None
        state.is_running = bool(control and control.admits(user=False))
        if campaign not in self._committing:
            self._turn_away(state)
        waiting, state.waiting = list(state.waiting.values()), {}
        for worker, message, token in sorted(waiting, key=lambda each: isinstance(each[1], Claim)):
            self._handle(state, worker, message, now, token)

    def checked(self, result: Unchecked, is_found: bool, now: float) -> None:
        if not is_found:
            self._counters.results_refused += isinstance(result.refusal, Invalid)
            self.answers.append((result.worker, result.refusal))
        elif state := self._states.get(result.submit.campaign):
            state.asked.add(result.key)
            self._take(state, result.worker, result.submit, now, result.token)

    def tick(self, now: float) -> None:
        if self._early and now >= self._opens_at:
            early, self._early = self._early, []
            for worker, claim in early:
                self.receive(worker, claim, now)
        for campaign, state in list(self._states.items()):
            if now > state.used_at + IDLE_S and not (state.stale or state.has_news()):
                del self._states[campaign]
                if state.claims:
                    self._lapsed[campaign] = state.claims
                if len(self._lapsed) > _MOST_IDLE:
                    del self._lapsed[next(iter(self._lapsed))]

    def begin_commit(self) -> Transaction | None:
        """The next commit, which must end in `committed` or `refused` before another begins.

        Its first guard and its first write are the head. Each batch's key must be free.
        """
        key = layout.head(self.number)
        next_head = Head(self._head.epoch, self._head.sequence + 1)
        guards, puts = [Guard(key, encode(self._head))], [(key, encode(next_head))]
        room_bytes, self.tokens = COMMIT_BYTES, set()
        for campaign, state in list(self._states.items()):
            if room_bytes <= 0 or len(self._committing) == COMMIT_CAMPAIGNS:
                break
            if state.stale or state.control is None or not state.has_news():
                continue
            if (most_tokens := _MOST_GUARDS - len(guards) - 2) <= len(self.tokens):
                room_bytes = 0
                break
            results, batch = state.next_batch(room_bytes, self.tokens, most_tokens)
            self.tokens.update(result.token for result in results if result.token)
            place = layout.batch(campaign, self.lane_of(campaign), state.next_sequence)
            put = batch.stored_at(place)
            room_bytes = room_bytes - len(put[1]) if len(results) == len(state.pending) else 0
            guards += [state.control.guard, Guard(place, None)]
            puts.append(put)
            if state.control.record.state != "running":
                puts.append((layout.named(layout.ADDED_TO, campaign), encode(None)))
            self._committing[campaign] = _Part(state, results, state.totals())
            self._states[campaign] = self._states.pop(campaign)  # The others go first next time.
        self.has_backlog = room_bytes <= 0
        return Transaction([*guards, *self.tokens], puts) if self._committing else None

    def committed(self, position: int) -> None:
        """The commit is durable, so acknowledge it."""
        self._head = Head(self._head.epoch, self._head.sequence + 1)
        for state, results, totals in self._committing.values():
            self._counters.results_saved += len(results)
            self._counters.repeats += totals[0] - state.totals_saved[0]
            self._counters.disagreements += totals[1] - state.totals_saved[1]
            state.next_sequence, state.totals_saved = state.next_sequence + 1, totals
            for result in results:
                row = state.save(result, position)
                if result.user:
                    state.asked.discard(result.user.key)
                for attempt, worker in result.waiters.items():
                    self.answers.append((worker, stored(row, attempt)))
            if not state.stale and not state.is_running:
                self._turn_away(state)
        self._committing = {}

    def refused(self, lapsed: Collection[Guard] = ()) -> None:
        """The head is still ours, so a control record has changed, or some `tokens` have lapsed."""
        for state in self._states.values() if lapsed else ():
            for key, result in list(state.pending.items()):
                if result.token in lapsed:
                    del state.pending[key]
                    self.answers += [(w, Busy(attempt)) for attempt, w in result.waiters.items()]
        for campaign, part in self._committing.items():
            if not part.state.stale:
                self._doubt(campaign)
        self._committing = {}

    def _take(
        self,
        state: CampaignState,
        worker: str,
        message: ToPartition,
        now: float,
        token: Guard | None,
    ) -> None:
        if state.stale:
            state.waiting[type(message), message.attempt] = worker, message, token
        else:
            self._handle(state, worker, message, now, token)

    def _doubt(self, campaign: str) -> None:
        self._states[campaign].stale = True
        self.to_read.append((campaign, not self._states[campaign].has_lane))

    def _turn_away(self, state: CampaignState) -> None:
        """Drop what the control record no longer admits."""
        for key, result in list(state.pending.items()):
            if not (state.control and state.control.admits(bool(result.user), result.leased_at)):
                del state.pending[key]
                state.claims.pop(key, None)
                self.answers += [(w, Closed(attempt)) for attempt, w in result.waiters.items()]
            elif result.user and state.must_check(result.user):
                del state.pending[key]
                self.to_check.append(result.user)
        if not (state.control and state.control.admits(user=True)):
            state.repeated, state.disagreements = state.totals_saved

    def _handle(
        self,
        state: CampaignState,
        worker: str,
        message: ToPartition,
        now: float,
        token: Guard | None,
    ) -> None:
        key = identity("screen" if message.stage == "bound" else message.stage, message.key)
        answer: Answer | None = None
        if isinstance(message, Submit):
            answer = self._submit(state, key, worker, message, token)
        elif isinstance(message, Claim):
            answer = self._claim(state, key, worker, message, now)
        elif not state.answering(key, message.stage):
            holder = state.claims.get(key)
            if holder is None or holder.attempt == message.attempt:
                state.claims.pop(key, None)
                if isinstance(message, Hold):
                    state.claims[key] = Holder(worker, message.attempt, now)
        if answer is not None:
            self.answers.append((worker, answer))

    def _claim(
        self, state: CampaignState, key: bytes, worker: str, claim: Claim, now: float
    ) -> Answer | None:
        if row := state.answering(key, claim.stage):
            return stored(row, claim.attempt)
        if not (state.is_running or (state.control and state.control.admits(claim.user))):
            return Closed(claim.attempt)
        if now < self._opens_at:
            self._early.append((worker, claim))
            return None
        if key in state.pending:
            return Busy(claim.attempt)
        holder = state.claims.get(key)
        if holder is not None and holder.attempt != claim.attempt:
            term_s = SHORT_TERM_S if claim.is_awaited else TERM_S
            if not self.terms.lapsed(holder.worker, holder.renewed_at, now, term_s):
                return Busy(claim.attempt)
            state.count_repeat(claim.attempt, holder.attempt)
        state.claims[key] = Holder(worker, claim.attempt, now)
        return Go(claim.attempt)

    def _submit(
        self, state: CampaignState, key: bytes, worker: str, submit: Submit, token: Guard | None
    ) -> Answer | None:
        if state.control is None or state.control.record.archived:
            return Closed(submit.attempt)
        if (pending := state.pending.get(key)) and pending.waiters.get(submit.attempt) == worker:
            return None  # Checking each repeat would make a slow commit slower.
        try:
            result = _RESULT.decode(submit.result)
            if result.key != submit.key or result.stage != submit.stage:
                raise ValueError("it is for another stage or key")
            if state.offers and result.design.offer not in state.offers:
                raise ValueError("it names none of its campaign's offers")
            bound = state.answering(key, "bound") if result.stage == "screen" else None
            if result.after_bound != bool(bound):
                result = msgspec.structs.replace(result, after_bound=bool(bound))
            row, line = row_and_line(result, submit.attempt)
        except (ValueError, msgspec.MsgspecError) as error:
            self._counters.results_refused += 1
            return Invalid(submit.attempt, str(error))
        if first := state.answering(key, submit.stage):
            state.compare(first, row)
            return stored(first, submit.attempt)
        if pending:
            if is_bound(pending.row) and not is_bound(row):
                return Busy(submit.attempt)
            state.compare(pending.row, row)
            pending.waiters[submit.attempt] = worker
            return None
        user = None
        if result.source == "user":
            request = asked_key(submit.campaign, result.stage, result.design)
            user = Unchecked(request, worker, submit, Closed(submit.attempt), token, is_open)
        if not state.control.admits(bool(user), submit.leased_at):
            return Closed(submit.attempt)
        if user and state.must_check(user):
            self.to_check.append(user)
        elif (part := _last_written(submit.campaign, result.design)) and part not in state.asked:
            refusal = Invalid(submit.attempt, "it names a cable list that is not stored")
            self.to_check.append(Unchecked(part, worker, submit, refusal, token))
        else:
            waiters = {submit.attempt: worker}
            state.pending[key] = Pending(row, line, user, waiters, submit.leased_at, token)
            if bound:
                state.check_agreement(bound, row)
        return None


def _last_written(campaign: str, design: Design) -> bytes | None:
    """The key that shows a cable list to be stored whole, if the design names one by its hash."""
    if is_list_reference(design):
        return part_key(campaign, design.sha256, 0)
    return None
