"""The recommendation: one wiring, what it gains, and whether to trust the search."""

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.capping import Caps
from fabricsearch.decision.downtime import downtime
from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.offers import bid_notes
from fabricsearch.decision.outdated import lenient_notes, outdated_notes
from fabricsearch.decision.point import COLUMNS, Point, barred_notes, points
from fabricsearch.decision.ranking import USABLE_SLOWDOWN, Ranking
from fabricsearch.decision.shortlist import (
    BEST_VALUE,
    Row,
    beside_the_pick,
    failover_note,
    price_range,
    shortlist,
)
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.report.as_saved import apart_notes
from fabricsearch.report.gaps import order_notes, refusal_notes
from fabricsearch.report.overview import Overview, ownership_notes
from fabricsearch.report.phases import phase_notes
from fabricsearch.report.placements import pick_notes
from fabricsearch.report.progress import archived_notes, missing_notes, trust_sentence
from fabricsearch.report.provisional import is_settled, provisional_notes, standing_notes
from fabricsearch.report.rivals import beating
from fabricsearch.simulate.survival import fails_over, survives_dead_switch, why_ports_stop
from fabricsearch.simulate.workload.memory import memory_notes

_SEARCH_UNDER_THE_CAP = (
    "Only the wirings that the campaign had found were tried under the cap. To search for others,"
    " state it under `limits` in the campaign's file, and start that `--from` this campaign."
)


def pick_rows(overview: Overview, filters: Filters = UNFILTERED) -> list[Row]:
    """The pick and those to hold it against, by the most precise scores that can decide it."""
    return beside_the_pick(overview.ranking_for(filters), filters)


def buying_advice(overview: Overview, is_settled: bool) -> str:
    """Whether to order a pick. No other sentence beside it passes a verdict."""
    if outdated_notes(overview.front.simulator):
        return "Do not order on these scores: they are an older simulator's."
    return trust_sentence(overview.status, is_settled)


def cautions(overview: Overview) -> list[str]:
    """What to know before ordering any pick."""
    status = overview.status
    notes = outdated_notes(overview.front.simulator) or missing_notes(status)
    notes += memory_notes(overview.campaign, bool(outdated_notes(overview.front.simulator)))
    notes += lenient_notes(overview.campaign) + archived_notes(status, overview.every_result)
    return [*notes, status.message] if status.message and not status.active else notes


def risk(ranking: Ranking, point: Point) -> str:
    """What would stop a job on a wiring, and how often, or what it needs to survive any switch."""
    if ranking.job_survives(point):
        return failover_note(ranking, point)
    stops, cut_off = downtime(point.result, ranking.campaign).stops, point.result.gpus_cut_off
    cause = why_ports_stop(ranking.campaign_of(point))
    if not point.survives:
        cause = f"One switch can cut off {text.count(cut_off, 'GPU') if cut_off else 'GPUs'}"
    often = f"{stops:,.{(stops < 10) + (stops < 0.1)}f}"
    return f"{cause}, and failures of the fabric would stop a job about {often} times a year."


def order_with_screened(overview: Overview) -> list[Point]:
    """The order if screened proposals counted beside fine scores. Empty if there are none.

    One that is beaten by a wiring which still awaits its re-check does not count.
    """
    screened = [point for point in overview.own_elsewhere() if point.result.stage == "screen"]
    screened = overview.offers(point.result for point in screened)
    if screened and (contest := overview.contest()).unfinished:
        screened = [point for point in screened if not contest.beating_elsewhere(point)]
    if not screened:
        return []
    wirings = overview.offers(point.result for point in (*overview.ranking.wirings, *screened))
    return Ranking(overview.campaign, wirings).order


def screened_note(overview: Overview, point: Point) -> str:
    """A proposal that has only been screened is no candidate, but may be the best buy."""
    return (
        f"{point.name} {overview.gap.what}. If they hold it is the better buy, so"
        f" {overview.gap.remedy} before you order."
    )


