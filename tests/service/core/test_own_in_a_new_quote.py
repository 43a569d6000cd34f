"""A new quote keeps users' wirings and their names, however many, or says which it leaves out."""

import asyncio
import json
import re
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from fabricsearch.fabric.design import CableList
from fabricsearch.service.common.errors import InUse
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Inheritance
from fabricsearch.service.server.api.proposals import marked_results
from fabricsearch.service.server.breeder.copies import Division
from fabricsearch.service.server.breeder.machine import Breeder
from fabricsearch.service.server.reuse.backlog import Backlog
from fabricsearch.service.server.reuse.own import read_proposals
from fabricsearch.store.base import StoreFull
from tests.search.test_offers import with_offers
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.test_full_store import CROWDED
from tests.service.core.test_reuse import quote
from tests.service.core.worlds import simulated, wirings
from tests.service.simulation import users
from tests.service.simulation.reusing import check_reused, submit_reusing
from tests.service.simulation.world import campaign_named


async def score_named(world, campaign, count):
    saved = []
    for number in range(count):
        line = await api_of(world).evaluate(None, campaign, CableList(str(number)), "screen")
        saved.append(json.loads(line))
        await users.propose(world, campaign, saved[-1], f"vendor {number}", checked=True)
    return saved


@simulated(screen_s=0.001)
async def test_what_a_submission_writes_does_not_grow_with_users_wirings_or_names(world):
    old = await put_away(world, 10)
    saved = await score_named(world, old, 300)
    with patch.object(world.store, "apply", wraps=world.store.apply) as apply:
        new = await quote(world, old)
        assert len(world.store.entries[layout.named(layout.PROGRESS, new)].value) < 500
        await world.finished(new)
    names = layout.proposals(new, "names")
    assert sum(any(k.startswith(names) for k, _ in c.args[0].puts) for c in apply.mock_calls) == 3
    store = world.servers["server-0"].store
    assert await read_proposals(store, new) == await read_proposals(store, old) != []
    own = {result["key"] for result in world.store.results[new] if result["source"] == "user"}
    assert own == {result["key"] for result in saved if world.physics.still_fits(result["key"])}


@simulated()
async def test_a_proposal_that_breaks_a_limit_of_the_new_quote_is_named_with_that_limit(world):
    old = await put_away(world, 10)
    _, dear = await score_named(world, old, 2)
    world.physics.still_fits = lambda key: key != dear["key"]
    status = await world.finished(await quote(world, old))
    assert f"{dear['key'][:8]} (vendor 1) is left out: it costs too much now." in status.reuse


@simulated()
async def test_a_quote_of_a_quote_leaves_the_textbook_builds_out_if_asked(world):
    first = await world.submit(campaign_named("first", 60, known=True))
    await world.finished(first)
    second = await submit_reusing(world, "team", campaign_named("second", 1, known=True), first)
    await world.finished(second)
    third = await quote(world, second)
    await world.finished(third)
    textbook = {result["key"] for result in world.store.results[first] if result["known_as"]}
    assert textbook & {result["key"] for result in world.store.results[second]}
    assert not textbook & {r["key"] for r in world.store.results[third] if r["source"] == "reused"}


@simulated()
async def test_a_result_that_a_user_saved_first_in_the_new_quote_counts_as_reused(world):
    result = world.physics.result("ab" * 16, "screen", CableList("mine"), b"")
    backlog = Backlog(Inheritance(earlier="old", saved=1), {"screen": {result.key}, "fine": ()})
    backlog.add([result], True)
    assert backlog.take() is None and backlog.outcome().startswith("All 1 ")


@simulated()
async def test_a_quote_of_a_quote_names_a_wiring_that_the_first_one_left_out(world):
    old = await put_away(world, 10)
    _, dear = await score_named(world, old, 2)
    world.physics.still_fits = lambda key: key != dear["key"]
    await world.finished(second := await quote(world, old))
    world.physics.still_fits = lambda key: True
    third = await submit_reusing(world, "team", campaign_named("third", 1), second)
    assert f"{dear['key'][:8]} (vendor 1) is left out" in (await world.finished(third)).reuse


@simulated(workers=0)
async def test_a_quote_of_one_that_has_saved_nothing_says_that_it_lacks_users_wirings(world):
    old = await world.submit(campaign_named("unbegun", 10))
    result = world.physics.result("ab" * 16, "screen", CableList("mine"), b"")
    await users.propose(world, old, msgspec.to_builtins(replace(result, source="user")), "vendor")
    assert "own wirings are left out" in (await world.status(await quote(world, old))).reuse


