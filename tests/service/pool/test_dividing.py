"""A round takes no longer than its longest piece, and the agent rests only if it can."""

from fabricsearch.service.pool.queues import Seat, Task, can_rest
from fabricsearch.service.pool.turns import cut
from fabricsearch.service.worker.pieces.ledger import Ledger


def test_a_few_parts_get_a_piece_each_however_short_they_seem():
    assert len(cut("method", range(22), 0.01, []).parts) == 22
    assert len(cut("method", range(3000), 0.01, []).parts) == 100


def test_a_piece_is_overdue_by_what_the_others_took_and_not_by_their_count():
    ledger = Ledger(cut("method", range(2), 0.05, []))
    long, short = ledger.lend(), ledger.lend()
    ledger.lapse(0)
    ledger.done(short, b"", cpu_s=1.5)
    ledger.lapse(7)
    assert not ledger.at_home
    ledger.lapse(10)
    assert ledger.at_home == [long]


def test_the_agent_rests_only_while_every_evaluator_has_work_in_hand():
    def seat(*steps_s):
        made = Seat()
        for step_s in steps_s:
            made.give(Task(None, expected_s=step_s))
        return made

    busy = [seat(0.01, 0.01, 0.01)] * 3
    assert can_rest(busy) and can_rest([*busy, seat(1)])
    assert not any(map(can_rest, ([], [*busy, seat()], [*busy, seat(0.001)], [seat(1)] * 4)))
