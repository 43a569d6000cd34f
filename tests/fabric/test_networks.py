"""A wiring that is several unconnected networks says so, and `limits.any_to_any` refuses it."""

import csv
import itertools
import json
from contextlib import suppress

import networkx
import numpy as np
import pytest
from msgspec.structs import replace

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.filters import UNFILTERED
from fabricsearch.fabric.assemble import assemble, compact_of_design
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.networks import networks
from fabricsearch.importing.resolve import design_from_json
from fabricsearch.report.exports.formats import export
from fabricsearch.report.front_csv import front_csv
from fabricsearch.report.overview import Overview
from fabricsearch.report.pages import front_page
from fabricsearch.report.pick import pick_section
from fabricsearch.report.sketch import sketch
from fabricsearch.service.pool.requote import changes_to_scores
from fabricsearch.simulate.evaluator import Evaluator
from tests.cli.support import command as command
from tests.cli.support import small
from tests.fabric.campaigns import random_genome
from tests.report import samples


def campaign_with(**sections):
    return parse_campaign(json.dumps(small() | sections).encode())


OPEN, JOINED = campaign_with(), campaign_with(limits={"any_to_any": True})
RAILS = named_baseline("rail-only", OPEN).candidate
TREE = named_baseline("fat-tree", OPEN).candidate


def all_pairs_have_a_route(graph):
    switches = networkx.Graph()
    links = list(zip(graph.a.tolist(), graph.b.tolist(), strict=True))
    switches.add_nodes_from(max(link) for link in links)
    switches.add_edges_from(link for link in links if min(link) >= graph.gpus)
    island = {v: n for n, vs in enumerate(networkx.connected_components(switches)) for v in vs}
    touched = [set() for _ in range(graph.gpus)]
    for gpu, switch in map(sorted, links):
        if gpu < graph.gpus:
            touched[gpu].add(island[switch])
    return all(a & b for a, b in itertools.combinations(filter(None, touched), 2))


def test_it_is_one_network_exactly_if_every_two_gpus_have_a_route():
    rng, verdicts = np.random.default_rng(1), []
    question = campaign_with(cluster={"gpus": 48})
    for _ in range(300):
        with suppress(Unbuildable):
            compact = compact_of_design(random_genome(rng), question)
            if compact.tier.min() > 0:
                verdicts.append(all_pairs_have_a_route(canonical_wiring(compact).graph))
                assert (networks(compact, False) == 1) == verdicts[-1]
    assert 10 < sum(verdicts) < len(verdicts) - 10


def test_every_view_of_such_a_pick_says_so():
    result, said = Evaluator(OPEN).score(RAILS, "fine"), "8 unconnected networks"
    assert (result.networks, Evaluator(OPEN).score(TREE, "screen").networks) == (8, 1)
    overview = Overview(OPEN, samples.status(), samples.front([result]), [])
    section, page = pick_section(overview, UNFILTERED), front_page(overview)
    assert said in section.title and "limits.any_to_any" in " ".join(section.sentences)
    assert said in page.parts["shortlist"] and said in page.marks[0].name
    assert next(csv.DictReader(front_csv(overview.front).splitlines()))["networks"] == "8"
    for candidate, is_split in (RAILS, True), (TREE, False):
        assert (said in str(sketch(OPEN, candidate.design).description)) == is_split
        assert (said in str(export(OPEN, candidate, "cables").notes)) == is_split


def test_an_earlier_release_s_pick_says_so_too():
    for candidate, is_split in (RAILS, True), (TREE, False):
        result = replace(
            Evaluator(OPEN).score(candidate, "fine"), networks=None, simulator="fine-6"
        )
        overview = Overview(OPEN, samples.status(), samples.front([result]), [])
        assert ("8 unconnected networks" in str(pick_section(overview).sentences)) == is_split


def test_the_limit_refuses_a_genome_and_a_proposal():
    text = export(OPEN, RAILS, "cables").packed()[1].decode()
    for design in RAILS.design, design_from_json(text, JOINED):
        with pytest.raises(Unbuildable, match=r"8 unconnected networks.*limits\.any_to_any"):
            assemble(design, JOINED)
    assert assemble(TREE.design, JOINED).bill == TREE.bill
    assert not changes_to_scores(OPEN, JOINED)


def test_a_search_and_a_new_quote_keep_the_limit(command, tmp_path):
    def counts(name, *options, **limits):
        (file := tmp_path / f"{name}.json").write_text(json.dumps(small(60) | {"limits": limits}))
        assert command("run", file, "--out", tmp_path / name, *options).status == 0
        results = command("results", tmp_path / name, "--json").json
        return {result["networks"] for result in results if result["outcome"] == "scored"}

    assert max(counts("open")) > 1
    assert counts("joined", "--from", tmp_path / "open", any_to_any=True) == {1}


def test_only_shuffled_gpus_cross_between_rails():
    def scored(pattern, candidate):
        traffic = {"pattern": pattern, "from": "0-63", "to": "0-63", "bytes": 1e9}
        evaluator = Evaluator(campaign_with(workloads=[{"name": "kv", "traffic": traffic}]))
        return evaluator.score(evaluator.prepare(candidate.design), "screen").outcome

    assert scored("random-pairs", RAILS) == scored("random-gpus", TREE) == "scored"
    with pytest.raises(Unbuildable, match="route"):
        scored("random-gpus", RAILS)
