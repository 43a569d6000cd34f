"""A node gives up its data only on proof that the others hold all that it helped to confirm."""

import random
from collections import Counter

import google_crc32c
import pytest
from msgspec.structs import replace

from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.etcd_files.era_records import begun_in
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.service.node.policy import outage
from fabricsearch.service.node.policy.decide import Fetch, View, Vouch, Wait, refusal_of_trust
from fabricsearch.service.node.policy.eras import TERMS, Era, era_of, next_era_term
from fabricsearch.service.node.policy.report import LogEnd, Report
from tests.service.node.histories import History
from tests.service.node.model import Broken
from tests.service.node.test_decide import (
    THREE,
    beside,
    disks,
    empty,
    held,
    roster,
    running,
    steps_of,
)

SEEDS = range(400)
_TREE = etcd_log.field(1, b'{"Root":{"Children":{"0":{"Children":{"members":{"Children":{}}}}}}}')
NO_MEMBERS = etcd_log.numbers(google_crc32c.value(_TREE)) + etcd_log.field(2, _TREE)


def test_no_history_of_bad_disks_and_wrong_trust_deletes_a_copy():
    seen = sum((History(seed).run() for seed in SEEDS), Counter())
    assert seen["kept a copy"] > 50 and seen["rejoined"] > 200


def test_with_sound_disks_a_node_that_is_only_behind_rejoins():
    seen = sum((History(seed, has_bad_disks=False).run() for seed in range(200)), Counter())
    assert [*seen] == ["rejoined"] and seen["rejoined"] > 200


def by_positions(report, end):
    return not report.is_cut and report.saved <= end.position


def by_what_can_be_read(report, end, is_held_by=Report.is_held_by):
    return is_held_by(replace(report, is_cut=False), end)


@pytest.mark.parametrize(
    ("owner", "name", "mistake"),
    [
        (Report, "is_held_by", by_positions),
        (Report, "is_held_by", by_what_can_be_read),
        (outage.Sight, "unmatched", []),
    ],
)
def test_the_histories_catch_a_mistake(monkeypatch, owner, name, mistake):
    monkeypatch.setattr(owner, name, mistake)
    with pytest.raises(Broken):
        [History(seed).run() for seed in SEEDS]


def test_a_later_term_proves_nothing_to_a_node_that_has_heard_of_a_still_later_one():
    """That leader may have committed its entries, which the trusted log had replaced."""
    agreed = roster("abc", 99, eras=(Era(1, 50, term=3),))
    assert beside(agreed, held("a", saved_term=2, heard=3)) == Fetch()
    assert "may lack" in beside(agreed, held("a", saved_term=2, heard=4)).reason


@pytest.mark.parametrize("era", [Era(1, 0, 7), Era(1, 50, 7)], ids=["unknown", "of 0.6.0"])
def test_a_record_with_no_term_proves_nothing_and_advises_no_restore(era):
    agreed = roster("abc", 99, eras=(era,))
    assert "may lack" in beside(agreed, held("a")).reason
    assert beside(agreed, empty("a")) == Fetch()


def test_an_era_of_the_same_number_must_be_shown_to_be_the_same():
    def step(own):
        me = held("a", 12, roster("abc", eras=(own,)), log=LogEnd(TERMS + 1, 12), term=TERMS + 1)
        return beside(roster("abc", 99, eras=(Era(1, 9, 7, 2),)), me)

    assert step(Era(1, 9, 7, 2)) == step(Era(1, 9, None, 2)) == Fetch()
    for own in Era(1, 0), Era(1, 9, None, 3), Era(1, 10, None, 2), Era(1, 9, 8, 2):
        assert "stays out" in step(own).reason


@pytest.mark.parametrize(
    "damaged",
    [held("b", 12, whole=False), empty("b", whole=False, is_cut=True), held("b", 5, place=12)],
    ids=["store", "log", "end of log"],
)
def test_trust_never_has_a_damaged_node_fetch_over_what_only_it_may_hold(damaged):
    assert "the disk of b" in refusal_of_trust(View(me=held("a"), peers=[damaged]))
    steps = steps_of(held("a", trusted=disks("ab"), term=TERMS), damaged)
    assert all("the disk of b" in step.reason for step in steps)