@simulated()
async def test_after_a_new_simulator_workers_find_which_of_users_wirings_no_longer_fit(world):
    old = await put_away(world, 10)
    sound, dear = await score_named(world, old, 2)
    world.physics.kind_of = lambda key: "unbuildable" if key == dear["key"] else "usual"
    with patch("fabricsearch.service.server.api.origins.is_outdated", return_value=True):
        new = await quote(world, old)
    for budget in 100, 101:
        await users.extend(world, new, budget, cancel_first=False)
        reuse = (await world.finished(new)).reuse
        assert reuse.startswith("No score") and reuse.count("left out") == 1
        assert f"{dear['key'][:8]} (vendor 1) is left out: it costs too much." in reuse
    own = [r for r in world.store.results[new] if r["source"] == "user"]
    assert [(r["key"], r["known_as"]) for r in own] == [(sound["key"], None)] * 4


async def names_in(world, campaign):
    return await read_proposals(world.servers["server-0"].store, campaign)


async def cancel(world, campaign):
    world.cancelled.add(campaign)
    await api_of(world).cancel(None, campaign)


@pytest.mark.parametrize("begun", [False, True])
def test_a_quote_of_one_that_has_not_finished_its_own_reuse_loses_nothing(begun):
    @simulated()
    async def scenario(world):
        world.physics.still_fits = lambda key: True
        old = await put_away(world, 40)
        long = await api_of(world).evaluate(None, old, CableList("long\n" * 9000), "screen")
        await users.propose(world, old, json.loads(long), "")
        own = [json.loads(long), *await score_named(world, old, 2)]
        second = await quote(world, old)
        if begun:
            await world.until(lambda: world.store.results[second])
        await cancel(world, second)
        assert bool(world.store.results[second]) == begun
        third = await submit_reusing(world, "team", campaign_named("third", 1), second)
        with pytest.raises(InUse):
            await api_of(world).delete(None, old)
        status = await world.finished(third)
        theirs = [result for result in world.store.results[old] if result["stage"] != "order"]
        assert status.reuse == f"All {len(theirs)} results of the earlier campaign are reused."
        ours = {(r["stage"], r["key"]): r["source"] for r in world.store.results[third]}
        assert ours.keys() >= {(r["stage"], r["key"]) for r in theirs}
        assert [ours["screen", result["key"]] for result in own] == ["user"] * 3
        assert await names_in(world, third) == await names_in(world, old)

    scenario()


@simulated()
async def test_a_quote_of_one_that_has_yet_to_score_users_wirings_afresh_scores_them(world):
    old = await put_away(world, 10)
    own = [json.loads(await api_of(world).evaluate(None, old, CableList("a\n" * 9000), "screen"))]
    own += await score_named(world, old, 1)
    with patch("fabricsearch.service.server.api.origins.is_outdated", return_value=True):
        await cancel(world, second := await quote(world, old))
    third = await submit_reusing(world, "team", campaign_named("third", 1), second)
    assert "left out" not in (await world.finished(third)).reuse
    ours = {r["key"] for r in world.store.results[third] if r["source"] == "user"}
    assert ours == {result["key"] for result in own}


@simulated()
async def test_names_show_as_soon_as_a_quote_is_accepted_and_outlast_the_earlier_campaign(world):
    old = await put_away(world, 10)
    await score_named(world, old, 3)
    names = await names_in(world, old)
    with patch(
        "fabricsearch.service.server.breeder.shell.Feed.run", lambda _: asyncio.Event().wait()
    ):
        second = await quote(world, old)
        third = await submit_reusing(world, "team", campaign_named("third", 1), second)
        assert await names_in(world, second) == await names_in(world, third) == names != []
        for campaign in second, third:
            await cancel(world, campaign)
        await api_of(world).delete(None, old)
        assert await names_in(world, second) == await names_in(world, third) == names


