"""An earlier revision's mapping hides nothing that the new file says."""

import pytest

from tests.importing.hall import DOWN, HEADER, ROWS, TWO_SPEEDS, UP
from tests.importing.readings import built, confirmed, design_of, dot, draft, sheet

HALVES = [[*row[:2], f"lf{g // 12 * 2 + g % 4 // 2}", 20 + g] for g, row in enumerate(DOWN)]


def with_column(title, down, up, rows=DOWN):
    cells = [[*row, down(gpu)] for gpu, row in enumerate(rows)] + [[*row, up] for row in UP]
    return sheet(cells, [*HEADER, title])


def read(data, mapping=""):
    return built(design_of(data, confirmed(data, mapping, TWO_SPEEDS), TWO_SPEEDS), TWO_SPEEDS)


SLOWER = with_column("Speed", lambda _: "400G", "200G")
REVISIONS = {
    "speeds": (sheet(), SLOWER),
    "renamed speeds": (with_column("Rate", lambda _: "400G", "400G"), SLOWER),
    "no more speeds": (SLOWER, sheet()),
    "ranks": (sheet(), with_column("Host rank", lambda gpu: gpu // 4 * 5 % 12, "")),
    "GPUs": (sheet(HALVES + UP), with_column("GPU", lambda gpu: [0, 2, 1, 3][gpu % 4], "", HALVES)),
    "a graph's speeds": (dot(), dot(opening="graph { edge [speed=200]")),
}


@pytest.mark.parametrize("name", REVISIONS)
def test_a_new_column_gives_what_it_gives_in_a_first_import(name):
    first, revised = REVISIONS[name]
    mapping = confirmed(first, "", TWO_SPEEDS)
    assert read(revised, mapping) == read(revised) != read(first)
    assert "columns" in [each.key for each in draft(revised, mapping, TWO_SPEEDS).questions]


def test_so_does_one_beside_titles_that_the_user_has_named():
    header = ["Gerät", "Buchse", "Ziel", "Buchse"]
    revised = sheet([[*row, "200G" if row in UP else "400G"] for row in ROWS], [*header, "Speed"])
    assert read(revised, confirmed(sheet(ROWS, header), "", TWO_SPEEDS)) == read(SLOWER)


@pytest.mark.parametrize("speed", [[], ["400G"]])
def test_a_skipped_column_that_now_has_a_lower_speed_is_asked_about(speed):
    def parts(uplink):
        rows = [[*row, uplink if row in UP else "DAC 400G", *speed] for row in ROWS]
        return sheet(rows, [*HEADER, "Part", *["Speed"] * len(speed)])

    again = draft(parts("AOC 200G"), confirmed(parts("AOC 400G")))
    assert any("AOC 200G" in each.text for each in again.questions)


def test_a_question_proposes_the_answer_that_the_mapping_gets():
    mapping = confirmed(sheet(), "gbps: [400, 200]", TWO_SPEEDS)
    again = draft(sheet(ROWS[::-1]), mapping, TWO_SPEEDS)
    [answer] = (each.answer for each in again.questions if each.key == "gbps")
    assert list(answer) == list(again.values["gbps"]) == ["400", "200"]


def with_two_speeds(rows, *titles):
    cells = [[*row, "400", "200" if row in UP else "400"] for row in rows]
    return sheet(cells, [*HEADER, *titles])


@pytest.mark.parametrize(
    "answers",
    ["skip_columns: [Speed]\ngbps: [400, 200]", "columns: [Host, Port, Switch, Port, Actual]"],
)
def test_a_column_that_the_buyer_passed_over_stays_unread(answers):
    first, revised = (with_two_speeds(rows, "Speed", "Actual") for rows in (ROWS, ROWS[::-1]))
    assert read(revised, confirmed(first, answers, TWO_SPEEDS)) == read(SLOWER)


def test_a_second_column_of_speeds_that_differs_is_asked_about():
    mapping = confirmed(with_column("Speed", lambda _: "400", "400"), "", TWO_SPEEDS)
    again = draft(with_two_speeds(ROWS, "Speed", "Link speed"), mapping, TWO_SPEEDS)
    assert any("'200' in the column 'Link speed'" in each.text for each in again.questions)