@pytest.mark.parametrize(
    "damaged",
    [held("b", 12, whole=False), empty("b", whole=False, is_cut=True)],
    ids=["store", "log"],
)
def test_a_trust_that_would_only_wait_is_refused_beside_a_running_member_too(damaged):
    assert "the disk of b" in refusal_of_trust(View(me=running("a"), peers=[damaged]))
    assert not refusal_of_trust(View(me=running("a"), peers=[held("b", whole=False)]))


def test_one_garbled_log_of_three_is_mended_and_two_are_kept():
    b, c = (held(name, 9, whole=False, is_cut=True) for name in "bc")
    first, garbled, third = steps_of(held("a"), b, held("c"))
    assert isinstance(first, Vouch) and isinstance(third, Vouch) and "two stores" in garbled.reason
    assert beside(THREE, b) == Fetch()
    assert all(isinstance(step, Wait) for step in steps_of(held("a"), b, c))


def write_a_log(folder, chance):
    """With replaced entries, snapshots, leaders' copies and purged files.

    Returns each entry's term, and the entries that its files show to be of that history.
    """
    terms, term, committed, files = [1], 1, 1, [(0, [(etcd_log.SNAPSHOT, etcd_log.numbers(0, 0))])]
    (snapshots := etcd_log.store_file(folder).parent).mkdir(parents=True)

    def add(kind, *numbers):
        files[-1][1].append((kind, etcd_log.numbers(*numbers)))

    add(etcd_log.ENTRY, 0, 1, 1)
    copied = set()
    for _ in range(30):
        [event] = chance.choices(
            ["write", "term", "era", "snap", "copy", "cut"], [9, 4, 2, 3, 1, 2]
        )
        if event in ("term", "era", "copy"):
            del terms[chance.randint(committed, len(terms)) :]
            term = term + 1 if event == "term" else next_era_term(term)
        if event == "cut":
            files.append((len(terms) + 1, []))
        terms += [term] * (40 if event == "copy" else 1)
        if event == "copy":
            copied |= {*range(committed + 1, len(terms) + 1)}
        else:
            add(etcd_log.ENTRY, 0, term, len(terms))
        if event in ("snap", "copy"):
            add(etcd_log.SNAPSHOT, committed := len(terms), term)
            (snapshots / f"{term:016x}-{committed:016x}.snap").write_bytes(NO_MEMBERS)
        add(etcd_log.STATE, term, 0, committed)
    (folder / "member/wal").mkdir()
    running, purged = 0, chance.choice([0, chance.randint(0, committed)])
    first = max(at for at, (position, _) in enumerate(files) if position <= purged)
    for at, (position, records) in enumerate(files):
        content = etcd_log.frame(4, running, b"")
        for kind, data in [(etcd_log.IDENTITY, etcd_log.numbers(1, 1)), *records]:
            content += etcd_log.frame(kind, running := google_crc32c.extend(running, data), data)
        if at >= first:
            (folder / f"member/wal/{at:016x}-{position:016x}.wal").write_bytes(content)
    written = (etcd_log.leading_numbers(x)[0] for _, each in files[first:] for _, x in each)
    entries = (LogEnd(each[2], each[3]) for each in written if 3 in each and not each[1])
    return terms, {each for each in entries if each.position not in copied}


def test_a_log_shows_exactly_where_an_era_began_or_says_that_it_cannot(tmp_path):
    seen = Counter()
    for seed in range(300):
        terms, entries = write_a_log(folder := tmp_path / str(seed), random.Random(seed))
        log = read_log(folder)
        for number in range(1, era_of(terms[-1]) + 1):
            kept = sum(term < number * TERMS for term in terms)
            era, exact = begun_in(folder, log, number), Era(number, kept, None, terms[kept - 1])
            is_on_disk = entries >= {(terms[kept - 1], kept), (terms[kept], kept + 1)}
            assert era == exact or (era == Era(number, 0) and not is_on_disk), seed
            seen[era == exact] += 1
    assert min(seen[True], seen[False]) > 100
