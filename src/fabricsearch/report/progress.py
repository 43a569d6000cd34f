"""A campaign's progress, and how far its front can be trusted, in words."""

from collections import Counter
from collections.abc import Sequence

from fabricsearch.decision.records import Front, Status
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.report.gaps import floor_notes
from fabricsearch.search.evidence import NOISY
from fabricsearch.simulate.result import Result, Stage

FAMILIES_SHOWN = 10
UNSCORED_SHOWN = 15

_STEADY_AFTER = 200
"""Screens. Before that, a progress line says nothing of what is left."""
_LEAST_ESTIMATE_S = 2
"""The last few tasks take as long as the slowest of them, whatever the pace."""
_SCREENS_SHARE, _NEARLY_DONE = 0.85, 0.99
_EXHAUSTED = "A longer search would add nothing."
_UNJUDGED = "The re-checks have not ended, so it is too early to say that the front has settled."
_STALLED = (
    "The search stalled, so a better wiring may be missing. Try another seed before you order."
)
_SCORES: dict[Stage, tuple[str, str]] = {
    "screen": ("Screen scores, which are quick estimates", "screened in full"),
    "fine": ("Fine scores, from simulating the whole step", "re-checked"),
    "final": ("Final scores, from many draws of the whole step", "finalists"),
}
_ENDINGS = {
    "budget": "the whole budget was searched",
    "minutes": "it reached its limit of minutes",
    "core_hours": "it reached its limit of core-hours",
    "exhausted": "no new wiring could be found",
    "stalled": "a long hunt found no new wiring, though there may be more",
}
_ORIGINS = {
    "draws": "random wirings",
    "list": "plain wirings",
    "children": "children of good wirings",
    "neighbours": "neighbours of new finds",
    "sweep": "neighbours of the whole front",
    "transplants": "new structures at other prices",
    "islands": "other structures",
    "returns": "slow wirings that were deferred",
}


def share_done(status: Status) -> float:
    """A campaign's progress from 0 to 1, which it reaches only with the last re-check."""
    if status.state == "done":
        return 1
    if (searched := _share_searched(status)) < 1:
        return _SCREENS_SHARE * searched
    rechecks = status.saved["fine"]
    rechecked_share = rechecks / (rechecks + status.rechecks_pending + 1)
    return _SCREENS_SHARE + (_NEARLY_DONE - _SCREENS_SHARE) * rechecked_share


def _share_searched(status: Status) -> float:
    """Of its count or of its other limits, whichever is nearest."""
    return max(status.spent / status.budget, status.limit_share)


def progress_line(status: Status) -> str:
    """The state, the counts, and what is left or how long it took."""
    if status.reusing and status.active:
        reused = status.all_saved.total()
        return f"{status.state}: {reused:,} of {status.reusing:,} earlier results priced again"
    counts = f"{status.spent:,} of {status.budget:,} screened, {status.saved['fine']:,} re-checked"
    if finalists := status.all_saved["final"]:
        counts += f", {text.count(finalists, 'finalist')}"
    if (others := (status.wirings or status.saved["screen"]) - status.spent) > 0:
        counts += f", {others:,} reused or your own"
    if status.finished_at:
        ran_s = status.ran_s or status.finished_at - status.submitted_at - status.idle_s
        counts += f", in {text.duration(max(0, ran_s))}"
    elif status.state == "running" and (outlook := _outlook(status)):
        counts += f"; {outlook}"
        if status.search and status.search.trying and _share_searched(status) < 1:
            counts += f"; {1 - status.search.matched_share:.0%} of the front is new"
            counts += f"; trying {_tried(status)[0][0]}"
    return f"{status.state}: {counts}"


def _tried(status: Status) -> list[tuple[str, float]]:
    """What a running search has proposed of late, with each kind's share, the largest first."""
    tried = Counter(status.search.trying if status.search and status.active else {})
    return [
        (_ORIGINS.get(kind, kind), count / tried.total()) for kind, count in tried.most_common()
    ]


