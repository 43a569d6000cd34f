"""A row above the leaves must show that it is one cable to one switch, and that none is lost."""

import re
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import groupby
from typing import NamedTuple

from fabricsearch.fabric.cable_doubts import SWITCH_WORD, parts_of
from fabricsearch.fabric.cable_list import plain_name, plain_port, some
from fabricsearch.fabric.cable_rows import shown
from fabricsearch.importing.cells import stem_of
from fabricsearch.importing.known import has_number
from fabricsearch.importing.ports import SWITCH_PORT
from fabricsearch.importing.ranks import natural, varying
from fabricsearch.importing.tables import Cable

_COUNT = re.compile(r"[0-9]+ ")
_OF_A_PORT = {"", "p", "u", "port", "uplink", "cage", "osfp", "qsfp", "up", "isl", "nni"}
_OF_A_PORT |= {"e", "et", "eth", "te", "hu", "fo", "fh", "ge", "xe", "ce", "ib", "if", "int", "fab"}
_OF_A_BOND = re.compile("agg|lag|lacp|bond|trunk|chan|group|bundle|team")
_SIGN = re.compile(r"[^\w .-]")


class _Plug(NamedTuple):
    port: str
    peer: str
    gbps: int


class Uplinks:
    """Each leaf's rows. `hosts` may be GPUs, and `upper` switches have none."""

    def __init__(
        self, cables: list[Cable], speeds: list[int | None], hosts: set[str], upper: set[str]
    ) -> None:
        self._name, self._port = name, port = cache(plain_name), cache(plain_port)
        self._upper, self._with_ports = upper, set[str]()
        self._names_gpus = "gpu0" in hosts
        """As a user's own list does, whose only spine may have any name."""
        self._down: dict[str, list[_Plug]] = defaultdict(list)
        self._up: dict[str, list[_Plug]] = defaultdict(list)
        for cable, gbps in zip(cables, speeds, strict=True):
            for (device, at), (peer, _) in cable.ends, cable.ends[::-1]:
                if port(at):
                    self._with_ports.add(name(device))
                if name(device) not in hosts and name(device) not in upper:
                    side = self._down if name(peer) in hosts else self._up
                    side[name(device)].append(_Plug(port(at), name(peer), gbps or 0))

    def doubts(self, found: list[Cable]) -> dict[str, str]:
        """Why each doubtful switch is so. `found` has also the rows that are left out."""
        if any(
            table.header.having("exported rank", "a_label") for table in {c.table for c in found}
        ):
            return {}
        doubts = dict(self._vague_names())
        if self._are_short():
            doubts = self._skipped_ports(found) | doubts
        return self._bonds() | doubts

    def _vague_names(self) -> Iterator[tuple[str, str]]:
        """Without ports, only a name shows that there is one switch: it is formed as others are."""
        numbered = sum(map(has_number, self._upper))
        for name in sorted(self._upper - self._with_ports):
            if not has_number(name) and 2 * numbered > len(self._upper):
                yield name, "has no ports, and no number as its peers have"
            elif len(self._upper) == 1 and not self._is_formed_as_a_leaf(name):
                yield name, "has no ports, and may name several devices, where a row takes one"

    def _is_formed_as_a_leaf(self, name: str) -> bool:
        leaf = next(iter(self._down), "")
        own, usual = parts_of(name[:200]), parts_of(leaf[:200])
        words = [part for part in own if not (part.isdigit() or part in usual)]
        is_counted = sum(map(str.isdigit, own)) <= max(sum(map(str.isdigit, usual)), 1)
        is_worded = sum(not SWITCH_WORD.fullmatch(word) for word in words) <= (
            not any(map(SWITCH_WORD.search, words))
        )
        is_a_tier = has_number(leaf) and not (has_number(name) or self._names_gpus)
        has_signs = set(_SIGN.findall(name)) - set(_SIGN.findall(leaf))
        is_vague = is_a_tier or has_signs or _COUNT.match(name)
        return is_counted and (is_worded or self._names_gpus) and not is_vague

    def _are_short(self) -> bool:
        """Whether every leaf has uplinks, but less than its hosts could fill."""
        is_stated = all(plug.gbps for plugs in self._up.values() for plug in plugs)
        for leaf, down in self._down.items():
            plugs = down, self._up.get(leaf, [])
            if is_stated and all(plug.gbps for plug in down):
                below, above = (sum(plug.gbps for plug in each) for each in plugs)
            else:
                below, above = map(len, plugs)
            if not (0 < above < below and all(plug.port for each in plugs for plug in each)):
                return False
        return len(self._down) > 1 and bool(self._upper)

    def _skipped_ports(self, found: list[Cable]) -> dict[str, str]:
        """Every leaf skips some among its uplinks' ports, and none among its hosts'."""
        listed: dict[str, set[str]] = defaultdict(set)
        for device, at in (end for cable in found for end in cable.ends):
            listed[self._name(device)].add(self._port(at))
        gaps = {leaf: self._gaps(leaf, listed[leaf]) for leaf in self._down}
        leaf, first = next(iter(gaps.items()))
        if not first or any(len(each) != len(first) for each in gaps.values()):
            return {}
        ports = some([*map(shown, first)])
        return {leaf: f"skips {ports} among its uplinks, as every leaf does, so rows may be lost"}

    def _gaps(self, leaf: str, listed: set[str]) -> list[str]:
        plugs = self._down[leaf], self._up[leaf]
        places = varying([plug.port for each in plugs for plug in each]) or []
        if len(places) != 1 or max(p.gbps for p in plugs[1]) > max(p.gbps for p in plugs[0]):
            return []
        down, up = ({int(natural(plug.port)[places[0]]) for plug in each} for each in plugs)
        span, parts = range(min(up), max(up) + 1), natural(plugs[1][0].port)
        if max(down) - min(down) >= len(down) or len(span) > max(2 * len(up), len(down)):
            return []
        before, after = parts[: places[0]], parts[places[0] + 1 :]
        ports = ("".join(map(str, (*before, number, *after))) for number in span)
        taken = listed.union(plug.port for each in plugs for plug in each)
        peers = {int(natural(plug.port)[places[0]]): plug.peer for plug in plugs[1]}
        runs = [{*run} for is_used, run in groupby(map(peers.get, span), bool) if is_used]
        if all(map(has_number, peers.values())) and any(run != runs[0] for run in runs):
            return []  # Only the first or the last spine can be lost, and it would take turns.
        return [port for port in ports if port not in taken]

    def _bonds(self) -> dict[str, str]:
        """Whatever a bond is called, it is not named as ports are, and a neighbour has only one.

        Its speed may be its cables' sum, so only a row for each of the hosts' speaks against it.
        """
        if len(self._down) < 2 or not self._upper:
            return {}
        for leaf, down in self._down.items():
            stems, up = {*(stem_of(p.port) for p in down)}, self._up.get(leaf, [])
            is_named = all(_OF_A_BOND.search(plug.port) for plug in up)
            stems.update(_OF_A_PORT)
            is_port = any(stem_of(p.port) in stems or SWITCH_PORT.match(p.port) for p in up)
            is_single = 0 < len({plug.peer for plug in up}) == len(up)
            if is_port or not is_single or not (is_named or len(up) < len(down)):
                return {}
        leaf, (plug, *_) = next(iter(self._up.items()))
        return {
            leaf: f"has one row to each switch above, from a port such as {shown(plug.port)} that "
            "is unlike its others, so a row may be a bond of several cables"
        }
