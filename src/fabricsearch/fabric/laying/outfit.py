"""Give a draft's switches their models, and its connectors their cages and modules, at least cost.

It is the same statement, with every link's way fixed. Switches that need the same connectors form a
*cohort*, which is stated once and fitted alike, so the answer is exact however large the wiring is.
"""

from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.laying.columns import distinct, members_of, places
from fabricsearch.fabric.laying.connectors import Connected
from fabricsearch.fabric.laying.draft import Draft, Runs
from fabricsearch.fabric.laying.housing import house
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part
from fabricsearch.fabric.pricing.demand import Models, switch_classes
from fabricsearch.fabric.pricing.fitting import ByPhase, Fitted, Fitter, by_phase
from fabricsearch.fabric.pricing.ledger import Budget, Ledger
from fabricsearch.fabric.pricing.programme import Programme, Terms, Values, total_of
from fabricsearch.fabric.pricing.terms import cluster_extras
from fabricsearch.fabric.pricing.wanted import sums
from fabricsearch.fabric.pricing.ways import Line, Need, Plug, Ways
from fabricsearch.fabric.sorting import sorted_rows
from fabricsearch.fabric.tender import Deal

_WORK, _GAP = 1_200_000, 1e-5
_FEW_SWITCHES, _FEW_IN_RACKS = 256, 32


class Outfit(NamedTuple):
    """The columns have every connector. One in a host has cage 0."""

    models: list[Part]
    plugs: list[Plug]
    plug: Integers
    cage: Integers
    place: Integers
    """Which of its plug's connectors it is."""
    installed: list[Counter[Line]]
    """By phase."""
    owned: list[dict[str, int]]