def _outlook(status: Status) -> str | None:
    screens, rechecks = max(0, status.budget - status.spent), status.rechecks_pending
    if status.limit_share == 1:
        screens = 0
    elif status.spent < min(_STEADY_AFTER, status.budget / 10):
        return None
    if status.left_s and status.left_s >= _LEAST_ESTIMATE_S:
        return f"about {text.duration(status.left_s)} left"
    if screens:
        return f"{text.count(screens, 'screen')} left before the last re-checks"
    if not rechecks:
        return "choosing re-checks"
    return f"{text.count(rechecks, 're-check')} left in this round"


def stage_note(front: Front) -> str:
    """Which scores a front holds, and of what."""
    members = text.count(len(front.members), "wiring")
    scores, counted = _SCORES[front.stage]
    note = f"{scores}: {members} of {front.saved:,} {counted}."
    if front.failed:
        note += f" {front.failed:,} could not be scored, so the front may lack them."
    return " ".join([note, *floor_notes(front.members)])


def awaits_rechecks(status: Status, stage: Stage) -> bool:
    """Whether that stage's front may lack the best wirings that have been found."""
    return stage == "fine" and status.state != "done"


def unfinished_notes(status: Status, stage: Stage) -> list[str]:
    """A warning to go with a front that awaits re-checks."""
    if not awaits_rechecks(status, stage):
        return []
    return [
        "The campaign is not done, so its re-check is unfinished: wirings that have only been"
        " screened may beat those with fine scores."
    ]


def archived_notes(status: Status, contenders: Sequence[Result]) -> list[str]:
    """A warning to go with a pick that is made without the results that archiving has dropped."""
    if not status.archived or contenders:
        return []
    return [
        "Only the front, the textbook designs and your own wirings were kept when this campaign"
        " was archived. Its archive's file has all, and may give another pick."
    ]


def status_notes(status: Status) -> list[str]:
    """Why the campaign stopped or waits, and what it did besides saving scores."""
    notes = list(filter(None, [status.message, status.reuse]))
    if status.stopped_because in _ENDINGS:
        notes.append(f"It stopped because {_ENDINGS[status.stopped_because]}.")
    if tried := _tried(status):
        notes.append(f"Lately tried: {', '.join(f'{share:.0%} {what}' for what, share in tried)}.")
    if bounds := status.all_saved["bound"]:
        notes.append(f"Proved to be beaten by a bound, short of a full screen: {bounds:,}.")
    notes.append(
        f"Failed to score: {status.failed:,}. Proposals of a known wiring: {status.duplicates:,}. "
        f"Computed again after a fault: {status.repeated:,}."
    )
    if status.disagreements:
        repeats = text.count(status.disagreements, "repeat")
        notes.append(f"ALARM: {repeats} disagreed with the saved score, so a worker is faulty.")
    if status.archived:
        notes.append(
            "It is archived: only its input and its fronts are kept here. To search longer, submit"
            " its file again, with more evaluations."
        )
    return notes


def trust_sentence(status: Status, is_settled: bool = True) -> str:
    """The one sentence that says whether to order a pick, which may not be settled."""
    if doubt := _doubt(status):
        return f"Do not order yet: {doubt}."
    if not is_settled:
        return "Do not order yet: the search is done, but this pick is provisional."
    if status.stopped_because == "exhausted":
        return "You can order this: the pick is settled, and no more wirings could be found."
    return (
        "You can order this: the search has settled and the pick is settled, though a second seed"
        " is wise before a large order."
    )


def _doubt(status: Status) -> str:
    """Why the search may have missed a better wiring, with the remedy.

    There is some doubt unless its verdict is `settled`.
    """
    trust = status.search
    if status.state != "done":
        return "the search has not finished"
    if trust and trust.unchecked:
        return "the re-checks did not finish, so extend the campaign"
    if _is_incomplete(status):
        return "some wirings could not be scored, so a better one may be missing"
    if status.stopped_because == "stalled":
        return "the search stalled and a better wiring may be missing, so try another seed"
    if trust and trust.is_noisy:
        return "noise kept the search from settling, so first compare another seed's pick"
    return {
        "settled": "",
        "moving": "the search had not settled, so search longer",
        "too_short": "the search was too short to trust, so search longer",
    }[trust.verdict if trust else "too_short"]


def missing_notes(status: Status) -> list[str]:
    """How much of the front a finished search may have missed."""
    missing = _missing(status)
    is_noisy = missing and status.search and status.search.is_noisy
    return [f"{NOISY} {missing}" if is_noisy else missing] if missing else []


