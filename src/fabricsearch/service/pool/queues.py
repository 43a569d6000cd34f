"""Which step each evaluator does next. It has no processes and no clock."""

from collections import Counter, deque
from dataclasses import dataclass, field

from fabricsearch.service.pool.job import Job, Step

AHEAD_S = 0.035
"""An evaluator is sent steps until it has this much work, so it never waits for the agent."""
REST_S = 0.005
"""The agent sleeps this long when it can, as answers cost it less when they come together."""
_MOST_AHEAD, _AMPLE_STEPS, _AMPLE_SHARE = 12, 3, 0.65
_OPENING_S = 0.1
_PATIENCE_S = 0.5
"""How long a task waits for the evaluator that has its wiring, while others have work to do."""
_SET_UP_S = 3.0
"""How long a team's tasks wait for one evaluator to set up a campaign, which others then copy."""
_CLAIM_S = 0.05
"""The pool holds this much work for each evaluator, to do while claims are on their way."""
_MOST_TASKS_EACH = 16
_FEW_HOLDERS = 4
_SAMPLES = 20
_MOST_MEANS = 1000


@dataclass(slots=True, eq=False)
class Task:
    job: Job
    """Its next or present step."""
    team: str = ""
    urgent: bool = False
    home: "Seat | None" = None
    """Where its wiring was built, or where it is held."""
    queued_at: float = 0
    expected_s: float = 0


@dataclass(slots=True, eq=False)
class Seat:
    """An evaluator's steps that have had no answer yet, and what it keeps."""

    sent: deque[Task] = field(default_factory=deque)
    ahead_s: float = 0
    holds: Task | None = None
    last_piece: Job | None = None
    forget: list[int] = field(default_factory=list)
    is_dismissed: bool = False
    """Whether the pool has ended its evaluator for having no use for it."""

    def has_room(self) -> bool:
        return not self.sent or (self.ahead_s < AHEAD_S and len(self.sent) < _MOST_AHEAD)

    def is_nearly_free(self) -> bool:
        """Whether waiting for it is quicker than opening a wiring on another."""
        return not self.sent or (self.ahead_s < _OPENING_S and not self.sent[-1].job.piece)

    def give(self, task: Task) -> None:
        self.ahead_s = task.expected_s + (self.ahead_s if self.sent else 0)
        self.sent.append(task)

    def answered(self) -> Task:
        task = self.sent.popleft()
        self.ahead_s -= task.expected_s
        return task


