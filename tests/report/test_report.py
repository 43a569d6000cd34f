"""report.html, in a real browser with no network."""

import csv
import random
from decimal import Decimal
from itertools import permutations
from pathlib import Path

import msgspec
import pytest
from playwright.sync_api import expect

from fabricsearch.campaign.load import load_campaign
from fabricsearch.decision.filters import Filters, figure
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.prose import text
from fabricsearch.report import offline
from fabricsearch.report.offline import report_html, write_report
from fabricsearch.report.overview import Overview
from fabricsearch.report.pages import front_page
from fabricsearch.report.pick import pick_rows, pick_section
from fabricsearch.search.front import front_of
from fabricsearch.simulate.evaluator import Evaluator
from tests.report import samples
from tests.report.browser import chromium, needs_chromium, tab

pytestmark = needs_chromium

CAMPAIGN = samples.campaign(samples.AWKWARD)
STATUS = samples.status(name=CAMPAIGN.name)


@pytest.fixture(scope="module")
def browser():
    with chromium() as browser:
        yield browser


@pytest.fixture
def page(browser):
    with tab(browser, offline=True) as page:
        yield page


@pytest.fixture
def show(page, tmp_path):
    """Opens the report of some members, without their designs."""

    def show(members, marked=()):
        html = report_html(Overview(CAMPAIGN, STATUS, samples.front(members), list(marked)), {})
        (tmp_path / "report.html").write_text(html, encoding="utf-8")
        page.goto((tmp_path / "report.html").as_uri())

    return show


def listed(page):
    return page.locator("#table tbody tr").evaluate_all("rows => rows.map(r => r.dataset.key)")


def test_every_row_has_a_bill_and_all_that_a_filter_recommends_is_simulated():
    draw = random.Random(3)
    results = [
        samples.result(n, 100 + n, 2 - n / 100, 0.9, watts=draw.random()) for n in range(1, 60)
    ]
    overview = Overview(
        CAMPAIGN, STATUS, samples.front(front_of(results)), [], every_result=results
    )
    jobs, marks = offline._jobs(overview, 1), front_page(overview).marks
    assert {mark.key for mark in marks} == jobs.keys()
    questions = (Filters(a.cost, max_watts=b.watts) for a in marks for b in marks)
    picks = {rows[0].point.key for each in questions if (rows := pick_rows(overview, each))}
    assert len(picks) > 12 and all(jobs[key].simulated for key in picks)


def test_from_a_real_front_to_its_bill(page, tmp_path):
    evaluator = Evaluator(CAMPAIGN)
    results = [evaluator.score(b.candidate, "screen") for b in baselines(CAMPAIGN)]
    dearest = max(results, key=lambda result: result.cost)
    own = msgspec.structs.replace(dearest, source="user", known_as=None)
    marked = [own if result is dearest else result for result in results]
    front = samples.front(front_of(marked), stage="screen")
    write_report(Overview(CAMPAIGN, STATUS, front, marked), tmp_path / "report.html")
    requests = []
    page.on("request", lambda request: requests.append(request.url))
    page.goto((tmp_path / "report.html").as_uri())

    assert page.locator("h1").inner_text() == CAMPAIGN.name
    assert "Screen scores" in page.locator("#heading").inner_text()
    assert f"What beats {own.key[:8]} (yours)" in page.locator("#benchmarks").inner_text()
    expect(page.locator("#firmness")).to_contain_text("Run `fabricsearch whatif")
    [cheapest] = (
        r for r in results if r.key == page.locator(".finalist").first.get_attribute("data-key")
    )
    page.locator(".finalist [data-show]").first.click()
    for heading in ("Where the time goes", "Bottlenecks", "Worst failures", "Routing", "stress"):
        expect(page.locator(".design h3", has_text=heading)).to_have_count(1)
    assert samples.AWKWARD in page.locator(".design table").first.inner_text()
    with page.expect_download() as download:
        page.get_by_role("link", name="Bill of materials").click()
    bill = csv.DictReader(download.value.path().read_text(encoding="utf-8").splitlines())
    assert sum(Decimal(line["total"]) for line in bill) == Decimal(str(cheapest.cost))

    page.locator(".finalist [data-compare]").last.click()
    expect(page.locator(".design .diagram")).to_have_count(2)
    assert "Difference" in page.locator("#comparison").inner_text()
    assert requests == [(tmp_path / "report.html").as_uri()]


