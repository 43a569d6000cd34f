"""The draft that a plain quote's price stands for, which needs no programme."""

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.laying.draft import Draft, Runs, blank_draft
from fabricsearch.fabric.pricing.cards import cheapest_cards
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.hosts import host_cages
from fabricsearch.fabric.pricing.wanted import Wanted
from fabricsearch.fabric.pricing.ways import Line, Medium, Way


def plain_draft(wanted: Wanted, runs: Runs, catalogue: Catalogue) -> Draft:
    """Each device has its cheapest model, and each link or host's cage its cheapest cable.

    Some cable must reach each link.
    """
    compact, switches = wanted.compact, wanted.switches
    models = [[catalogue.switch_for(ports)] for ports in switches.ports]
    draft = blank_draft(runs, catalogue, [models[kind] for kind in switches.kind.tolist()])
    kind_of = wanted.gpus.kind.reshape(-1, compact.server_gpus)[compact.servers.class_of].ravel()
    for kind, ports in enumerate(wanted.gpus.ports):
        if not (ports and len(gpus := np.flatnonzero(kind_of == kind))):
            continue
        links = runs.of_port[gpus, : sum(number for _, number in ports)]
        sets, choice = cheapest_cards(catalogue, ports, runs.steps[links])
        for at in np.unique(choice).tolist():
            draft.give(gpus[choice == at], sets[at])
            for nic, gbps, own in host_cages(catalogue, ((ports, sets[at]),)):
                table = links[choice == at][:, [port for _, port in own]]
                draft.plug_in(table, nic)
                draft.width[table] = 1
                _cable(draft, table, gbps, runs, catalogue)
    between = np.arange(runs.hosts, len(runs.gbps))
    for gbps in np.unique(runs.gbps[between]).tolist():
        _cable(draft, between[runs.gbps[between] == gbps, None], gbps, runs, catalogue)
    return draft


def _cable(draft: Draft, table: Integers, gbps: int, runs: Runs, catalogue: Catalogue) -> None:
    """Give each row of links the one model that costs least. Ties go to fewer watts."""
    offered, steps = sorted(catalogue.cables[gbps], key=lambda own: own[0][1:]), runs.steps[table]
    total, longest = steps.sum(axis=1, dtype=float), steps.max(axis=1)
    costs = [
        np.where(longest <= reach, table.shape[1] * part.cost + total * part.cost_per_step, np.inf)
        for part, reach in offered
    ]
    best = np.argmin(costs, axis=0)
    for at in np.unique(best).tolist():
        part, reach = offered[at]
        way = Way(Medium(gbps, part.name, True), reach, Line("cable", part))
        draft.way[table[best == at]] = draft.number(way)