def pick_section(overview: Overview, filters: Filters = UNFILTERED) -> Section:
    """What every view of a campaign opens with."""
    if not (rows := pick_rows(overview, filters)):
        has_wirings = (overview.uncapped or overview).front.members
        reason = "Nothing passes the filters." if has_wirings else "The front is empty."
        return Section(
            "No recommendation",
            [
                reason,
                *[_SEARCH_UNDER_THE_CAP] * overview.is_capped_copy,
                *_undone_by_orders(overview, filters),
                *_unweighed(overview, filters),
                *provisional_notes(overview, filters),
            ],
        )
    pick, ranking = rows[0].point, overview.ranking_for(filters)
    columns = ["", *COLUMNS[:5], "Cost change", "Time change"]
    cells = [[why, *p.cells()[:5], *p.difference(pick)[2:4]] for why, p in rows]
    if (price := ranking.gpu_price) is not None:
        columns += ["Lost to failures", "Training cost"]
        least = ranking.training_cost(pick, price)
        for line, (_, point) in zip(cells, rows, strict=True):
            lost = text.percent(downtime(point.result, overview.campaign).lost)
            line += [lost, text.change(ranking.training_cost(point, price), least)]
    cells[0][6:8], cells[0][9:] = ["", ""], [""] * (price is not None)
    if any(point.result.order_cost is not None for _, point in rows):
        columns.append("Order")
        for line, (_, point) in zip(cells, rows, strict=True):
            line.append(text.money(point.order_cost))
    when = " so far" if overview.status.state != "done" else ""
    return Section(
        f"Recommended{when}{' within the filters' * (filters != UNFILTERED)}: {pick.name}",
        [
            buying_advice(overview, is_settled(overview, filters)),
            *_reasons(overview, filters, pick),
            *_running(overview, pick),
            *capped_notes(overview),
            *apart_notes(overview.campaign, pick.result),
            *(_gain(ranking, pick, row) for row in rows if "textbook" in row.why),
            *_slowness(ranking, filters, pick),
            *phase_notes(pick.result, overview.campaign),
            *pick_notes(pick.result, overview.campaign),
            *_risks(ranking, filters, pick),
            *bid_notes(ranking, filters),
            *_unweighed(overview, filters),
            *order_notes(pick.result, overview.orders),
            *overview.campaign.calibration,
            *standing_notes(overview, filters),
            *cautions(overview),
        ],
        Table(columns, cells, words=(0, 1, 2), keys=[point.key for _, point in rows]),
    )


def _reasons(overview: Overview, filters: Filters, pick: Point) -> list[str]:
    ranking = overview.ranking_for(filters)
    if (price := ranking.gpu_price) is not None:
        whole = text.money(ranking.gpus * price + pick.cost)
        among = "" if overview.every_result else " of the front, the textbook designs and your own"
        return [
            f"It has the least training cost{among}: the price of the whole cluster ({whole}, at "
            f"{text.money(price)} a GPU) times the step time, with what failures lose.",
            *_off_the_front(ranking, filters, pick),
        ]
    finalists = shortlist(ranking, filters)
    [prices] = (finalist.gpu_prices for finalist in finalists if finalist.result.key == pick.key)
    [best] = (finalist.result.key for finalist in finalists if BEST_VALUE in finalist.roles)
    [value] = (point for point in ranking.wirings if point.key == best)
    verdict = "At every GPU price some other finalist trains for less."
    if prices:
        verdict = (
            f"Of the finalists it trains for the least at these GPU prices: {price_range(prices)}."
        )
    advice, guess = "State cluster.gpu_price to count the GPUs.", ranking.guessed_price
    if saving := ranking.training_cost(pick, guess) - ranking.training_cost(value, guess):
        share = text.percent(saving / ranking.training_cost(pick, guess))
        advice += f" If one costs {text.money(guess)}, {value.name} trains for {share} less."
    why = "It is the knee, the best balance of cost, step time and resilience."
    if pick not in ranking.serious(ranking.wirings):
        why = "The filters leave no wiring near the knee, so this is the likely best value."
    return [f"{why} {verdict}", advice, *_off_the_front(ranking, filters, pick)]


def _running(overview: Overview, pick: Point) -> list[str]:
    """How its cost divides. With phases it is a present cost, which is no sum of these."""
    campaign = overview.campaign
    if pick.result.order_cost is None:
        return []
    order = f"Its order comes to {text.money(pick.order_cost)}"
    if pick.result.phases:
        return [f"{order} over all phases.", *ownership_notes(campaign)]
    power = (pick.watts or 0) * campaign.price_per_watt
    rest = [f"{text.money(power)} of power"] * bool(power)
    if campaign.ownership:
        rest.append(f"{text.money(max(0, pick.cost - pick.order_cost - power))} of replaced parts")
    return [f"{order}, and its cost also has {text.listed(rest)}.", *ownership_notes(campaign)]