def test_filters_and_sorting(page, show):
    members = samples.random_members(3)
    show(members)
    page.get_by_label("Budget").fill("$0.6k")
    page.get_by_label("Least resilience").fill("0.8")
    page.get_by_role("button", name="Step time").click()
    kept = [member for member in members if member.cost <= 600 and member.resilience >= 0.8]
    assert 1 < len(kept) < 15
    assert listed(page) == [m.key for m in sorted(kept, key=lambda member: member.step_time_s)]
    expect(page.locator("#plot .member")).to_have_count(2 * len(kept))

    page.get_by_label("Longest step").fill("0.1")
    assert listed(page) == []
    page.get_by_label("Longest step").fill("soon")
    assert page.locator("#filters input:invalid").count() == 1


def test_the_plot_describes_opens_and_zooms(page, show):
    members = [samples.result(n, 100 * n, 2 - n / 10, n / 10) for n in range(1, 6)]
    show(members, [samples.result(9, 600, 1.9, -0.1, known_as="hpn")])
    dots = page.locator("#plot svg").first.locator(".member")
    expect(page.locator("#plot .label.family")).to_have_text("hpn")
    second, third = dots.nth(1).bounding_box(), dots.nth(2).bounding_box()
    page.mouse.move(second["x"] - 20, second["y"] - 20)
    page.mouse.down()
    page.mouse.move(third["x"] + 20, third["y"] + 20)
    page.mouse.up()
    expect(dots).to_have_count(2)

    dots.last.hover(force=True)
    expect(page.locator("#tip")).to_contain_text("00000003")
    dots.last.click(force=True)
    expect(page.locator(".design")).to_contain_text(f"fabricsearch explain {STATUS.id} 00000003")
    page.get_by_role("button", name="Zoom out").click()
    expect(dots).to_have_count(5)


@pytest.mark.parametrize("size", [0, 1, 3])
def test_empty_fronts_and_constant_objectives(page, show, size):
    show([samples.result(number, 0, 1.0, 1.0) for number in range(size)])
    assert len(listed(page)) == page.locator(".finalist").count() == size
    expect(page.locator("#plot .member")).to_have_count(2 * size)


def test_a_design_that_cannot_be_studied_says_so_in_its_place(page, tmp_path):
    unbuildable = samples.result(1, 100, 1.0, 0.5, design=Genome((Attached(800, 8),)))
    overview = Overview(CAMPAIGN, STATUS, samples.front([unbuildable]), [])
    write_report(overview, tmp_path / "report.html")
    page.goto((tmp_path / "report.html").as_uri())
    expect(page.locator(".design")).to_contain_text("could not be studied")


def test_an_open_design_outlasts_its_place_on_a_live_front(page, show):
    first, better = samples.result(1, 200, 1.0, 0.5), samples.result(2, 100, 1.0, 0.5)
    show([first])
    page.locator(".finalist [data-show]").click()
    later = front_page(Overview(CAMPAIGN, STATUS, samples.front([better]), []))
    page.evaluate("page => explorer.update(page)", msgspec.to_builtins(later))
    assert listed(page) == [better.key]
    page.locator("#table").get_by_role("button", name="Compare").click()
    expect(page.locator("#designs h2")).to_have_text("00000001 beside 00000002")
    expect(page.locator("#comparison tfoot")).to_contain_text("-50.0%tie")


def go_on_to(page, members, **status):
    later = Overview(CAMPAIGN, samples.status(**status), samples.front(members), [])
    page.evaluate("page => explorer.update(page)", msgspec.to_builtins(front_page(later)))


def test_the_pick_stays_open_while_the_search_goes_on_and_then_gives_way(page, show):
    first, better = samples.result(1, 200, 1.0, 0.5), samples.result(2, 100, 1.0, 0.5)
    show([first])
    go_on_to(page, [first], state="running")
    assert page.locator(".design:visible").get_attribute("data-key") == first.key
    go_on_to(page, [better], state="running")
    assert "is no longer recommended" in page.locator("#overtaken").inner_text()
    go_on_to(page, [better])
    assert page.locator(".design").get_attribute("data-key") == better.key