def _missing(status: Status) -> str:
    """The range holds only for a search that has spent its budget and made its re-checks."""
    is_judged = status.state == "done" and status.stopped_because not in ("exhausted", "stalled")
    missing = is_judged and not _is_incomplete(status) and status.search and status.search.missing
    return missing.sentences() if missing else ""


def _is_incomplete(status: Status) -> bool:
    return bool(status.search and (status.search.left_out or status.search.unchecked))


def trust_section(status: Status) -> Section:
    """Whether to trust the front or search longer, and the families that were tried."""
    title = "Trust it, or search longer?"
    trust = status.search
    if trust is None or not trust.evaluations:
        return Section(title, status_notes(status))
    ending = None if _is_incomplete(status) else status.stopped_because
    is_still = trust.verdict == "moving" and not (trust.open_families or _is_incomplete(status))
    advice = _UNJUDGED if is_still and status.state != "done" else trust.advice()
    sentences = [
        {"exhausted": _EXHAUSTED, "stalled": _STALLED}.get(ending or "") or advice,
        *filter(None, [_missing(status)]),
        f"{trust.new_members:,} of the {text.count(trust.front_size, 'wiring')} on the screen's "
        f"front came in the last quarter. The first three quarters already matched "
        f"{trust.matched_share:.1%} of that front within 1% of cost and 0.5% of step time, and "
        f"{trust.closely_matched_share:.1%} within 0.1% of step time.",
        *status_notes(status),
    ]
    shown, rest = trust.families[:FAMILIES_SHOWN], trust.families[FAMILIES_SHOWN:]
    rows = [(family.name, family.tried, family.on_front) for family in shown]
    if rest:
        others = text.count(len(rest), "other family", "other families")
        rows.append((others, sum(f.tried for f in rest), sum(f.on_front for f in rest)))
    cells = [[name, f"{tried:,}", f"{on_front:,}"] for name, tried, on_front in rows]
    return Section(title, sentences, Table(["Family", "Screened", "On the screen's front"], cells))


def unscored_sections(status: Status) -> list[Section]:
    """The textbook builds that needed no screen, and the wirings that were put off."""
    return [*_beaten_sections(status), *_deferred_sections(status)]


def _beaten_sections(status: Status) -> list[Section]:
    if (trust := status.search) and trust.beaten:
        builds = Counter(build.known_as for build in trust.beaten)
        sentence = (
            "Saved wirings are proved to beat these textbook builds in cost, step time and "
            "resilience, so their long screens were pruned. To score one, save its design from "
            "search.beaten in the status's JSON, and give it to the evaluate command."
        )
        cells = [[family, f"{count:,}"] for family, count in sorted(builds.items())]
        return [Section("Left unscored", [sentence], Table(["Family", "Builds"], cells))]
    return []


def _deferred_sections(status: Status) -> list[Section]:
    if (trust := status.search) is None or not trust.too_slow:
        return []
    named = trust.unscored
    count = text.count(trust.too_slow, "wiring")
    sentences = [f"The search deferred {count} as too slow to score."]
    if not named:
        return [Section("Deferred", sentences)]
    unmatched = trust.too_slow - sum(row.wirings for row in named if row.matched)
    sentences += [
        f"{unmatched:,} could still improve the front. A longer search returns to more of them."
        if unmatched
        else "The front matches the best scores that any of them could have.",
        "Each row gives the best case of its cheapest wiring. To score that wiring, save its "
        "design from search.unscored in the status's JSON, and give it to the evaluate command.",
    ]
    columns = ["Family", "Wirings", "Cost", "Step at least", "Resilience at most", "Matched"]
    cells = [
        [
            f"{row.known_as} (textbook): {row.family}" if row.known_as else row.family,
            f"{row.wirings:,}",
            text.money(row.cost),
            text.seconds(row.step_time_s),
            f"{row.resilience:.3f}",
            "yes" if row.matched else "NO",
        ]
        for row in named[:UNSCORED_SHOWN]
    ]
    if len(named) > UNSCORED_SHOWN:
        sentences.append(f"The JSON has {text.count(len(named) - UNSCORED_SHOWN, 'more row')}.")
    return [Section("Deferred", sentences, Table(columns, cells))]