class Queues:
    """Pieces go first, then urgent tasks, then scores where their wirings are, and then keys.

    Each paused score keeps a process. So once there are as many as cores, and more than a few, a
    team that has one starts no more scores.
    """

    def __init__(self, cores: int) -> None:
        self.holders: Counter[str] = Counter()
        """By team."""
        self.held_back: dict[int, Task] = {}
        self._cores = cores
        self._pieces: dict[int, Task] = {}
        self._urgent: dict[int, Task] = {}
        self._to_score: dict[int, Task] = {}
        self._to_key: dict[int, Task] = {}
        self._means_s: dict[tuple[bytes, Step], float] = {}
        self._step_s = _CLAIM_S
        self._met: dict[bytes, None] = {}
        self._setting_up: dict[str, Task] = {}
        """By team: the first task of a campaign that is new here, until it has been keyed."""

    @property
    def capacity(self) -> int:
        """The tasks that keep every core busy: one to key and one to score, or more if quick."""
        return self._cores * min(2 + int(_CLAIM_S / (2 * self._step_s + 1e-9)), _MOST_TASKS_EACH)

    @property
    def is_empty(self) -> bool:
        return not (self._pieces or self._urgent or self._to_score or self._to_key)

    def is_backed_up(self, team: str) -> bool:
        return team in self.holders and self.holders.total() >= max(self._cores, _FEW_HOLDERS)

    def is_setting_up(self, team: str, now: float) -> bool:
        first = self._setting_up.get(team)
        return first is not None and now < first.queued_at + _SET_UP_S

    def step_ended(self, task: Task) -> None:
        if self._setting_up.get(task.team) is task:
            del self._setting_up[task.team]

    def add(self, task: Task, now: float) -> None:
        job, task.queued_at = task.job, now
        if job.piece:
            task.expected_s, self._pieces[job.task] = AHEAD_S, task
            return
        if job.step == "key" and self._cores > 1 and job.campaign_json not in self._met:
            self._met[job.campaign_json], self._setting_up[task.team] = None, task
            if len(self._met) > _MOST_MEANS:
                del self._met[next(iter(self._met))]
        task.expected_s = self._means_s.get((job.campaign_json, job.step), AHEAD_S)
        usual = self._to_key if job.step in ("key", "reprice") else self._to_score
        (self._urgent if task.urgent else usual)[job.task] = task

    def remove(self, number: int) -> None:
        for queue in (self._pieces, self._urgent, self._to_score, self._to_key, self.held_back):
            queue.pop(number, None)

    def learn(self, job: Job, cpu_s: float) -> None:
        """Note what a key or a score's first turn took."""
        if len(self._means_s) > _MOST_MEANS:
            self._means_s.clear()
        mean_s = self._means_s.get(kind := (job.campaign_json, job.step), cpu_s)
        self._means_s[kind] = mean_s + (cpu_s - mean_s) / _SAMPLES
        self._step_s += (cpu_s - self._step_s) / _SAMPLES

    def holder_ended(self, team: str, now: float) -> None:
        self.holders -= Counter([team])
        held_back, self.held_back = self.held_back, {}
        for task in held_back.values():
            self.add(task, now)

    def assign(self, seats: list[Seat], spare: Seat | None, now: float) -> dict[Seat, list[Task]]:
        """The steps to send now. The spare takes urgent ones, and others while pieces run."""
        given: dict[Seat, list[Task]] = {}

        def give(seat: Seat, task: Task) -> None:
            seat.give(task)
            given.setdefault(seat, []).append(task)

        while self._pieces:
            task = next(iter(self._pieces.values()))
            free = [s for s in seats if s.is_nearly_free() and _has_site(s, task.job)]
            if not (free := free or [seat for seat in seats if seat.has_room()]):
                break
            del self._pieces[task.job.task]
            seat = min(free, key=lambda seat: len(seat.sent))
            seat.last_piece = task.job
            give(seat, task)
        free = [seat for seat in (*seats, spare) if seat and seat.has_room()]
        if spare in free and not self._urgent and not self._is_in_pieces(seats):
            free.remove(spare)
        for task in [*self._urgent.values(), *self._to_score.values()]:
            if task.home in free and not task.home.sent and self._may_start(task, task.home, spare):
                give(task.home, task)
        while free and (self._urgent or self._to_score or self._to_key):
            seat = min(free, key=lambda seat: len(seat.sent))
            is_picky = seat is spare and not self._is_in_pieces(seats)
            if seat.has_room() and (chosen := self._next(seat, is_picky, now)):
                if self._may_start(chosen, seat, None):
                    give(seat, chosen)
            else:
                free.remove(seat)
        return given

    def _is_in_pieces(self, seats: list[Seat]) -> bool:
        return len(seats) < self._cores or any(s.sent and s.sent[-1].job.piece for s in seats)

    def _may_start(self, task: Task, seat: Seat, spare: Seat | None) -> bool:
        """If so, it has left its queue. A score that is held back has too."""
        if seat is spare and not task.urgent:
            return False
        self.remove(task.job.task)
        if task.job.step != "key" and self.is_backed_up(task.team):
            self.held_back[task.job.task] = task
            return False
        return True

    def _next(self, seat: Seat, only_urgent: bool, now: float) -> Task | None:
        if (urgent := next(iter(self._urgent.values()), None)) or only_urgent:
            return urgent
        for task in self._to_score.values():
            if task.home is seat or task.home is None or now > task.queued_at + _PATIENCE_S:
                return task
        return next(iter((self._to_key or ({} if seat.sent else self._to_score)).values()), None)


def can_rest(seats: list[Seat]) -> bool:
    """Whether most have several steps in hand, and none is likely to run out meanwhile."""
    ample = sum(len(seat.sent) >= _AMPLE_STEPS for seat in seats)
    return ample > _AMPLE_SHARE * len(seats) and all(seat.ahead_s > REST_S for seat in seats)


def _has_site(seat: Seat, job: Job) -> bool:
    last = seat.last_piece
    return last is not None and (last.design, last.campaign_json) == (job.design, job.campaign_json)
