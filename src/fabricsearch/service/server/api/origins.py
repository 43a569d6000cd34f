"""What a new campaign takes from an earlier one: its results, or else its front."""

import contextlib

import msgspec
from msgspec.structs import replace

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.records import Front
from fabricsearch.fabric.design import is_list_reference
from fabricsearch.fabric.genome import Genome
from fabricsearch.search.task import Task
from fabricsearch.service.common.errors import Conflict, NotFound
from fabricsearch.service.common.versions import is_outdated
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.log.records import Control, Inheritance, Progress, decode, encode
from fabricsearch.service.pool.requote import changes_to_scores
from fabricsearch.service.server.api.call import Backend, Call
from fabricsearch.service.server.api.proposals import marked_results
from fabricsearch.service.server.campaigns import Origin
from fabricsearch.service.server.reuse.backlog import is_textbook
from fabricsearch.service.server.reuse.own import NAMES, names_by_key, own_not_found, read_proposals
from fabricsearch.service.server.reuse.seeds import MOST_SEEDS, blob_of_seeds, own_seed, read_seeds
from fabricsearch.simulate.result import SCORED_STAGES, STAGES, Result
from fabricsearch.store.base import MAX_COMMIT_BYTES, Span, Store, prefix

_MOST_BEFORE = 20
"""Each takes three guards in the commit that creates the campaign."""
_KEEP_THE_FRONT = "name", "search", "calibration", "derived", "failures", "cluster.gpu_price"
_ROOM_BYTES = MAX_COMMIT_BYTES * 7 // 8


async def origin_in(call: Call, earlier: str, new: Campaign) -> Origin:
    """It reads no more than the earlier campaign's summary. The results wait for the workers."""
    campaigns = call.campaigns
    old = await campaigns.campaign(call.team, earlier)
    # A search that did without the textbook builds has found any that it has by itself.
    with_textbook = new.search.start_from_known or not old.search.start_from_known
    before, seeds = await _yet_to_take_over(call.backend.store, earlier)
    own_seeds = [seed for seed in seeds if seed.source == "user"]
    bare = Inheritance(earlier=earlier, before=[Inheritance(earlier=b.earlier) for b in before])
    names = [prefix(layout.proposals(link.earlier, NAMES), limit=1) for link in bare.links]
    is_named = any((await call.backend.store.read(*names)).spans)
    without_own = " Your own wirings are left out: score them again." * is_named

    def afresh(note: str, seeds: list[Task]) -> Origin:
        """With no score, but with the names, and the long cable lists that the seeds need."""
        lists = _named_lists(seeds)
        return Origin(note, seeds, replace(bare, cable_lists=lists) if lists or is_named else None)

    if is_outdated((await campaigns.header(call.team, earlier)).simulators):
        return afresh(*await _from_the_front(call, new, bare, seeds, with_textbook))
    if changed := changes_to_scores(old, new):
        note = f"No score can be reused, because {', '.join(changed[:5])} changed."
        return afresh(note + without_own, [])
    upto, saved = await campaigns.extent(call.team, earlier)
    inheritance = Inheritance(
        earlier=earlier,
        upto=upto if saved else 0,
        saved=saved,
        cable_lists=_named_lists(own_seeds),
        with_textbook=with_textbook,
        before=[
            replace(link, cable_lists=[], with_textbook=with_textbook and link.with_textbook)
            for link in before
        ],
    )
    if inheritance.saved_in_all:
        return Origin(seeds=own_seeds, inheritance=inheritance)
    note = "The earlier campaign has no results to reuse."
    if seeds:
        note += " The search starts from the wirings that it was to score."
        named = names_by_key(await read_proposals(call.backend.store, earlier))
        return afresh(note + own_not_found(named, {seed.key for seed in seeds}), seeds)
    return afresh(note + without_own, [])


async def origin_of_future(call: Call, future: Campaign, genomes: list[Genome]) -> Origin:
    """The scores that still hold, or else users' own wirings, and those genomes to screen first.

    Bounds are nine tenths of a log, and were beaten by far. So it takes them only if other prices
    or limits may have undone what beat them.
    """
    origin = await origin_in(call, call.id, future)
    seeds = [Task("screen", genome) for genome in genomes]
    if origin.inheritance and origin.inheritance.upto:
        inheritance, changes = origin.inheritance, differences(await call.campaign(), future)
        if all(field.startswith(_KEEP_THE_FRONT) for field in changes):
            bounds = (await call.campaigns.status(call.team, call.id)).all_saved["bound"]
            saved = max(1, inheritance.saved - bounds)
            inheritance = replace(inheritance, saved=saved, with_bounds=False)
        return Origin(None, await _that_fit([*origin.seeds, *seeds], future), inheritance)
    names = names_by_key(await read_proposals(call.backend.store, call.id))
    own = {result.key: result.design for result in await _own_results(call.backend, call.id)}
    seeds[:0] = (own_seed(design, key, names.get(key)) for key, design in own.items())
    seeds = await _that_fit(seeds[:MOST_SEEDS], future)
    inheritance = Inheritance(earlier=call.id, cable_lists=_named_lists(seeds))
    note = f"It starts from the best wirings of campaign {call.id}, scored afresh."
    return Origin(note, seeds, inheritance if own or names else None)


