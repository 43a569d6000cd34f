"""How firm the pick is: the answer to a what-if, in words."""

import shlex
from collections.abc import Sequence

from fabricsearch.decision.filters import Question
from fabricsearch.decision.futures.basis import basis_of
from fabricsearch.decision.futures.records import Future, WhatIf
from fabricsearch.decision.point import KEY_DIGITS, Point, points
from fabricsearch.decision.proposed import given_names
from fabricsearch.decision.records import FUTURE_MARK, Proposal
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.report.overview import Overview
from fabricsearch.simulate.result import Result

TITLE = "How firm is it?"
_COLUMNS = ["If", "Pick's step", "Best then", "Its cost", "Its step"]
_COLUMNS += ["Pick's extra training cost", "Safest's"]


def saved_firmness(overview: Overview, answer: WhatIf | None) -> Section:
    """The last what-if of a campaign, or else the command that makes one."""
    if not answer:
        command = f"fabricsearch whatif {shlex.quote(overview.holder)}"
        advice = f"Run `{command}` to try the usual futures, or add files with your own."
        return Section(TITLE, [f"That is not known yet. {advice}"])
    filters = Question.read(**answer.question).filters
    pick = next((point.key for point in overview.ranking_for(filters).passing(filters)), None)
    marked = *overview.marked, *overview.other_marked
    basis = basis_of(overview.status, overview.proposals, marked).searched
    return firmness_section(answer, overview.proposals, pick, basis)


def firmness_section(
    answer: WhatIf,
    proposals: Sequence[Proposal] = (),
    pick_now: str | None = None,
    basis_now: str = "",
) -> Section:
    """For each future, what the pick loses and what would replace it, and the safest wiring.

    The section has that wiring's key, unless only a capped copy has its parts.
    """
    if not (answer.pick and answer.today):
        return Section(TITLE, [f"That is not known: {(answer.problem or '').rstrip('.')}."])
    names = given_names(proposals)

    def point(result: Result) -> Point:
        return points([result], names)[0].as_an_offer()

    pick, rows = point(answer.pick), []
    for future in (answer.today, *answer.futures):
        best = point(future.best) if future.best else None
        rows.append([future.name, _step(future, pick), *_best(best, pick), *_regrets(future)])
    options = Question.read(**answer.question).options()
    sentences = [
        f"The pick{f' for{options}' if options else ''}, {pick.name}, was held against "
        f"{text.count(len(answer.futures), 'future')}, each with a short search of its own.",
        *["It is not the pick that is shown here."] * (pick_now not in (None, pick.key)),
        *_verdicts(answer.futures, pick),
        _safest(answer, point(answer.safest) if answer.safest else None, pick),
        *(f"Under “{each.name}”: {note}" for each in answer.futures for note in each.notes),
        "Each future buys the wirings anew, with the parts and prices that suit it. So a regret"
        " is that of the wiring, and not that of parts which are already bought.",
    ]
    if basis_now and answer.basis not in ("", basis_now):
        sentences.insert(
            0,
            "This is out of date: the campaign has since searched on, or had a wiring proposed."
            " Try the futures again.",
        )
    if answer.earlier_pick:
        sentences.insert(
            0,
            f"The pick has changed from {answer.earlier_pick[:KEY_DIGITS]}, since this what-if "
            "found a wiring that is better today too.",
        )
    has_cap = answer.question.keys() & {"max_order", "max_watts"}
    if is_of_a_copy := has_cap and FUTURE_MARK in answer.today.campaign:
        sentences.append(
            "Their parts were chosen under the cap. Export them from the copy that `shortlist` "
            "names for the same options."
        )
    if answer.is_price_guessed:
        sentences.append(
            f"No GPU price was given, so a GPU counts as {text.money(answer.today.gpu_price)}, "
            "as for the likely best value."
        )
    if answer.problem:
        sentences.append(f"This is provisional: {answer.problem.rstrip('.')}.")
    safest = answer.safest.key if answer.safest and not is_of_a_copy else None
    return Section(TITLE, sentences, Table(_COLUMNS, rows, words=(0, 2)), key=safest)


def _step(future: Future, today: Point) -> str:
    if not (future.pick and future.pick.step_time_s):
        return "none"
    step_s = future.pick.step_time_s
    return f"{text.seconds(step_s)} ({text.change(step_s, today.step_time_s)})"


def _best(best: Point | None, pick: Point) -> list[str]:
    if not best or best.key == pick.key:
        return ["the pick" if best else "none", "", ""]
    return [best.name, text.money(best.cost), text.seconds(best.step_time_s)]


def _regrets(future: Future) -> list[str]:
    own = "will not do" if future.problem else ""
    if future.regret and future.extra_cost:
        own = f"{text.change(1 + future.regret, 1)} ({text.money(future.extra_cost)})"
    return [own, text.change(1 + future.safest_regret, 1) if future.safest_regret else ""]


def _verdicts(futures: list[Future], pick: Point) -> list[str]:
    notes = [
        f"Under “{each.name}” the pick will not do: {each.problem.rstrip('.')}."
        for each in futures
        if each.problem
    ]
    worst = max(futures, key=lambda each: each.regret or 0, default=None)
    if worst and worst.best and worst.regret:
        return [
            *notes,
            f"It fares worst under “{worst.name}”, where training costs "
            f"{text.percent(worst.regret)} more on it than on {worst.best.key[:KEY_DIGITS]}.",
        ]
    is_firm = all(each.best and each.best.key == pick.key for each in futures)
    return notes + ["No other wiring was better in any of them."] * is_firm


def _safest(answer: WhatIf, safest: Point | None, pick: Point) -> str:
    if not safest:
        return "No wiring is known that will do both today and in all of them."
    name = "the pick" if safest.key == pick.key else f"{safest.name}, at {text.money(safest.cost)}"
    if not answer.worst_regret:
        return f"The safest wiring is {name}."
    return (
        f"The safest wiring is {name}. Today and in all of them, training costs at most "
        f"{text.percent(answer.worst_regret)} more on it than on the best."
    )