@pytest.mark.parametrize(
    ("survives", "news"), [(False, "00000002 now beats it"), (True, "00000002 is now recommended")]
)
def test_a_chosen_design_says_that_it_has_been_overtaken(page, show, survives, news):
    first, better = samples.result(1, 200, 1.0, 0.5), samples.result(2, 100, 1.0, 0.5)
    if survives:
        better = samples.result(2, 201, 0.5, 0.9)
    show([first])
    page.locator(".finalist [data-show]").click()
    go_on_to(page, [first, better] if survives else [better])
    assert page.locator(".design").get_attribute("data-key") == first.key
    assert news in page.locator("#designs").inner_text()
    page.locator("#overtaken").get_by_role("button").click()
    assert page.locator(".design").get_attribute("data-key") == better.key
    assert page.locator("#overtaken").is_hidden()


def test_filters_and_open_designs_outlast_a_reload(page, show):
    show(samples.random_members(3))
    page.get_by_label("Budget").fill("600")
    page.locator("#table [data-show]").nth(1).click()
    page.locator("#table [data-compare]").nth(2).click()
    before = listed(page), page.locator("#designs h2").inner_text()
    page.reload()
    assert page.get_by_label("Budget").input_value() == "600"
    assert (listed(page), page.locator("#designs h2").inner_text()) == before


def test_a_resilience_that_is_shown_as_one_passes_as_shown(page, show):
    show([member := samples.result(1, 100, 1.0, 0.9997)])
    page.get_by_label("Least").fill("1.000")
    assert listed(page) == [member.key]


@pytest.mark.parametrize("step_time_s", [4.1234, 0.041234])
def test_a_card_s_own_figures_do_not_filter_it_out(page, show, step_time_s):
    member = samples.result(1, 60_004_000, step_time_s, 0.8996)
    show([member])
    cells = page.locator("#table tbody td").all_inner_texts()
    for label, column in {"Budget": 2, "Longest": 3, "Least": 4, "Most power": 6}.items():
        page.get_by_label(label).fill(cells[column])
        assert listed(page) == [member.key]
    for label, bound in {"Budget": "60M", "Longest": "41 ms", "Least": "0.9"}.items():
        page.get_by_label(label).fill(bound)
        assert listed(page) == []
        page.get_by_label(label).clear()


@pytest.mark.parametrize(
    ("label", "typed"),
    [
        ("Least", "0,9"),
        ("Least", "90%"),
        ("Budget", "700.000"),
        ("Budget", "700k USD"),
        ("Longest", "1,339"),
    ],
)
def test_a_filter_that_cannot_be_read_leaves_no_pick(page, show, label, typed):
    show(samples.random_members(3))
    page.get_by_label(label).fill(typed)
    assert f'The filter "{typed}" cannot be read' in page.locator("#choice").inner_text()
    assert "Recommended" not in page.locator("#choice").inner_text()
    assert page.locator("#designs").is_hidden()


def test_the_pick_under_a_filter_says_that_it_is_no_longer_the_pick(page, show):
    dear, first = samples.result(3, 300, 0.5, 0.9), samples.result(1, 200, 1.0, 0.5)
    show([first, dear])
    page.get_by_label("Budget").fill("250")
    page.locator("#repick [data-show]").first.click()
    assert page.locator("#overtaken").is_hidden()
    go_on_to(page, [first, samples.result(2, 201, 0.7, 0.5), dear], state="running")
    assert "00000001 is no longer recommended: 00000002" in page.locator("#overtaken").inner_text()


def test_what_was_asked_shows_whole_figures_in_a_laptop_s_window(page, tmp_path):
    page.set_viewport_size({"width": 1280, "height": 800})
    overview = Overview(
        load_campaign(Path(__file__).parents[2] / "examples/16k.yaml"),
        STATUS,
        samples.front([]),
        [],
    )
    (tmp_path / "report.html").write_text(report_html(overview, {}), encoding="utf-8")
    page.goto((tmp_path / "report.html").as_uri())
    table = page.locator("#evidence .scroll").last
    assert table.evaluate("place => place.scrollWidth <= place.clientWidth")


def test_a_rival_opens_from_its_row(page, show):
    members = [samples.result(1, 50, 1.5, 0.5), samples.result(2, 90, 1.0, 0.9)]
    show(members, [samples.result(9, 100, 2.0, 0.5, source="user")])
    rows = page.locator("#benchmarks tbody tr")
    assert rows.get_by_role("button").count() == 6
    rows.nth(0).get_by_role("button", name="Open").click()
    rows.nth(1).get_by_role("button", name="Compare").click()
    expect(page.locator("#designs h2")).to_have_text("00000009 (yours) beside 00000001")


