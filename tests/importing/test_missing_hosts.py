"""A column of ranks keeps the place of a host that is missing."""

import pytest

from tests.fabric.campaigns import campaign
from tests.importing.hall import AT_400, DOWN, HEADER, UP
from tests.importing.readings import built, confirmed, design_of, plain, refusal_of, sheet

RACKS = campaign(48, cluster={"gpus_per_server": 24}, hardware=AT_400)
RANKS = {
    "by name": lambda host: host,
    "shuffled": lambda host: host * 5 % 12,
}
COLUMNS = {
    "from 0": lambda rank, gpu: rank,
    "from 1": lambda rank, gpu: rank + 1,
    "of GPUs": lambda rank, gpu: 4 * rank + gpu,
}


def read(data, mapping=""):
    return built(design_of(data, confirmed(data, mapping, RACKS), RACKS), RACKS)


def without_the_third(rank_of, number):
    kept = [(rank_of(gpu // 4), gpu % 4, row) for gpu, row in enumerate(DOWN) if gpu // 4 != 2]
    rows = [[*row, number(rank, gpu)] for rank, gpu, row in kept] + [[*row, ""] for row in UP]
    meant = plain([(4 * rank + gpu, row[2]) for rank, gpu, row in kept]).encode()
    return sheet(rows, [*HEADER, "Rank"]), read(meant)


@pytest.mark.parametrize("column", COLUMNS)
@pytest.mark.parametrize("ranks", RANKS)
def test_the_proposed_hosts_have_the_column_s_gap(ranks, column):
    data, meant = without_the_third(RANKS[ranks], COLUMNS[column])
    assert read(data) == meant


@pytest.mark.parametrize("end", ["", ", none"])
def test_a_mapping_with_the_gap_elsewhere_is_contradicted(end):
    data, meant = without_the_third(RANKS["by name"], COLUMNS["from 0"])
    mapping = f"hosts: [{', '.join(f'n{n}' for n in range(1, 13) if n != 3)}{end}]"
    assert "'Rank' contradicts" in refusal_of(data, mapping, RACKS)
    assert read(data, mapping) == meant