@simulated()
async def test_a_quote_of_a_quote_names_a_wiring_without_a_name_that_was_left_out(world):
    old = await put_away(world, 10)
    dear = json.loads(
        await world.call(lambda api: api.evaluate(None, old, CableList("dear"), "screen"))
    )
    await users.propose(world, old, dear, "")
    world.physics.still_fits = lambda key: key != dear["key"]
    second = await quote(world, old)
    assert f"{dear['key'][:8]} is left out" in (await world.finished(second)).reuse
    world.physics.still_fits = lambda key: True
    third = await submit_reusing(world, "team", campaign_named("third", 1), second)
    assert f"{dear['key'][:8]} is left out" in (await world.finished(third)).reuse


async def cancelled_before_copying(world, old):
    with patch(
        "fabricsearch.service.server.breeder.shell.Feed.run", lambda _: asyncio.Event().wait()
    ):
        await cancel(world, new := await quote(world, old))
        await asyncio.sleep(5)
    return new


async def quote_with_names_to_copy(world):
    old = await put_away(world, 10)
    await score_named(world, old, 3)
    return old, await cancelled_before_copying(world, old), await names_in(world, old)


@simulated()
async def test_names_outlast_the_earlier_campaign_in_a_crowded_store(world):
    old, new, names = await quote_with_names_to_copy(world)
    world.store.room = CROWDED
    await asyncio.sleep(2)
    with pytest.raises(StoreFull):
        api_of(world).check_room()
    await api_of(world).delete(None, old)
    assert await names_in(world, new) == names != []


@simulated()
async def test_a_store_that_takes_no_write_keeps_the_campaign_whose_names_are_shown(world):
    old, new, names = await quote_with_names_to_copy(world)
    unnamed = await world.submit(campaign_named("unnamed", 5))
    await world.finished(unnamed)
    with patch(
        "fabricsearch.service.server.breeder.shell.Feed.run", lambda _: asyncio.Event().wait()
    ):
        await cancel(world, await submit_reusing(world, "team", campaign_named("b", 1), unnamed))
    api, world.store.is_full = api_of(world), True
    await api.delete(None, unnamed)
    with pytest.raises(StoreFull, match=f"archive {old}.*delete {new}"):
        await api.delete(None, old)
    await api.archive(None, old, world.copy_of(old))
    assert await names_in(world, new) == names != []
    await api.delete(None, new)
    await api.delete(None, old)


@simulated()
async def test_a_quote_that_was_archived_in_a_full_store_gets_its_names_too(world):
    old, new, names = await quote_with_names_to_copy(world)
    world.store.is_full = True
    await api_of(world).archive(None, new, world.copy_of(new))
    world.store.is_full = False
    await asyncio.sleep(5)
    await api_of(world).delete(None, old)
    assert await names_in(world, new) == names != []


@simulated()
async def test_a_seed_whose_cable_list_is_gone_costs_a_later_quote_no_result(world):
    world.physics.still_fits = lambda key: True
    old = await put_away(world, 10)
    await api_of(world).evaluate(None, old, CableList("a\n" * 9000), "screen")
    with patch("fabricsearch.service.server.api.origins.is_outdated", return_value=True):
        second = await cancelled_before_copying(world, old)
    await api_of(world).delete(None, old)
    await users.extend(world, second, 10**5, cancel_first=False)
    await world.until(lambda: len(world.store.results[second]) > 20)
    await cancel(world, second)
    third = await submit_reusing(world, "team", campaign_named("third", 1), second)
    assert (await world.finished(third)).reuse.startswith("All ")
    await check_reused(world, third)


async def after_a_new_simulator(world, earlier, offers):
    world.make_breeder = lambda start, *made_of: Breeder(start, Division("", "").search(*made_of))
    search = {"start_from_known": False, "evaluations": 4}
    campaign = with_offers(32, dict.fromkeys(offers, 16), search=search)
    campaign = campaign.model_copy(update={"name": offers})
    with patch("fabricsearch.service.server.api.origins.is_outdated", return_value=True):
        return await world.finished(await submit_reusing(world, "team", campaign, earlier))