def capped_notes(overview: Overview) -> list[str]:
    """Where a capped copy's orders are, since the same keys have other parts in its campaign."""
    if not overview.uncapped:
        return []
    caps = Caps.between(overview.uncapped.campaign, overview.campaign)
    return [
        f"These wirings' parts were chosen for {caps.words()},"
        f" and are saved in {overview.holder}. Export"
        " from there, or with the same cap."
    ]


def _off_the_front(ranking: Ranking, filters: Filters, pick: Point) -> list[str]:
    if not (better := beating(pick, ranking.passing(filters))):
        return []
    return [f"{better[0].name} beats it on the front's scores, but loses more time to failures."]


def _slowness(ranking: Ranking, filters: Filters, pick: Point) -> list[str]:
    fastest = min(ranking.passing(filters), key=lambda point: (point.step_time_s, point.cost))
    if (ratio := pick.step_time_s / fastest.step_time_s) <= USABLE_SLOWDOWN:
        return []
    return [f"Its step is {text.percent(ratio - 1)} longer than that of {fastest.name}."]


def _undone_by_orders(overview: Overview, filters: Filters) -> list[str]:
    """Why wirings that pass by their prices cannot be recommended."""
    by_price = filter(filters.admits, points(overview.every_result))
    within = overview.points(point.result for point in by_price)
    notes = [
        f"{point.name} passes by its price, but its order costs {text.money(point.cost)}"
        + f", of which {text.money(point.order_cost)} is ordered,"
        * (point.order_cost != point.cost)
        + f" and draws {text.power(point.watts)}."
        for point in within
        if not filters.admits(point)
    ]
    keys = {point.key for point in within}
    return notes[:1] + refusal_notes(each for each in overview.orders if each.key in keys)


def _unweighed(overview: Overview, filters: Filters) -> list[str]:
    best = next(filter(filters.admits, order_with_screened(overview)), None)
    notes = [screened_note(overview, best)] if best and best.result.stage == "screen" else []
    return notes + barred_notes(overview.unchecked())


def _gain(ranking: Ranking, pick: Point, row: Row) -> str:
    textbook = row.point
    other = f"the {row.why.lower()}, {textbook.name}"
    if (price := ranking.gpu_price) is not None:
        whole = ranking.gpus * price + pick.cost
        extra = ranking.training_cost(textbook, price) / ranking.useful_step_s(pick) - whole
        return f"The same training would cost {_more_or_less(extra)} on {other}."
    step = pick.step_time_s / textbook.step_time_s - 1
    speed = f"{text.percent(abs(step))} {'longer' if step > 0 else 'shorter'}"
    return (
        f"It costs {_more_or_less(pick.cost - textbook.cost)} than {other}, and its step is "
        f"{'as short' if pick.as_fast_as(textbook) else speed}."
    )


def _more_or_less(amount: float) -> str:
    return f"{text.money(abs(amount))} {'less' if amount < 0 else 'more'}"


def _risks(ranking: Ranking, filters: Filters, pick: Point) -> list[str]:
    """What would stop a job on the pick, and the way to a wiring on which it would not."""
    if not (sentence := risk(ranking, pick)):
        return []
    survivor = next(filter(ranking.job_survives, ranking.passing(filters)), None)
    if survivor and not ranking.job_survives(pick):
        sentence += f" To survive any switch, {_way_to_survive(ranking.campaign, survivor)}."
    elif not (pick.survives or fails_over(ranking.campaign_of(pick))):
        why = why_ports_stop(ranking.campaign_of(pick))
        sentence += f" {why}, even with a second one. With failover the pick may differ."
    return [sentence]


def _way_to_survive(campaign: Campaign, survivor: Point) -> str:
    """Resilience assumes failover, so a filter on it helps only if every offer has that."""
    claimed = (campaign.failing_as(offer.name) for offer in campaign.offers)
    if all(survives_dead_switch(False, each) for each in claimed):
        return "filter for a resilience of at least 0"
    return f"choose {survivor.name}, which costs {text.money(survivor.cost)}"
