"""Each sentence of an explanation is made from the figure that it describes."""

import json

import msgspec
import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.genome import Genome
from fabricsearch.prose import text
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from fabricsearch.report.study import study
from fabricsearch.simulate.evaluator import Evaluator
from tests.cli.support import small
from tests.report.test_findings import campaign, section


def genome(*tiers):
    return msgspec.convert({"kind": "genome", "tiers": tiers}, Genome)


def leaves(gbps, group, **more):
    return {"kind": "attached", "gbps": gbps, "group": group, **more}


def spines(parent, uplinks, switches, **more):
    return {
        "kind": "upper",
        "gbps": 400,
        "parent": parent,
        "uplinks": uplinks,
        "switches": switches,
        **more,
    }


def test_a_scattered_placement_with_no_route_is_counted():
    cluster = {"gpus": 216, "gpus_per_server": 72, "port_pairing": "best", "drained_share": 0}
    hardware = {
        "switches": [{"name": "switch", "price": 17000, "ports": {"400": 32, "100": 64}}],
        "nics": [{"name": "nic", "ports": 4, "gbps": 100, "price": 1900}],
        "cables": [{"name": f"{n}G", "gbps": n, "max_m": 500, "price": n} for n in (100, 400)],
    }
    values = small(cluster=cluster, hardware=hardware, limits={"lossless_classes": 0})
    values["workloads"][0] |= {"parallel": {"tp": 4}, "global_batch": 54, "copies": 2}
    islands = genome(
        leaves(100, 32, dimensions=[{"kind": "global", "gbps": 100, "size": 4}]),
        leaves(100, 16, stride=12),
        leaves(100, 7, stride=32),
        spines(2, 8, 8, pod_size=8),
    )
    dossier = study(parse_campaign(json.dumps(values).encode()), islands, stress=True, final=False)
    assert len(dossier.stress.scattered_s) == 4
    [row] = (row for row in section(dossier, "Under stress").table.rows if "cattered" in row[0])
    assert row[-1] == f"the job stops in {dossier.stress.scattered_s.count(None)}"


def test_leaves_with_links_among_them_get_both_ratios():
    pairs = [{"kind": "mesh", "gbps": 400, "size": 2, "links": 6}]
    dossier = study(campaign(), genome(leaves(400, 8, dimensions=pairs), spines(0, 2, 2)))
    said = " ".join(dossier.description.sentences)
    assert "oversubscribed 4:1 upward, and not oversubscribed counting the links among" in said
    note = "Counting all their links to switches, its leaves are not oversubscribed."
    assert note in section(dossier, "Placements").sentences


@pytest.mark.parametrize("family", ["zcube", "hpn", "fat-tree"])
def test_the_worst_failure_is_the_final_scores_whichever_phase_has_it(family):
    growing = campaign(cluster={"gpus": 256, "phases": [{"gpus": 64}, {"gpus": 256, "months": 12}]})
    candidate = named_baseline(family, growing).candidate
    final = Evaluator(growing).score(candidate, "final")
    table = section(study(growing, candidate.design), "Worst failures").table
    assert table.total[-1] == text.harm(final.failure_slowdown, final.gpus_cut_off)
    _, cables = export(growing, candidate, "cables", ExportOptions(phase=1)).packed()
    named = [row[0].removesuffix(", in phase 1") for row in table.rows if "phase 1" in row[0]]
    assert named and all(f",{name},".encode() in cables for name in named)
