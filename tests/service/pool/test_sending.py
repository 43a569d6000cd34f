"""Evaluators are sent all that a step needs, and little else."""

from random import Random

import msgspec
import zstandard

from fabricsearch.fabric.design import CableList
from fabricsearch.service.pool.interning import Receiver, Sender
from fabricsearch.service.pool.job import Job
from fabricsearch.service.pool.turns import cut
from fabricsearch.service.worker.pieces.ledger import Ledger
from fabricsearch.simulate.pieces import PerPart
from fabricsearch.simulate.result import Rivals


def test_jobs_arrive_whole_though_each_text_is_sent_once():
    random, sender, receiver = Random(1), Sender(), Receiver()
    for task in range(5000):
        front = Rivals.of([(random.randrange(200), 1, 1)] * random.randrange(2), random.random())
        text = random.choice([b"", b"campaign %d" % random.randrange(100)])
        job = Job(task, "screen", text, CableList(), random.choice([None, front]))
        assert receiver.restored(sender.shortened(job)) == job
        assert receiver.restored(again := sender.shortened(job)) == job
        assert len(again.campaign_json) + len(again.rivals.front if again.rivals else b"") <= 2


def test_a_piece_is_given_only_the_entries_that_its_parts_name(monkeypatch):
    monkeypatch.setattr("fabricsearch.service.pool.turns._FEW_PIECES", 1)

    def unpacked(data):
        return msgspec.msgpack.decode(zstandard.decompress(data))

    parts, entries = [*"aaaabccca"], PerPart(lambda part: [part])
    entries.update(a=1, c=3)
    ledger = Ledger(cut("method", parts, 0.09, ["common", entries]))
    pieces = list(map(ledger.piece, ledger.waiting))
    assert ["".join(unpacked(piece.parts)) for piece in pieces] == ["aaa", "a", "b", "ccc", "a"]
    own = {"a": 1}, {"a": 1}, {}, {"c": 3}, {"a": 1}
    assert [[*map(unpacked, piece.given)] for piece in pieces] == [["common", e] for e in own]
    assert len(ledger.round.given) == 4