@pytest.mark.parametrize("place", ["#table", "#shortlist"])
def test_new_results_take_neither_the_focus_nor_a_click(page, show, place):
    members = [samples.result(n, 100 * n, 2 - n / 10, n / 10) for n in range(1, 4)]
    show(members[1:])
    button = page.locator(f"{place} [data-show='{members[2].key}']")
    button.focus()
    go_on_to(page, members, state="running")
    assert button.evaluate("button => button === document.activeElement")
    button.hover()
    page.mouse.down()
    later = Overview(CAMPAIGN, samples.status(state="running"), samples.front(members[2:]), [])
    page.evaluate("page => { explorer.update(page) }", msgspec.to_builtins(front_page(later)))
    page.mouse.up()
    assert page.locator("#designs h2").inner_text() == "Wiring 00000003"
    expect(page.locator("#table tbody tr")).to_have_count(1)


@pytest.mark.parametrize("price", [None, 30])
def test_a_page_picks_again_as_the_terminal_does(page, tmp_path, price):
    members = samples.random_members(4)
    textbook = [
        samples.result(900 + n, 200 * n, 3 / n, 0.1, known_as=f"book{n}") for n in (1, 2, 3)
    ]
    campaign = samples.campaign(gpu_price=price)
    overview = Overview(campaign, STATUS, samples.front(members), textbook)
    (tmp_path / "report.html").write_text(report_html(overview, {}), encoding="utf-8")
    page.goto((tmp_path / "report.html").as_uri())
    picks = set()
    limits = [(None, None), (800, 0), (450, 0.9), (300, None), (200, None), (130, None), (1, 0)]
    for budget, resilience in limits:
        page.get_by_label("Budget").fill(str(budget or ""))
        page.get_by_label("Least resilience").fill("" if resilience is None else str(resilience))
        expected = pick_rows(overview, Filters(budget, min_resilience=resilience))
        rows = page.locator("#choice tbody tr:visible").all_inner_texts()
        assert [row.split("\t")[:2] for row in rows] == [[why, p.name] for why, p in expected]
        opened = page.locator(".design:visible").evaluate_all("all => all.map(d => d.dataset.key)")
        assert opened == [row.point.key for row in expected[:1]]
        picks.update(opened)
    assert len(picks) >= 3


def test_a_page_reads_every_digit_of_a_figure_as_the_terminal_does(page, show):
    show([samples.result(1, 100, 1.0, 0.5)])
    draw = random.Random(0)
    ends = ["", "e-3", "k", "M", " ms", "e2 kW"]
    typed = [f"{draw.uniform(0, 10)!r}{end}" for end in ends for _ in range(20)] + ["1.", ".5M"]
    assert page.evaluate("all => all.map(t => figure(t).value)", typed) == list(map(figure, typed))
    assert page.evaluate("['', '.', 'k', '-', 'e3'].map(t => figure(t))") == [None] * 5


@pytest.mark.parametrize("price", [None, 30])
def test_a_page_warns_of_a_better_buy_under_the_filters_as_the_terminal_does(page, tmp_path, price):
    own = [
        samples.result(900 + n, *scores, stage="screen", source="user", watts=1)
        for n, scores in enumerate([(400, 1.0, 1.0), (150, 1.3, 0.9)])
    ]
    members = [samples.result(1, 500, 1.0, 0.8), samples.result(2, 140, 1.35, 0.8)]
    overview = Overview(samples.campaign(gpu_price=price), STATUS, samples.front(members), [], own)
    (tmp_path / "report.html").write_text(report_html(overview, {}), encoding="utf-8")
    page.goto((tmp_path / "report.html").as_uri())
    warned = set()
    for budget in (1000, 450, 300, 145):
        page.get_by_label("Budget").fill(str(budget))
        said = page.locator("#choice p:visible").all_inner_texts()
        expected = [s for s in pick_section(overview, Filters(budget)).sentences if "hold" in s]
        assert [sentence for sentence in said if "hold" in sentence] == expected
        warned.add(tuple(expected))
    assert len(warned) == 3
    overview = Overview(overview.campaign, STATUS, samples.front(members[:1]), [], own)
    (tmp_path / "other.html").write_text(report_html(overview, {}), encoding="utf-8")
    page.goto((tmp_path / "other.html").as_uri())
    page.get_by_label("Budget").fill("300")
    nothing, hope, provisional = pick_section(overview, Filters(300)).sentences
    provisional = provisional.replace("--max-cost 3.00e+2", "--max-cost=300")
    assert page.locator("#repick p").all_inner_texts() == [f"{nothing} {hope}", provisional]


