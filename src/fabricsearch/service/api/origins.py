"""What a new campaign takes from an earlier one: its results, or else its front."""

import contextlib

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.report.records import Front
from fabricsearch.search.task import Task
from fabricsearch.service.api.call import Call
from fabricsearch.service.api.proposals import marked_results
from fabricsearch.service.campaigns import Origin
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.log.records import Inheritance
from fabricsearch.service.reuse.backlog import is_textbook
from fabricsearch.service.reuse.own import NAMES, names_by_key, read_proposals
from fabricsearch.service.reuse.requote import changes_to_scores
from fabricsearch.service.reuse.seeds import MOST_SEEDS, own_seed
from fabricsearch.simulate.result import SIMULATOR, STAGES, Result
from fabricsearch.store.base import Span, prefix


async def origin_in(call: Call, earlier: str, new: Campaign) -> Origin:
    """It reads no more than the earlier campaign's summary. The results wait for the workers."""
    campaigns = call.campaigns
    old = await campaigns.campaign(call.team, earlier)
    # A search that did without the textbook builds has found any that it has by itself.
    with_textbook = new.search.start_from_known or not old.search.start_from_known
    names = prefix(layout.proposals(earlier, NAMES))
    [named] = (await call.backend.store.read(Span(names.start, names.end, 1))).spans
    only_names = Inheritance(earlier=earlier) if named else None
    without_own = " Your own wirings are left out: score them again." * bool(named)
    if (await campaigns.header(call.team, earlier)).simulators != SIMULATOR:
        origin = await _from_the_front(call, earlier, new, with_textbook)
        return origin._replace(inheritance=origin.inheritance or only_names)
    if changed := changes_to_scores(old, new):
        note = f"No score can be reused, because {', '.join(changed[:5])} changed."
        return Origin(note + without_own, inheritance=only_names)
    upto, saved = await campaigns.extent(call.team, earlier)
    if not saved and (await campaigns.status(call.team, earlier)).reusing:
        return Origin(
            "The earlier campaign is a new quote that has reused nothing yet, so this one has"
            " neither the results nor your own wirings of the campaign before it."
        )
    if not saved:
        return Origin("The earlier campaign has no results to reuse." + without_own)
    inheritance = Inheritance(earlier=earlier, upto=upto, saved=saved, with_textbook=with_textbook)
    return Origin(inheritance=inheritance)


async def _from_the_front(call: Call, earlier: str, new: Campaign, with_textbook: bool) -> Origin:
    """Users' own wirings, then the fronts' members, and then those that were saved as failed."""
    texts = [await call.campaigns.front(call.team, earlier, stage) for stage in STAGES]
    fronts = [msgspec.json.decode(text, type=Front) for text in texts]
    note = (
        "No score can be reused, because the earlier campaign is scored by"
        f" {' and '.join(front.simulator for front in fronts)}. The search starts from its front,"
        " scored afresh where it still fits."
    )
    own = {result.key: result.design for result in await _own_results(call, earlier)}
    names = names_by_key(await read_proposals(call.backend.store, earlier))
    seeds = [own_seed(design, key, names.get(key)) for key, design in own.items()]
    if len(own) > MOST_SEEDS:
        note += f" Only {MOST_SEEDS:,} of your {len(own):,} own wirings are taken over."
    results = [member for front in reversed(fronts) for member in front.members]
    if any(front.failed for front in fronts):
        results += await _failed(call, earlier)
    members = {
        result.key: Task("screen", result.design)
        for result in results
        if result.key not in own and (with_textbook or not is_textbook(result))
    }
    lists = _named_lists([seed.design for seed in seeds])
    inheritance = Inheritance(earlier=earlier, cable_lists=lists) if lists else None
    return Origin(note, [*seeds, *members.values()], inheritance)


async def _failed(call: Call, earlier: str) -> list[Result]:
    """A machine's fault may have been saved as theirs."""
    failed = []
    with contextlib.suppress(Archived):
        async for page in call.campaigns.results(call.team, earlier, None, 0):
            lines = (line for line in page.splitlines() if b'"outcome":"failed"' in line)
            failed += [msgspec.json.decode(line, type=Result) for line in lines]
    return failed


def _named_lists(designs: list[Design]) -> list[str]:
    return sorted({each.sha256 for each in designs if isinstance(each, CableList) and not each.csv})


async def _own_results(call: Call, earlier: str) -> list[Result]:
    lists = [await marked_results(call.backend, call.team, earlier, stage) for stage in STAGES]
    marked = (r for each in lists for r in msgspec.json.decode(each, type=list[Result]))
    return [result for result in marked if result.source == "user"]
