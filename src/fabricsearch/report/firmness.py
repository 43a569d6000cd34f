"""How firm the pick is: the best few wirings, screened again under other assumptions."""

from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from itertools import takewhile
from typing import NamedTuple

from msgspec.structs import replace
from pydantic import ValidationError

from fabricsearch.campaign.checks import check_workload
from fabricsearch.campaign.derive import derive_job
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.fields import MAX_GBPS
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import check_phases
from fabricsearch.campaign.traffic import AnyWorkload, PlainTraffic
from fabricsearch.campaign.workload import Workload
from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.point import Point, points
from fabricsearch.decision.ranking import Ranking, usable
from fabricsearch.decision.shortlist import shortlist
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.report.as_saved import design_as_saved
from fabricsearch.report.overview import Overview
from fabricsearch.report.pick import pick_rows
from fabricsearch.search.family import family_of
from fabricsearch.simulate.result import Result, Rivals, Scored
from fabricsearch.simulate.scores import placement_shares
from fabricsearch.simulate.survival import job_fails_over, relays

TITLE = "How firm is it?"
MOST_WIRINGS = 24
MOST_WORK_S, MOST_PICK_WORK_S = 2.0, 10.0
"""A screen that promises more counted work is left out."""
UNTRIED, UNUSABLE = "not tried", "cannot run"
_MANY_HOSTS_OUT = 0.05
_DP_OVERLAP = Workload.model_fields["dp_overlap"].default

Screens = list[Result | str]
"""Each wiring's result, or why it has none."""
_FILTERED = {"cost": "cost", "step_time_s": "step", "resilience": "resilience", "watts": "power"}


class Trial(NamedTuple):
    """Some wirings, the pick first, to be screened under one assumption."""

    case: str
    campaign: Campaign
    varied: Campaign
    results: list[Result]


def trials(overview: Overview, filters: Filters = UNFILTERED) -> list[Trial]:
    """The campaign as it is, and then each other case. None if there is no pick."""
    campaign, results = overview.campaign, [p.result for p in _wirings(overview, filters)]
    cases = [("As asked", campaign), *_cases(campaign, results[0].design.offer)] if results else []
    return [Trial(case, campaign, varied, results) for case, varied in cases]


def screen(trial: Trial) -> Screens:
    """Screen a trial's wirings under its changed assumption. This loads the kernels."""
    from fabricsearch.fabric.feasibility import feasibility_problems
    from fabricsearch.simulate.evaluator import Evaluator

    if any(problem.path[0] == "workloads" for problem in feasibility_problems(trial.varied)):
        return [UNTRIED] * len(trial.results)
    of_offer, screens = cache(lambda offer: Evaluator(trial.varied.for_offer(offer))), Screens()
    for result in trial.results:
        terms = Rivals(most_s=MOST_WORK_S if screens else MOST_PICK_WORK_S)
        evaluator = of_offer(result.design.offer)
        try:
            candidate = evaluator.prepare(design_as_saved(trial.campaign, result))
            screens.append(evaluator.score(candidate, "screen", terms))
        except (Unbuildable, InputError) as refusal:
            screens.append(UNTRIED if getattr(refusal, "limit", "") == "effort" else UNUSABLE)
    return screens


def firmness_section(
    overview: Overview, filters: Filters, tried: list[Trial], screens: list[Screens]
) -> Section:
    """For each case, what the pick loses and what would replace it within the filters."""
    if not tried:
        return Section(TITLE, ["There is no recommendation."])
    saved, before = tried[0].results, screens[0]
    if isinstance(before[0], str):
        why = "is too slow to screen" if before[0] == UNTRIED else "cannot be built by this version"
        return Section(TITLE, [f"That is not known: the pick {why}."])
    rows, keys, changes, failures, untried = [], [], [], [], []
    field = _field(overview, filters)
    for trial, after in zip(tried[1:], screens[1:], strict=True):
        moved = [
            _moved(result, old, new)
            for result, old, new in zip(saved, before, after, strict=True)
            if isinstance(old, Result) and isinstance(new, Result)
        ]
        case, best = trial.case[0].lower() + trial.case[1:], None
        if after[0] == UNTRIED or not moved:
            row = [str(after[0]), "", "", "", ""]
        else:
            ranking, weighed = _ranking_then(overview, field, trial, moved), {r.key for r in moved}
            best = next((p for p in ranking.passing(filters) if p.key in weighed), None)
            row = _row(ranking, filters, saved[0], best)
        rows.append([trial.case, *row])
        keys.append(best.key if best and best.key != saved[0].key else "")
        changes += [case] if keys[-1] else []
        failures += [case] if best is None and after[0] != UNTRIED else []
        untried += [case] if after[0] == UNTRIED else []
    last = "Resilience then" if overview.ranking.gpu_price is None else "Pick's extra training cost"
    columns = ["If", "Pick's step", "Best then", "Its cost", "Its step", last]
    slow = sum(UNTRIED in each for each in zip(*screens, strict=True))
    verdict = "No other wiring was better in any of these cases."
    if changes:
        verdict = f"Another wiring would be better if {', or if '.join(changes)}."
    elif slow:
        verdict = "No other wiring was better, as far as they could be tried."
    return Section(
        TITLE,
        [
            *[verdict] * (len(untried) < len(rows)),
            *[f"It is not known what is best if {', or if '.join(untried)}."] * bool(untried),
            *[f"None of them would do if {', or if '.join(failures)}."] * bool(failures),
            f"The pick and {text.count(len(saved) - 1, 'other')} were screened again, and their "
            "saved scores moved in proportion. A search for that case may find better."
            + f" Left out of some case as too slow to screen: {slow}."
            * bool(slow),
        ],
        Table(columns, rows, words=(0, 2), keys=keys),
    )