def test_a_page_says_under_a_filter_that_its_pick_is_off_the_front(page, tmp_path):
    failing = samples.result(1, 100, 1.0, -0.1, switches=10**5)
    sound, dear = samples.result(2, 101, 1.0, -0.2), samples.result(3, 9000, 0.9, 0.5)
    front = samples.front([failing, dear])
    overview = Overview(samples.campaign(gpu_price=30), STATUS, front, [], every_result=[sound])
    (tmp_path / "report.html").write_text(report_html(overview, {}), encoding="utf-8")
    page.goto((tmp_path / "report.html").as_uri())
    page.get_by_label("Budget").fill("200")
    expect(page.locator("#repick h2")).to_contain_text("00000002")
    assert "00000001 beats it on the front's scores" in page.locator("#repick").inner_text()


def test_the_picks_own_final_step_does_not_filter_it_out(page, tmp_path):
    fine = samples.result(1, 100, 3.9, 0.9)
    final = msgspec.structs.replace(fine, stage="final", step_time_s=3.881)
    overview = Overview(CAMPAIGN, STATUS, samples.front([fine]), [], verdicts=[final])
    (tmp_path / "report.html").write_text(report_html(overview, {}), encoding="utf-8")
    page.goto((tmp_path / "report.html").as_uri())
    page.locator("#pick").get_by_text("3.881 s").first.wait_for()
    page.get_by_label("Longest").fill("3.881 s")
    assert listed(page) == [fine.key]


def with_finals(page, tmp_path, steps):
    """Opens the report of wirings with these fine and final steps, the dearest first."""
    fines = [samples.result(n, 101 - n / 100, fine, 0.9) for n, (fine, _) in enumerate(steps, 1)]
    finals = [
        msgspec.structs.replace(result, stage="final", step_time_s=final)
        for result, (_, final) in zip(fines, steps, strict=True)
        if final
    ]
    campaign = samples.campaign(gpu_price=30)
    overview = Overview(campaign, STATUS, samples.front(fines), [], verdicts=finals)
    (tmp_path / "report.html").write_text(report_html(overview, {}), encoding="utf-8")
    page.goto((tmp_path / "report.html").as_uri())
    return overview


STEPS = [(3.9, 3.881), (3.901, 3.906), (3.88, 3.95), (3.92, 3.93), (3.89, None)]


def test_a_filter_goes_by_the_scores_that_rank(page, tmp_path):
    overview = with_finals(page, tmp_path, STEPS)
    for longest in "3.881", "3.91", "3.94":
        page.get_by_label("Longest").fill(longest)
        assert "The filters do not change the pick" in page.locator("#repick").inner_text()
        assert "3.881 s" in page.locator("#repick tbody tr").first.inner_text()
        failed = page.locator(".finalist.filtered").evaluate_all("a => a.map(c => c.dataset.key)")
        slower = [each.key for each in overview.verdicts if each.step_time_s > float(longest)]
        cards = page.locator(".finalist").evaluate_all("a => a.map(c => c.dataset.key)")
        assert set(failed) == set(slower) & set(cards)
    page.get_by_label("Longest").fill("3.8805")
    assert not pick_rows(overview, Filters(max_step_time_s=3.8805))
    assert page.locator("#repick h2").inner_text() == "No recommendation"


def test_a_filter_that_leaves_no_finalist_goes_by_fine_scores(page, tmp_path):
    overview = with_finals(page, tmp_path, [(3.8, 3.9), (3.801, 3.91), (3.802, 3.92), (3.85, None)])
    page.get_by_label("Longest").fill("3.86")
    [row] = pick_rows(overview, Filters(max_step_time_s=3.86))
    assert page.locator("#repick h2").inner_text().endswith(row.point.name)
    assert "ranked by fine scores" in page.locator("#repick").inner_text()


def test_a_comparison_has_the_scores_that_rank_and_never_mixes_stages(page, tmp_path):
    first, second, *_, last = with_finals(page, tmp_path, STEPS).front.members
    for other, words in (second, ["final", "3.881 s", "+0.64%"]), (last, ["fine", "3.900 s"]):
        page.locator(f"#table [data-show='{first.key}']").click()
        page.locator(f"#table [data-compare='{other.key}']").click()
        assert all(word in page.locator("#comparison").inner_text() for word in words)


