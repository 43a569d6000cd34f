"""Words and looks beside the cables may count them, mark them or name their ports."""

from tests.importing.corpus.asides import MORE, styled
from tests.importing.corpus.odd_files import THIRD
from tests.importing.hall import HEADER, MANAGEMENT, PORTS, ROWS, UP
from tests.importing.readings import (
    Case,
    meaning,
    plain,
    plain_with,
    renamed,
    sheet,
)
from tests.importing.workbooks import as_csv

UNSEEN = [{"font_color": "white"}, {"bg_color": "black"}, {"num_format": ";;;"}]


def with_cells(title, usual, odd, more):
    return sheet(
        [*([*row, usual] for row in ROWS), *([*row, odd] for row in more)], [*HEADER, title]
    )


def titled(words, rows=ROWS):
    return as_csv([words, [], HEADER, *rows])


def by_bus(name):
    ports = dict(zip(PORTS, map(name.format, ("0c", "12", "4B", "54")), strict=True))
    return sheet(renamed(lambda n: f"n{n}", ports.get))


BUSES = ["0000:{}:00.0", "{}:00", "pci@0000:{}:00.0", "pci_0000_{}_00_0", "PCIe {}:00.0"]
MARKED = {
    **{
        str(style): styled(ROWS + THIRD, lambda at, style=style: style if at > len(ROWS) else {})
        for style in UNSEEN
    },
    **{
        f"on hold under {title}, {len(more)}": with_cells(title, usual, "on hold", more)
        for title, usual in [("Length", "10 m"), ("Owner", ""), ("Link", 1), ("Lane", "")]
        for more in (THIRD, MORE)
    },
}
TOTALS = [["Total cables", 128], ["Total: 128 cables"], ["Total links: 1,280"], ["Four spines"]]
CASES = {
    **meaning(plain(), MARKED | {name: by_bus(name) for name in BUSES}),
    **meaning(plain_with(UP + THIRD), {words[0]: titled(words) for words in TOTALS}),
    "management in a total": Case(titled(["Total cables", 112], ROWS + MANAGEMENT)),
}