async def _yet_to_take_over(store: Store, earlier: str) -> tuple[list[Inheritance], list[Task]]:
    """What it has from the campaigns before it, and may not have saved. Read before its log."""
    keys = (layout.named(kind, earlier) for kind in (layout.CONTROLS, layout.PROGRESS))
    controls, notes = (await store.read(*map(Span, keys))).spans
    if not notes or (controls and decode(controls[0], Control).state == "done"):
        return [], []
    progress = decode(notes[0], Progress)
    before = progress.inheritance.links if progress.inheritance else []
    if len(before) > _MOST_BEFORE:
        raise Conflict(
            f"campaign {earlier} follows {len(before)} quotes that had not reused their results:"
            f" let it do so first, or start from campaign {before[-1].earlier}"
        )
    return before, await read_seeds(store, earlier, progress.seeds) if progress.seeds else []


async def _from_the_front(
    call: Call, new: Campaign, lineage: Inheritance, owed: list[Task], with_textbook: bool
) -> tuple[str, list[Task]]:
    """Users' own wirings, then the fronts' members, and then those that were saved as failed.

    What the earlier campaign had yet to take over, or was `owed` to score, counts as its own.
    """

    async def fronts_of(campaign: str) -> list[Front]:
        texts = [await call.campaigns.front(call.team, campaign, stage) for stage in STAGES]
        return [msgspec.json.decode(text, type=Front) for text in texts]

    fronts = await fronts_of(earlier := lineage.earlier)
    results = [member for front in reversed(fronts) for member in front.members]
    note = (
        "No score can be reused, because the earlier campaign is scored by"
        f" {' and '.join(front.simulator for front in fronts)}. The search starts from its front,"
        " scored afresh where it still fits."
    )
    own = {result.key: result.design for result in await _own_results(call.backend, earlier)}
    for link in lineage.before:
        try:
            own = {r.key: r.design for r in await _own_results(call.backend, link.earlier)} | own
            results += (r for front in (await fronts_of(link.earlier))[::-1] for r in front.members)
        except NotFound:
            note += (
                " That lacks the wirings which it had yet to take over from campaign"
                f" {link.earlier}, since that has been deleted."
            )
    names = names_by_key(await read_proposals(call.backend.store, earlier))
    seeds = [own_seed(design, key, names.get(key)) for key, design in own.items()]
    seeds += [seed for seed in owed if seed.source == "user" and seed.key not in own]
    note += own_not_found(names, {seed.key for seed in seeds})
    if any(front.failed for front in fronts):
        results += await _failed(call, earlier)
    members = {
        result.key: Task("screen", result.design)
        for result in results
        if result.key not in own and (with_textbook or not is_textbook(result))
    }
    unscored = (seed for seed in owed if seed.source != "user")
    taken = await _that_fit([*seeds, *members.values(), *unscored][:MOST_SEEDS], new)
    if len(taken) < len(seeds):
        note += f" Only {len(taken):,} of your {len(seeds):,} own wirings are taken over."
    return note, taken


async def _that_fit(seeds: list[Task], new: Campaign) -> list[Task]:
    """In the commit that creates it. Each later one of its notes names their lists twice."""
    input_bytes = len(new.model_dump_json().encode())
    while seeds:
        blob_bytes = sum(map(len, (await blob_of_seeds(seeds)).parts))
        names_bytes = len(encode(_named_lists(seeds)))
        size_bytes = names_bytes + max(names_bytes, input_bytes + blob_bytes)
        if size_bytes <= _ROOM_BYTES:
            break
        seeds = seeds[: int(len(seeds) * min(0.95, _ROOM_BYTES / size_bytes))]
    return seeds


async def _failed(call: Call, earlier: str) -> list[Result]:
    """A machine's fault may have been saved as theirs."""
    failed = []
    with contextlib.suppress(Archived):
        async for page in call.campaigns.results(call.team, earlier, None):
            lines = (line for line in page.splitlines() if b'"outcome":"failed"' in line)
            failed += [msgspec.json.decode(line, type=Result) for line in lines]
    return failed


def _named_lists(seeds: list[Task]) -> list[str]:
    designs = (seed.design for seed in seeds if seed.source == "user")
    return sorted({each.sha256 for each in designs if is_list_reference(each)})


async def _own_results(backend: Backend, earlier: str) -> list[Result]:
    lists = [await marked_results(backend, None, earlier, stage) for stage in SCORED_STAGES]
    marked = (r for each in lists for r in msgspec.json.decode(each, type=list[Result]))
    return [result for result in marked if result.is_own]