def test_the_page_and_the_commands_pick_alike_and_keep_a_pick_that_passes(page, tmp_path):
    draw = random.Random(5)
    for gpu_price in 30, None, 30, None:
        fines = [
            samples.result(n, draw.randint(90, 110), draw.uniform(3.8, 4), draw.uniform(0.5, 1))
            for n in range(1, 15)
        ]
        finals = [
            msgspec.structs.replace(each, stage="final", step_time_s=draw.uniform(3.8, 4))
            for each in draw.sample(fines, 8)
        ]
        campaign, front = samples.campaign(gpu_price=gpu_price), samples.front(front_of(fines))
        overview = Overview(campaign, STATUS, front, [], every_result=fines, verdicts=finals)
        (tmp_path / "report.html").write_text(report_html(overview, {}), encoding="utf-8")
        page.goto((tmp_path / "report.html").as_uri())
        own = pick_rows(overview)[0].point
        for longest in sorted(each.step_time_s for each in [*finals, *draw.sample(fines, 4)]):
            page.get_by_label("Longest").fill(repr(longest))
            rows = pick_rows(overview, filters := Filters(max_step_time_s=longest))
            title = page.locator(":is(#pick, #repick):visible h2").inner_text()
            assert title.endswith(rows[0].point.name if rows else "No recommendation")
            assert not filters.admits(own) or rows[0].point.key == own.key


def test_a_pick_whose_fine_result_was_dropped_by_archiving_is_shown(page, tmp_path):
    kept, dropped = samples.result(1, 100, 3.9, 0.9), samples.result(2, 100, 3.91, 0.9)
    finals = [
        msgspec.structs.replace(each, stage="final", step_time_s=step_s)
        for each, step_s in ((kept, 3.92), (dropped, 3.89))
    ]
    campaign = samples.campaign(gpu_price=30)
    overview = Overview(campaign, STATUS, samples.front([kept]), [], verdicts=finals)
    (tmp_path / "report.html").write_text(report_html(overview, {}), encoding="utf-8")
    page.goto((tmp_path / "report.html").as_uri())
    assert listed(page) == [kept.key, dropped.key]
    page.get_by_label("Longest").fill("3.895")
    assert page.locator("#repick h2").inner_text().endswith(dropped.key[:8])


def test_no_row_under_a_filter_differs_from_the_terminal_s(page, tmp_path):
    draw, kinds = random.Random(3), set()
    for gpu_price in 30, None, 30, None:
        members = samples.random_members(draw.random())
        books = [
            samples.result(900 + n, 110 * n, 1 + draw.uniform(1, 2) / n, 0.1, known_as=f"book{n}")
            for n in range(1, 7)
        ]
        finals = [
            msgspec.structs.replace(
                each, stage="final", step_time_s=each.step_time_s * draw.uniform(0.97, 1.03)
            )
            for each in (*members, *books)
            if draw.random() < 0.45
        ]
        campaign = samples.campaign(gpu_price=gpu_price)
        overview = Overview(campaign, STATUS, samples.front(members), books, verdicts=finals)
        (tmp_path / "report.html").write_text(report_html(overview, {}), encoding="utf-8")
        page.goto((tmp_path / "report.html").as_uri())
        for budget in 850, 700, 500, 350, 250:
            page.get_by_label("Budget").fill(str(budget))
            lines = page.locator("#choice tbody tr:visible").all_inner_texts()
            rows = [line.split("\t")[:2] for line in lines]
            expected = [[why, point.name] for why, point in pick_rows(overview, Filters(budget))]
            by_final, by_fine = (
                [[why.removesuffix(own), name] for why, name in rows if not why.endswith(other)]
                for own, other in permutations([", by final scores", ", by fine scores"])
            )
            assert expected == by_final or sorted(expected) == sorted(by_fine)
            assert rows[0] == expected[0]
            kinds.add(disagree := "other choices" in page.locator("#choice").inner_text())
            assert disagree == (by_final != by_fine)
    assert kinds == {False, True}


def test_a_page_rounds_a_change_as_the_terminal_does(page, show):
    show([samples.result(1, 100, 1.0, 0.5)])
    for value in 100, 100.305, 99.41, 103.21, 61.77, 2345.6:
        assert page.evaluate("value => signedShare(100, value)", value) == text.change(value, 100)
