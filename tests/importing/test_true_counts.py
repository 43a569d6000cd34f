"""The one property of every file: given the true counts, it yields the right key or blocks."""

import random
from contextlib import suppress

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import compact_of_design
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.compact import graph_of_compact
from fabricsearch.fabric.design import CableList
from fabricsearch.importing.convert import as_cable_list, with_its_counts
from fabricsearch.importing.notes import counts_checked
from tests.importing.corpus import (
    asides,
    cage_speeds,
    cell_formats,
    odd_files,
    pairs,
    places,
    sheets,
    side_words,
    spines,
    unread_ports,
)
from tests.importing.corpus.languages import SPELT
from tests.importing.corpus.spellings import HABITS, LAYOUTS, SLIPS
from tests.importing.offers import random_offer
from tests.importing.readings import Case, built, design_of, draft

MODULES = (asides, cage_speeds, cell_formats, odd_files, pairs, places, sheets, side_words, spines)
CASES = {
    f"{module.__name__.rpartition('.')[2]}: {name}": case
    for module in (*MODULES, unread_ports)
    for name, case in module.CASES.items()
}
UNCOUNTED = {"hosts", "nics", "gbps", "switches", "uncabled_gpus", "skip_columns"}
"""A wrong answer to these can leave the counts as they are."""


def check(case):
    """It holds too for a user who confirms, unread, whatever the counts can show to be wrong."""
    data, meant, question, mapping = case
    compact = compact_of_design(CableList(meant), question)
    graph, key = graph_of_compact(compact), canonical_wiring(compact).key
    mappings = [f"{mapping}\nexpect: {{switches: {graph.switches}, links: {graph.links.sum()}}}"]
    with suppress(InputError):
        proposed = draft(data, mappings[0], question)
        if UNCOUNTED.isdisjoint(each.key for each in proposed.questions):
            mappings.append(proposed.mapping.replace("confirmed: false", "confirmed: true"))
    for each in mappings:
        with suppress(InputError):
            design = design_of(data, each, question)
            assert built(design, question)[0] == key and counts_checked(design)
            assert as_cable_list(with_its_counts(design), question) == design


@pytest.mark.parametrize("name", CASES)
def test_given_the_true_counts_a_file_yields_the_right_key_or_blocks(name):
    check(CASES[name])


def check_offer(offer, rng):
    check(Case(offer.saved(rng), offer.meant, offer.question))


@pytest.mark.parametrize("change", HABITS + LAYOUTS + SLIPS, ids=lambda change: change.__name__)
def test_so_does_a_random_offer_with_any_habit_or_slip(change):
    for seed in range(6):
        rng = random.Random(f"{change.__name__} {seed}")
        change(offer := random_offer(rng), rng)
        check_offer(offer, rng)


@pytest.mark.parametrize("seed", range(4))
def test_and_with_any_mix_of_them(seed):
    for case in range(40):
        offer = random_offer(rng := random.Random(seed * 1000 + case))
        for habit in HABITS:
            if rng.random() < 0.4:
                habit(offer, rng)
        rng.choice(LAYOUTS if case % 2 else SLIPS)(offer, rng)
        check_offer(offer, rng)


@pytest.mark.parametrize(
    ("change", "spelling"), SPELT, ids=[f"{each.__name__} {how}" for each, how in SPELT]
)
def test_and_in_any_language(change, spelling):
    for seed in range(3):
        change(offer := random_offer(random.Random(seed)), spelling)
        check_offer(offer, random.Random(seed))
