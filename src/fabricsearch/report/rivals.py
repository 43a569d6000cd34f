"""What beats a given wiring, such as a vendor's proposal or a textbook design."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fabricsearch.decision.orders import Orders
from fabricsearch.decision.point import COLUMNS, Point, barred_notes, evenly_spaced
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.report.gaps import cost_notes

SHOWN = 8


class Contest(NamedTuple):
    """What a wiring is judged against. A front alone may lack the wirings that beat it."""

    front: list[Point]
    unfinished: bool = False
    """Whether it is a fine front that still waits for re-checks."""
    searching: bool = False
    """Whether the search may yet find better, at any stage."""
    elsewhere: Sequence[Point] = ()
    """Wirings that are known by the other stage's scores, cheapest first."""
    counterparts: Mapping[str, Point] = {}
    """The other stage's scores of the wirings that are judged, where they have any."""
    orders: Orders = Orders()

    def beating_elsewhere(self, point: Point) -> list[Point]:
        """Like is compared with like, where the wiring has been scored at both stages."""
        return beating(self.counterparts.get(point.key, point), self.elsewhere)


class Gap(NamedTuple):
    """In words, what is known of a wiring that lacks the shown stage's scores, and what to do."""

    what: str
    remedy: str


def beating(point: Point, front: Sequence[Point]) -> list[Point]:
    """Those of a front that are no worse on any objective and better on one, in the same order."""
    return [
        rival
        for rival in front
        if rival.cost <= point.cost
        and rival.step_time_s <= point.step_time_s
        and rival.resilience >= point.resilience
        and (rival.cost, rival.step_time_s, rival.resilience)
        != (point.cost, point.step_time_s, point.resilience)
    ]


def matching_for_less(point: Point, front: Sequence[Point]) -> list[Point]:
    """The cheaper ones that it does not outdo by more than the simulator's error."""
    return [rival for rival in front if rival.cost < point.cost and rival.matches(point)]


def _cheaper_ties(point: Point, front: Sequence[Point]) -> list[Point]:
    """The wirings that match `point` for less than any that beats it, perhaps by a hair."""
    least = min(rival.cost for rival in (point, *beating(point, front)))
    return [rival for rival in matching_for_less(point, front) if rival.cost < least]


def rivals_section(point: Point, contest: Contest) -> Section:
    """The wiring, and under it those that beat it, from the cheapest to the fastest."""
    better, tied = beating(point, contest.front), _cheaper_ties(point, contest.front)
    shown = [*tied[:1], *_best_for_their_price(better)] if better else _best_for_their_price(tied)
    rows = [[*point.cells(), "", ""]] + [
        [*rival.cells(), *rival.difference(point)[2:4]] for rival in shown
    ]
    keys = [each.key for each in (point, *shown)]
    table = Table([*COLUMNS, "Cost change", "Time change"], rows, words=(0, 1), keys=keys)
    return Section(f"What beats {point.name}", [_verdict(point, contest)], table, point.key)


def elsewhere_section(point: Point, screen_front: list[Point], gap: Gap, orders: Orders) -> Section:
    """A user's wiring that is known only by scores of the stage that is not shown."""
    sentences = [f"It {gap.what}, so it is not in this plot or shortlist."]
    if screen_front:
        sentences.append(
            f"By screen scores: {_verdict(point, Contest(screen_front, orders=orders))}"
        )
    sentences.append(f"To weigh it, {gap.remedy}.")
    table = Table(COLUMNS, [point.cells()], words=(0, 1))
    return Section(f"What beats {point.name}", sentences, table, point.key)