class Outfitter:
    """States one draft's devices, and reads their parts from the answer."""

    def __init__(
        self,
        deal: Deal,
        catalogue: Catalogue,
        draft: Draft,
        runs: Runs,
        laid: Connected,
    ) -> None:
        self.work = 0
        """That of its last programme."""
        self._deal, self._wanted = deal, (wanted := deal.wanted)
        self._catalogue, self._draft, self._runs = catalogue, draft, runs
        self._laid, self._worth, ends = laid, wanted.timed().worth, laid.connector.ravel()
        load, example = np.bincount(ends), np.empty(ends.max() + 1, np.int64)
        example[ends[::-1]] = np.arange(len(ends))[::-1]
        self._side, self._link = np.divmod(example, len(draft.way))
        self._switch = runs.ends[self._side, self._link]
        self._phase = np.full(len(load), len(self._worth), runs.phase.dtype)
        np.minimum.at(self._phase, ends, np.tile(runs.phase, 2))
        kinds, table = distinct(draft.way[self._link], load)
        needs = [self._rounded(draft.ways[way].need(0)._replace(width=n)) for way, n in table]
        self._needs = sorted({*needs})
        self._need = np.take([*map(self._needs.index, needs)], kinds.of)

    def _rounded(self, need: Need) -> Need:
        """Lengths that the same modules reach are alike."""
        own = (m.max_m for _, m in self._catalogue.modules if m.medium == need.medium.name)
        reaches = (steps for metres in own if (steps := int(metres * STEPS_PER_M)) >= need.steps)
        return need._replace(steps=need.steps and min(reaches, default=need.steps))

    def outfit(self, models: Models, budget: Budget) -> Outfit | None:
        """None if none is found within the budget."""
        catalogue, switches = self._catalogue, len(models.of)
        programme = Programme(is_whole=True, most=self._runs.ends.size)
        ledger = Ledger(programme, catalogue, self._worth)
        self._install_fixed(ledger, programme.one)
        hosts = self._state_hosts(programme, ledger)
        columns = len(self._needs), len(self._worth)
        own = np.flatnonzero(self._switch >= 0)
        index = self._switch[own], self._need[own], self._phase[own]
        table = sums(index, (switches, *columns))
        kinds, classes = switch_classes(self._wanted, models, *table.reshape(switches, -1).T)
        has_terms = catalogue.owned or any(each.spares for each in catalogue.products.values())
        may_differ = (
            ledger.may_pad or has_terms or budget != Budget() or not catalogue.floor.is_uniform
        )
        is_housed = not catalogue.floor.is_uniform and switches <= _FEW_IN_RACKS
        fitter, cohorts = Fitter(programme, ledger, catalogue), []
        for members, kind in zip(members_of(kinds.of), classes, strict=True):
            needs = defaultdict[Need, ByPhase](by_phase)
            for need, phase in zip(*np.nonzero(counts := table[members[0]]), strict=True):
                needs[self._needs[need]][int(phase)] = [(programme.one, int(counts[need, phase]))]
            for cohort in _cohorts(members, is_housed) if may_differ else [members]:
                cohorts.append((cohort, fitter.fit(kind._replace(number=1), needs, len(cohort))))
        cohort_of = np.empty(switches, np.int64)
        for at, (cohort, _) in enumerate(cohorts):
            cohort_of[cohort] = at
        house(programme, catalogue, self._deal, [fitted for _, fitted in cohorts], cohort_of)
        ledger.close(budget, switches)
        values, _, self.work = programme.in_whole(_WORK, _GAP * (switches > _FEW_SWITCHES))
        return self._read(ledger, values, hosts, cohorts) if values else None

    def _install_fixed(self, ledger: Ledger, one: int) -> None:
        """NICs, cables and fibres, each with its first link, and the cluster's extras."""
        laid, runs, floor = self._laid, self._runs, self._catalogue.floor
        first = np.full(len(laid.line), len(self._worth), runs.phase.dtype)
        np.minimum.at(first, laid.assembly, runs.phase)
        own = np.flatnonzero(first < len(self._worth))
        kinds, table = distinct(laid.line[own], first[own])
        fixed = Counter[tuple[Line, int]]()
        for (line, phase), number in zip(table, kinds.size.tolist(), strict=True):
            fixed[laid.lines[line], phase] += number
        cards, gpus = self._draft.cards, [0] * len(self._worth)
        phases = self._wanted.timed().of_rack.repeat(floor.gpus_per_rack)[: len(cards)]
        kinds, table = distinct(cards, phases)
        for _, (at, phase), number in sorted(
            zip(kinds.example, table, kinds.size.tolist(), strict=True)
        ):
            gpus[phase] += number
            for card in self._draft.card_sets[at]:
                fixed[Line("nic", card), phase] += number
        for phase, part, number in cluster_extras(gpus, self._catalogue):
            fixed[Line("extra", part), phase] += number
        for key, number in fixed.items():
            ledger.install(*key, [(one, number)])

    def _state_hosts(
        self, programme: Programme, ledger: Ledger
    ) -> list[tuple[Integers, int, dict[Plug, Terms]]]:
        """For each class of hosts' cages: a row of connectors for each, its phase and its plugs."""
        draft, own = self._draft, np.flatnonzero(self._switch < 0)
        own = own[sorted_rows(draft.cage[self._link[own]], draft.slot[self._link[own]])]
        place = places(draft.cage[self._link[own]])
        table = np.full(((place == 0).sum(), place.max() + 1), -1)
        table[np.cumsum(place == 0) - 1, place] = own
        needs, first = np.append(self._need, -1)[table], table[:, 0]
        kinds, rows = distinct(draft.nic[self._link[first]], self._phase[first], *needs.T)
        found = []
        for members, (nic, phase, *rest) in zip(members_of(kinds.of), rows, strict=True):
            asked = [self._needs[need] for need in rest if need >= 0]
            cage = draft.nics[nic], asked[0].medium.gbps, sum(need.width for need in asked)
            plugs = {
                plug.module: plug
                for plug in self._catalogue.derived(Ways).in_host(*cage)
                if plug.connectors >= len(asked) and all(map(plug.serves, asked))
            }.values()
            shares = programme.shared_out([(programme.one, len(members))], len(plugs))
            for plug, number in zip(plugs, shares, strict=True):
                if plug.module:
                    ledger.install(plug.module, phase, number, plug.is_built_in)
            found.append(
                (table[members, : len(asked)], phase, dict(zip(plugs, shares, strict=True)))
            )
        return found

    def _read(
        self,
        ledger: Ledger,
        values: Values,
        hosts: list[tuple[Integers, int, dict[Plug, Terms]]],
        cohorts: list[tuple[Integers, Fitted]],
    ) -> Outfit:
        installed = [Counter[Line]() for _ in self._worth]
        owned = [dict[str, int]() for _ in self._worth]
        for (line, phase), variable in ledger.quantities.items():
            installed[phase][line] += int(values(variable)) * (line.kind != "module")
        for (name, phase), variable in ledger.owned.items():
            owned[phase][name] = int(values(variable))
        plugs, models = dict[Plug, int](), dict[int, Part]()
        plug, cage, place = np.zeros((3, len(self._switch)), np.int64)

        def buy(own: Plug, phase: int, number: int) -> None:
            if own.module and not own.is_built_in:
                installed[phase][own.module] += number

        for table, phase, shares in hosts:
            place[table], start = range(table.shape[1]), 0
            for own, terms in shares.items():
                buy(own, phase, number := int(total_of(terms, values)))
                plug[table[start : start + number]] = plugs.setdefault(own, len(plugs))
                start += number
        peer = self._runs.ends[1 - self._side, self._link]
        in_turn = sorted_rows(self._switch, self._need, self._phase, peer, self._link)
        first = self._switch[in_turn].searchsorted(np.arange(len(self._draft.models) + 1))
        for members, fitted in cohorts:
            [model] = (each for each, terms in fitted.models.items() if total_of(terms, values))
            models.update(dict.fromkeys(members.tolist(), model))
            table = in_turn[first[members, None] + np.arange(np.diff(first)[members[0]])]
            asked = [
                *zip(self._need[table[0]].tolist(), self._phase[table[0]].tolist(), strict=True)
            ]
            cages = _cages(fitted, values, [(self._needs[n], p) for n, p in asked], ledger.may_pad)
            seats = np.empty((3, len(asked)), np.int64)
            for number, (own, phase, held) in enumerate(cages):
                buy(own, phase, len(members))
                for at, connector in enumerate(held):
                    seats[:, connector] = plugs.setdefault(own, len(plugs)), number, at
            plug[table], cage[table], place[table] = seats
        in_order = [models[switch] for switch in range(len(models))]
        return Outfit(in_order, [*plugs], plug, cage, place, [+each for each in installed], owned)