@simulated()
async def test_under_new_offers_users_wirings_keep_their_names_or_are_said_to_be_left_out(world):
    def key_of(number, offer):
        return world.physics.key_of(CableList(str(number), offer=offer))

    old = await put_away(world, 10)
    *_, dear = await score_named(world, old, 3)
    refused = key_of(1, "a"), key_of(2, "a"), key_of(2, "b")
    world.physics.kind_of = lambda key: "unbuildable" if key in refused else "usual"
    new = await after_a_new_simulator(world, old, "ab")
    assert new.reuse.count("left out") == 1
    assert f"{dear['key'][:8]} (vendor 2) is left out: it costs too much." in new.reuse
    named = {(each.key, each.name, each.counts_checked) for each in await names_in(world, new.id)}
    expected = (0, "a"), (0, "b"), (1, "b"), (2, "")
    assert named == {(key_of(n, offer), f"vendor {n}", True) for n, offer in expected}
    reuse = (await after_a_new_simulator(world, new.id, "bc")).reuse
    assert reuse.endswith(f"{key_of(0, 'a')[:8]} (vendor 0) is left out: the quote has no offer a.")


@pytest.mark.parametrize("is_outdated", [False, True])
def test_a_quote_names_the_wirings_that_went_with_a_deleted_campaign(is_outdated):
    @simulated()
    async def scenario(world):
        old, second, names = await quote_with_names_to_copy(world)
        await api_of(world).delete(None, old)
        with patch("fabricsearch.service.server.api.origins.is_outdated", return_value=is_outdated):
            third = await submit_reusing(world, "team", campaign_named("third", 1), second)
        reuse = (await world.finished(third)).reuse
        assert "left out" in reuse and all(f"{n.key[:8]} ({n.name})" in reuse for n in names)

    scenario()


@simulated(screen_s=0.001)
async def test_a_quote_whose_seeds_outgrow_a_commit_takes_those_that_fit_and_says_so(world):
    old = await put_away(world, 10)
    for _ in range(300):
        design = CableList(world.random.randbytes(4000).hex())
        await api_of(world).evaluate(None, old, design, "screen")
    with patch("fabricsearch.service.server.api.origins.is_outdated", return_value=True):
        new = await quote(world, old)
    assert re.search(r"Only 2\d\d of your 300 own wirings", (await world.status(new)).reuse)


async def marked_in(world, campaign, stage):
    backend = SimpleNamespace(campaigns=api_of(world), store=api_of(world)._store)
    marked = json.loads(await marked_results(backend, None, campaign, stage))
    return [result["key"] for result in marked if result["source"] == "user"]


async def with_a_searched_wiring_named(world, stage):
    world.physics.still_fits = lambda key: True
    old = await put_away(world, 30)
    chosen = next(result for result in world.store.results[old] if result["stage"] == stage)
    await users.propose(world, old, chosen, "our choice")
    return old, chosen["key"]


@simulated()
async def test_a_wiring_that_is_named_at_the_final_stage_is_marked_among_the_fine_results(world):
    old, key = await with_a_searched_wiring_named(world, "final")
    assert await marked_in(world, old, "fine") == [key]


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("is_found_again", [False, True])
def test_a_searched_wiring_with_a_name_stays_the_users_in_each_quote(is_found_again, is_cancelled):
    @simulated(bounded_share=0)
    async def scenario(world):
        old, key = await with_a_searched_wiring_named(world, "screen" if is_found_again else "fine")
        world.physics.loses_rechecks = True
        changes = ["routing"] * is_found_again
        with patch(
            "fabricsearch.service.server.api.origins.changes_to_scores", return_value=changes
        ):
            sent = campaign_named("second", 10**5 if is_cancelled else 30)
            usual = world.physics.key_of
            world.physics.key_of = lambda design: key if usual(design) < "4" else usual(design)
            second = await submit_reusing(world, "team", sent, old)
        await world.until(lambda: key in wirings(world, second))
        if is_cancelled:
            await cancel(world, second)
            await asyncio.sleep(2)
        await world.finished(second)
        assert [key] in [await marked_in(world, second, stage) for stage in ("screen", "fine")]
        world.physics.still_fits = lambda each: each != key
        third = await submit_reusing(world, "team", campaign_named("third", 1), second)
        reuse = (await world.finished(third)).reuse
        assert f"{key[:8]} (our choice) is left out: it costs too much now." in reuse

    scenario()


@simulated()
async def test_a_named_wiring_that_has_only_a_bound_is_said_to_be_left_out(world):
    bound = world.physics.result("ab" * 16, "bound", CableList("mine"), b"")
    backlog = Backlog(Inheritance(earlier="old", saved=1), {"screen": (), "bound": ()})
    backlog.begin([], {bound.key: "ours"})
    backlog.add([bound], True)
    backlog.refused(backlog.take(), "it is too dear")
    assert backlog.outcome().endswith("(ours) is left out: it is too dear.")
