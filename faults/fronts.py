"""Fronts worked out plainly, to hold the service's against."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from faults.record import Row, Scores

_NEAR = {"screen": 1.1, "fine": 1.01}
"""The best fine score is always a finalist's, so that slack is only for what failures lose."""


def non_dominated(rows: Iterable[Row], front: Iterable[Row] = ()) -> list[Row]:
    """A front with more rows offered to it, by plain comparison of pairs."""
    members = list(front)
    for row in rows:
        is_score = row.scores and row.stage not in ("bound", "order")
        if is_score and not any(_dominates(member, row) for member in members):
            members = [member for member in members if not _dominates(row, member)] + [row]
    return members


def payable(rows: list[Row]) -> list[Row]:
    """A prefix's rows at the costs of its orders, without the wirings whose orders have failed."""
    orders = {row.key: row for row in rows if row.stage == "order"}
    return [
        row if row.stage == "order" else row.priced_by(orders.get(row.key))
        for row in rows
        if row.key not in orders or orders[row.key].scores
    ]


def overrules(row: Row) -> bool:
    """Whether it is an order that may change a front."""
    return row.stage == "order" and bool(row.totals or not row.scores)


def with_changes(front: list[Row], new: list[Row]) -> list[Row]:
    """The front that an answer to `after` stands for. A dominated new member stays in it."""
    surviving = set(non_dominated(new, front))
    return [member for member in front if member in surviving] + new


def _dominates(one: Row, other: Row) -> bool:
    ours, theirs = one.scores, other.scores
    assert ours and theirs
    return ours[0] <= theirs[0] and ours[1] >= theirs[1] and ours[2] <= theirs[2] and ours != theirs


def uncovered(rows: list[Row]) -> Iterator[Row]:
    """Members of the screen's front with no re-checked match. Near the fastest it must be close."""
    fine = {row.key: row.scores for row in rows if row.stage == "fine"}
    screens = [row for row in rows if row.stage == "screen"]
    offers = [row.scores for row in screens if row.scores and fine.get(row.key)]
    front = {row: row.scores for row in non_dominated(screens) if row.scores}
    fastest_s = min((scores[0] for scores in front.values()), default=0)
    for member, (step_s, resilience, cost) in front.items():
        share = 0.25 if step_s <= 1.1 * fastest_s else 1
        worst = step_s * (1 + 0.005 * share), resilience - 0.01 * share, cost * (1 + 0.01 * share)
        matched = any(s <= worst[0] and r >= worst[1] and c <= worst[2] for s, r, c in offers)
        if member.key not in fine and not matched:
            yield member


def is_optimistic(bound: Scores, screen: Scores) -> bool:
    """Whether a wiring's bound has its screen's cost, and is otherwise no worse."""
    if not (bound and screen and bound[2] == screen[2]):
        return False
    return bound[0] <= screen[0] * (1 + 1e-9) and bound[1] >= screen[1] - 1e-9


def near_the_best(rows: list[Row], stage: str, gpus_cost: float, max_cost: float) -> set[str]:
    """The keys within a budget that train for little more than the least, at one stage.

    It leaves out those that have failed at any stage, and counts no time that failures lose.
    No screen is near if a design that was re-checked but never screened beats them all by 1%.
    """
    failed = {row.key for row in rows if not row.scores}

    def training_costs(stage: str) -> dict[str, float]:
        return {
            row.key: (gpus_cost + row.scores[2]) * row.scores[0]
            for row in rows
            if row.stage == stage and row.key not in failed
            if row.scores and row.scores[2] <= max_cost
        }

    costs = training_costs(stage)
    least = min(costs.values(), default=0)
    if any(
        1.01 * cost <= least for key, cost in training_costs("fine").items() if key not in costs
    ):
        return set()
    return {key for key, cost in costs.items() if cost <= _NEAR[stage] * least}


def is_beaten(scores: tuple[float, float, float], screens: dict[str, Row]) -> bool:
    return any(
        row.scores and _dominates(row, replace(row, scores=scores)) for row in screens.values()
    )