def _cohorts(members: Integers, is_housed: bool) -> list[Integers]:
    """Sizes of 1, 1, 2, 4 and so on can make up any number, so any number may take another part.

    Where racks limit them it matters which ones do, so those that are few each stand alone.
    """
    if is_housed:
        return [*members[:, None]]
    return [*np.split(members, [2**power for power in range((len(members) - 1).bit_length())])]


def _cages(
    fitted: Fitted, values: Values, asked: list[tuple[Need, int]], may_pad: bool
) -> list[tuple[Plug, int, list[int]]]:
    """One switch's cages, by speed and medium: each one's plug, its phase and its connectors.

    If the answer buys more modules than its connectors fill, each of them gets one.
    """
    waiting, taken = defaultdict(list), defaultdict[tuple[Part, Plug, int], list[int]](list)
    for connector, key in enumerate(asked):
        waiting[key].append(connector)
    for phase, needs, shares in fitted.seats:
        own = [connector for need in needs for connector in waiting[need, phase]]
        for (model, plug), terms in shares.items():
            if number := int(total_of(terms, values)):
                taken[model, plug, phase] += own[:number]
                del own[:number]
    cages: list[tuple[Plug, int, list[int]]] = []
    for model, plug, phase in sorted(taken, key=lambda each: (each[1].medium, each[2])):
        own = taken[model, plug, phase]
        is_paid = may_pad and plug.module and not plug.is_built_in
        to_open = total_of(fitted.cages[model, plug][phase], values) if is_paid else 0
        free = [held for each, _, held in cages if each == plug and len(held) < plug.connectors]
        for at, connector in enumerate(own):
            if not free or len(own) - at <= to_open:
                cages.append((plug, phase, []))
                free, to_open = [cages[-1][2], *free], to_open - 1
            free[0].append(connector)
            del free[: len(free[0]) == plug.connectors]
    return cages