def _field(overview: Overview, filters: Filters) -> Ranking:
    """The wirings that decide the pick, and the others as far behind it as their fine scores are.

    So a family that no finalist stands for can still win under another assumption.
    """
    decided, fine = overview.ranking_for(filters), overview.ranking
    [pick, *_], known = decided.passing(filters), {point.key for point in decided.wirings}
    was = next((point for point in fine.wirings if point.key == pick.key), pick)
    if was is pick:
        return decided
    behind = takewhile(lambda point: point is not was, reversed(fine.order))
    ratio = pick.step_time_s / was.step_time_s
    others = [_slowed(point, ratio) for point in behind if point.key not in known]
    return fine.of(_named(overview, [*(point.result for point in decided.wirings), *others]))


def _named(overview: Overview, results: list[Result]) -> list[Point]:
    return [point.as_an_offer() for point in overview.points(results)]


def _ranking_then(overview: Overview, field: Ranking, trial: Trial, moved: list[Result]) -> Ranking:
    """The knee depends on all the wirings, so those that were not tried move as the first did."""
    tried = {result.key: result for result in trial.results}
    [was], [now] = points([tried[moved[0].key]]), points(moved[:1])
    ratio = now.step_time_s / was.step_time_s
    others = [_slowed(point, ratio) for point in field.wirings if point.key not in tried]
    wirings = _named(overview, [*moved, *others])
    if field is overview.ranking:
        return Ranking(trial.varied, wirings)
    return field.of(wirings, trial.varied)


def _row(ranking: Ranking, filters: Filters, saved: Result, best: Point | None) -> list[str]:
    pick = next((point for point in ranking.wirings if point.key == saved.key), None)
    price, step, last = ranking.gpu_price, UNUSABLE, ""
    if pick:
        change = text.change(pick.step_time_s, saved.step_time_s or 0)
        step = f"{text.seconds(pick.step_time_s)} ({change})"
        broken = [
            _FILTERED[b.field] for b in filters.bounds() if not b.keeps(getattr(pick, b.field))
        ]
        step += f", fails the filter on {text.listed(broken)}" if broken else ""
    if best is None:
        return [step, "none passes the filters", "", "", ""]
    if pick is best:
        return [step, "the pick", "", "", ""]
    if price is None:
        last = f"{best.resilience:.3f}" + (f", against {pick.resilience:.3f}" if pick else "")
    elif pick:
        ours, least = (ranking.training_cost(point, price) for point in (pick, best))
        extra = text.money((ours - least) / ranking.useful_step_s(best))
        last = f"{text.change(ours, least)} ({extra})"
    return [step, best.name, text.money(best.cost), text.seconds(best.step_time_s), last]


def _moved(saved: Result, before: Result, after: Result) -> Result:
    """A saved result, changed as its screen has. Like is then still compared with like."""
    if before == after:
        return saved
    [was], [old], [new] = (points([result]) for result in (saved, before, after))
    moved = _failing_as(_slowed(was, new.step_time_s / old.step_time_s), before, after)
    return replace(moved, phases=(*map(_failing_as, saved.phases, before.phases, after.phases),))


