import pytest
from msgspec.structs import replace
from rich.console import Console

from fabricsearch.decision.point import points
from fabricsearch.report import terminal
from fabricsearch.report.overview import Overview
from fabricsearch.report.progress import progress_line, share_done
from fabricsearch.search.evidence import Unscored
from tests.report import samples
from tests.search.world import trust_of


def shown(view, width=160):
    console = Console(width=width, color_system=None)
    with console.capture() as capture:
        console.print(view)
    return capture.get()


def test_names_are_only_text():
    status = samples.status(name=samples.AWKWARD + "\x1b[2J\u202e", team="[/b]")
    overview = Overview(samples.campaign(), status, samples.front([]), [])
    for view in (
        terminal.status_view(status),
        terminal.statuses_view([status]),
        terminal.shortlist_view(overview),
    ):
        assert samples.AWKWARD + r"\x1b[2J\u202e" in shown(view, 300)


@pytest.mark.parametrize("width", [80, 160])
def test_a_front_keeps_every_key_and_score_whole(width):
    members = samples.random_members(1)
    lines = shown(terminal.front_view(samples.front(members, failed=2)), width).splitlines()
    assert "2 could not be scored" in " ".join(" ".join(lines).split())
    for point in points(members):
        name, _, *scores = point.cells()[:5]
        assert any(all(cell in line for cell in (name, *scores)) for line in lines)


def test_a_campaign_s_end_lists_no_wiring_that_its_front_lacks():
    """The other is unbeaten only once the member has its order's cost."""
    member, other = samples.result(1, 100, 1, 0.8), samples.result(2, 101, 1.01, 0.8)
    results = {"every_result": [member, other], "orders": [samples.order(member, 0.05)]}
    overview = Overview(
        samples.campaign(), samples.status(), samples.front([member]), [], **results
    )
    _, listed = shown(terminal.outcome_view(overview)).split("\nFront\n")
    assert member.key[:8] in listed and other.key[:8] not in listed


RUNNING = {"state": "running"}


@pytest.mark.parametrize(
    ("fields", "ending"),
    [
        (RUNNING | {"budget": 1000, "left_s": 90}, "; about 1 min 30 s left"),
        (
            RUNNING | {"budget": 101, "screens_per_s": 500},
            "; 1 screen left before the last re-checks",
        ),
        (RUNNING | {"budget": 10_000}, "100 of 10,000 screened, 10 re-checked"),
        (RUNNING | {"rechecks_pending": 7, "rechecks_per_s": 9}, "7 re-checks left in this round"),
        (RUNNING | {"rechecks_pending": 90, "left_s": 10}, "; about 10 s left"),
        (RUNNING | {"rechecks_pending": 2, "left_s": 0.5}, "2 re-checks left in this round"),
        (RUNNING | {"budget": 10_000, "limit_share": 1}, "choosing re-checks"),
        (RUNNING | {"reusing": 500}, "running: 110 of 500 earlier results priced again"),
        ({"spent": 60}, "60 of 100 screened, 10 re-checked, 40 reused or your own"),
        ({"submitted_at": 100, "finished_at": 4000}, "in 1 h 5 min"),
    ],
)
def test_progress(fields, ending):
    assert progress_line(samples.status(**fields)).endswith(ending)


def test_the_bar_moves_through_the_rechecks_and_is_full_only_at_the_end():
    steps = [{"budget": 1000}, {"budget": 1000, "limit_share": 0.5}, {"budget": 101}]
    steps += [{"budget": 1000, "limit_share": 1, "rechecks_pending": 400}]
    steps += [{"rechecks_pending": 300}, {"rechecks_pending": 5}, {}]
    shares = [share_done(samples.status(**RUNNING, **step)) for step in steps]
    assert shares == sorted(set(shares)) and shares[-1] < share_done(samples.status()) == 1


def test_a_status_says_whether_to_search_on_and_raises_alarms():
    trust = trust_of(samples.result(n, 100 - n, 1.0, 0.5, stage="screen") for n in range(40))
    text = shown(terminal.status_view(samples.status(search=trust, disagreements=1)), 400)
    assert trust.advice() in text
    assert trust.families[0].name in text
    assert "ALARM: 1 repeat disagreed" in text


@pytest.mark.parametrize("ending", ["budget", "exhausted"])
def test_wirings_that_were_too_slow_to_score_are_never_passed_over_in_silence(ending):
    result = samples.result(1, 100, 1.0, 0.5, stage="screen")
    cube = Unscored(
        family="4x200G", known_as="zcube", design=result.design, cost=9, step_time_s=1, resilience=1
    )
    rows = [cube, replace(cube, family="rings", known_as=None, wirings=1233, matched=True)]
    trust = replace(trust_of([result]), too_slow=1234, unscored=rows)
    text = shown(terminal.status_view(samples.status(search=trust, stopped_because=ending)), 400)
    assert "1,234" in text
    for words in ("too slow to score", "zcube (textbook)", "rings", "1 could still improve"):
        assert words in text