def textbook_section(marked: list[Point], contest: Contest) -> Section:
    """For each family, its fastest build, and the cheapest wiring that beats it."""
    rows, bests = [], family_bests(marked)
    for best in bests:
        rival, saving = "nothing yet" if contest.unfinished else "nothing", ""
        better = beating(best, contest.front) or contest.beating_elsewhere(best)
        tied = _cheaper_ties(best, contest.front)
        if tied and not (better and better[0].cost <= tied[0].cost):
            rival, saving = f"{tied[0].name} (tie)", text.change(tied[0].cost, best.cost)
        elif better:
            rival, saving = better[0].name, text.change(better[0].cost, best.cost)
            if (stage := better[0].result.stage) != best.result.stage:
                rival += f" ({stage})"
        rows.append([*best.cells()[:5], rival, saving])
    return Section(
        "Against the textbook designs",
        [
            "Each family's fastest build (the cheapest, among ties), and the cheapest wiring that "
            "is at least as fast and as resilient. A tie is so within the simulator's error.",
            "A search skips a build that is slow to simulate if it is proved to be beaten. "
            "The evaluate command scores any build.",
        ],
        Table(
            [*COLUMNS[:5], "Beaten by", "Cost change"],
            rows,
            words=(0, 1, 5),
            keys=[best.key for best in bests],
        ),
    )


def family_bests(marked: list[Point]) -> list[Point]:
    """For each textbook family, the cheapest build that is as fast as its fastest."""
    bests = []
    for family in sorted({point.result.known_as or "" for point in marked} - {""}):
        builds = [point for point in marked if point.result.known_as == family]
        fastest = min(builds, key=lambda build: build.step_time_s)
        bests.append(min((b for b in builds if b.as_fast_as(fastest)), key=lambda b: b.cost))
    return bests


def _verdict(point: Point, contest: Contest) -> str:
    sentences = [_beaten(point, better)] if (better := beating(point, contest.front)) else []
    if tied := _cheaper_ties(point, contest.front):
        sentences.append(
            f"{tied[0].name} is as fast and as resilient within the simulator's error, for"
            f" {text.money(point.cost - tied[0].cost)} less."
        )
    sentences += barred_notes([point])
    refusal = contest.orders.refusal(point.key)
    if not (sentences or refusal):
        sentences.append(_unbeaten(point, contest))
    return " ".join(sentences + cost_notes(point.result, refusal))


def _unbeaten(point: Point, contest: Contest) -> str:
    """The verdict on a wiring that no member of the front beats, or matches for less."""
    stage = point.result.stage
    if better := contest.beating_elsewhere(point):
        cheapest, other = better[0], better[0].result.stage
        who = (
            "1 wiring beats it:"
            if len(better) == 1
            else f"{len(better):,} wirings beat it, such as"
        )
        saving = point.cost - cheapest.cost
        price = f"for {text.money(saving)} less" if saving > 0 else "at the same cost"
        advice = "Finish the search" if contest.unfinished else "Score them at both stages"
        return (
            f"By {other} scores, {who} {cheapest.name}, {price}."
            f" No {stage} score confirms that so far. {advice} before you decide."
        )
    if contest.unfinished:
        return "No re-checked wiring beats it. That is not final until the search has finished."
    verdict = "Nothing found so far beats it on cost, step time and resilience at once."
    return verdict + " That is not final until the search has finished." * contest.searching


def _beaten(point: Point, better: list[Point]) -> str:
    beat = "beats" if len(better) == 1 else "beat"
    sentence = f"{text.count(len(better), 'wiring')} on the front {beat} it."
    if (saving := point.cost - better[0].cost) > 0:
        sentence += (
            f" {better[0].name} is at least as fast and as resilient for {text.money(saving)} less"
            f" ({text.percent(saving / point.cost)})."
        )
    fastest = min(better, key=lambda rival: rival.step_time_s)
    if not fastest.as_fast_as(point):
        gain = text.percent(1 - fastest.step_time_s / point.step_time_s)
        sentence += f" For no more money, {fastest.name} cuts step time by {gain}."
    return sentence


def _best_for_their_price(better: list[Point]) -> list[Point]:
    """Up to `SHOWN` rivals, each faster than all the cheaper ones."""
    steps: list[Point] = []
    for rival in better:
        if not steps or rival.step_time_s < steps[-1].step_time_s:
            steps.append(rival)
    return evenly_spaced(steps, SHOWN)