def _failing_as(saved: Scored, before: Scored, after: Scored) -> Scored:
    is_alike = bool(after.gpus_cut_off) == bool(before.gpus_cut_off) == bool(saved.gpus_cut_off)

    def scaled(field: str) -> float | None:
        values: list[float | None] = [getattr(each, field) for each in (saved, before, after)]
        was, old, new = values
        if not is_alike:
            return new
        return was * (new / old) if was and old and new else was

    return replace(
        saved,
        resilience=scaled("resilience"),
        failure_slowdown=scaled("failure_slowdown"),
        gpus_cut_off=after.gpus_cut_off,
        lifelines=after.lifelines,
    )


def _slowed(point: Point, ratio: float) -> Result:
    """A point's result with its step scaled. So is its error, since the knee goes by that."""
    error_s = point.result.step_time_error_s
    return replace(
        point.result,
        step_time_s=point.step_time_s * ratio,
        step_time_error_s=error_s and error_s * ratio,
    )


def _wirings(overview: Overview, filters: Filters) -> list[Point]:
    """The pick, its neighbours, the finalists, and the best of each usable family."""
    if not (listed := shortlist(overview.ranking_for(filters), filters)):
        return []
    ranked = _field(overview, filters).passing(filters)
    finalists = {finalist.result.key for finalist in listed}
    families: dict[str, Point] = {}
    for point in usable(ranked):
        families.setdefault(family_of(point.result.design), point)
    wanted = [point for _, point in pick_rows(overview, filters)]
    others = finalists | {point.key for point in families.values()}
    wanted += [point for point in ranked if point.key in others]
    return list({point.key: point for point in wanted}.values())[:MOST_WIRINGS]


def _cases(campaign: Campaign, offer: str) -> Iterator[tuple[str, Campaign]]:
    """`offer` is the pick's."""
    offered = campaign.for_offer(offer)
    cluster, workloads = offered.cluster, campaign.workloads

    def with_cluster(**fields: object) -> Campaign:
        return campaign.varied(cluster=fields)

    of_workloads = {
        "No traffic overlaps computation": [_overlapping(w, False) for w in workloads],
        "All traffic overlaps that can": [_overlapping(w, True) for w in workloads],
        "Expert groups are twice as wide": [_widened(w, campaign) for w in workloads],
    }
    for case, varied in of_workloads.items():
        other = campaign.varied(workloads=varied)
        if other.workloads != workloads and not any(check_phases(other)):
            yield case, other
    capped = offered.fastest_nic_gbps * campaign.limits.max_nics_per_gpu > cluster.host_gbps
    gbps = min(2 * cluster.host_gbps, MAX_GBPS) if capped else -(-cluster.host_gbps // 2)
    yield f"The host link is {gbps}G, not {cluster.host_gbps}G", with_cluster(host_gbps=gbps)
    if "drained" in placement_shares(cluster) and cluster.hosts_out < _MANY_HOSTS_OUT:
        yield (
            f"{_MANY_HOSTS_OUT:.0%} of hosts are out of use",
            with_cluster(hosts_out=_MANY_HOSTS_OUT),
        )
    if relays(campaign):
        yield "A GPU cannot relay around a dead NIC", with_cluster(nic_failover="port")
        return
    if relays(relaying := with_cluster(nic_failover="server")):
        yield "A GPU can relay around a dead NIC", relaying
    is_on = campaign.failures.port_failover
    other = campaign.varied(failures={"port_failover": not is_on})
    if any(job_fails_over(job, campaign if is_on else other) for job in campaign.workloads):
        yield "A dead port always stops the job" if is_on else "NCCL's port failover is on", other


def _overlapping(workload: AnyWorkload, fully: bool) -> AnyWorkload:
    """Fully is as much as the defaults hide."""
    if isinstance(workload, PlainTraffic):
        return workload.varied(overlap=fully)
    fields: dict[str, object] = {"dp_overlap": max(workload.dp_overlap, _DP_OVERLAP) * fully}
    if workload.model.experts:
        fields["ep_overlap"] = float(fully)
    if not fully and workload.parallel.pp > 1:
        fields["pp_overlap"] = False
    return workload.varied(**fields)


def _widened(workload: AnyWorkload, campaign: Campaign) -> AnyWorkload:
    """The workload with twice the experts, and half the stages if one has no room for them.

    It is unchanged if that does not fit either.
    """
    if isinstance(workload, PlainTraffic):
        return workload
    model, sizes = {"experts": 2 * workload.model.experts}, workload.parallel
    wider = {"ep": 2 * sizes.ep}
    for parallel in (wider, wider | {"pp": max(1, sizes.pp // 2), "dp": 2 * sizes.dp}):
        with suppress(ValidationError):
            varied = derive_job(workload.varied(model=model, parallel=parallel), workload.gpus)
            if not any(check_workload(0, varied, campaign.cluster)):
                return varied
    return workload
