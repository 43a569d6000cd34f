"""A growing site as it stands in one phase, and the cables that move between phases."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import count, groupby, pairwise

import numpy as np

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.canonical import Wiring
from fabricsearch.fabric.installation import Link
from fabricsearch.prose.text import csv_text, inert
from fabricsearch.report.exports.cages import cage_named
from fabricsearch.report.exports.plan import End, ExportPlan, port_name

MOVE_COLUMNS = (
    *("phase", "gbps", "cable", "length_m"),
    *(end + what for end in ("a", "from", "to") for what in ("", "_port", "_rack", "_label")),
)
_Cable = tuple[Link, End, End]
_Port = tuple[Link, End]
"""A link, and its end at `b`."""


def in_phase(plan: ExportPlan) -> ExportPlan:
    """The site as it stands in the options' phase, with that phase's own order as its bill."""
    number, (rollout, whole) = _checked_phase(plan), (plan.candidate.rollout, plan.installation)
    if not (number and rollout):
        return plan
    campaign, candidate = (
        phase_campaigns(plan.campaign)[number - 1],
        plan.candidate.phases[number - 1],
    )
    nodes = nodes_in(number, plan.candidate)
    new = {node: index for index, node in enumerate(nodes)}
    cables = [
        (link._replace(a=new[link.a], b=new[link.b]), a, b)
        for link, a, b in _cables_by_phase(plan)[number - 1].values()
    ]
    cables.sort(key=lambda cable: (cable[0].a, cable[0].b, cable[0].gbps))
    installation = whole._replace(
        devices=[whole.devices[node] for node in nodes],
        cables=[link for link, _, _ in cables],
        lines=whole.orders[number - 1],
        orders=(),
    )
    wiring = Wiring(candidate.wiring.compact, candidate.wiring.offer)
    wiring.key = plan.candidate.wiring.key  # Files name the design, whichever phase they show.
    own = ExportPlan(
        campaign, candidate._replace(wiring=wiring), installation, plan.options, plan.notes
    )
    own.names, own.hosts = ([each[node] for node in nodes] for each in (plan.names, plan.hosts))
    own.cables, own.final = cables, whole
    return own


def nodes_in(number: int, candidate: Candidate) -> list[int]:
    """For each node of that phase's graph, its node in the last phase's."""
    assert candidate.rollout
    gpus, built = candidate.wiring.compact.gpus, candidate.rollout.schedule.bought() < number
    switches = (gpus + np.flatnonzero(built)).tolist()
    return [*range(candidate.phases[number - 1].wiring.compact.gpus), *switches]


def moves(plan: ExportPlan) -> dict[str, str]:
    """One row for each cable that a phase moves. Its end at `a` stays."""
    wanted, devices = _checked_phase(plan), plan.installation.devices

    def cells(node: int, port: int, end: End) -> tuple[object, ...]:
        label = f"{inert(end.host)}:{inert(end.port)}"
        return inert(plan.names[node]), port, devices[node].rack, label

    def rows() -> Iterator[tuple[object, ...]]:
        for number, (before, after) in enumerate(pairwise(_cables_by_phase(plan)), 2):
            for index, (old, a, source) in before.items() if wanted in (None, number) else ():
                new, _, target = after[index]
                if new.b != old.b:
                    yield (
                        *(number, old.gbps, inert(old.cable), old.length_m),
                        *cells(old.a, old.a_port, a),
                        *cells(old.b, old.b_port, source),
                        *cells(new.b, new.b_port, target),
                    )

    return {"moves.csv": csv_text(MOVE_COLUMNS, rows())}


def _checked_phase(plan: ExportPlan) -> int | None:
    """A campaign that lists no phases is built in one."""
    number, phases = plan.options.phase, len(plan.campaign.cluster.phases)
    if number is not None and not 1 <= number <= max(1, phases):
        has = f"phases 1 to {phases}" if phases else "no cluster.phases"
        raise InputError(f"There is no phase {number}: the campaign has {has}.")
    return number


def _cables_by_phase(plan: ExportPlan) -> list[dict[int, _Cable]]:
    """For each phase its cables, by their places in the last one's list."""
    gpus, rollout = plan.campaign.cluster.gpus, plan.candidate.rollout
    found = [dict(enumerate(plan.cables))]
    for number, home in reversed([*enumerate(rollout.schedule.home[:-1] if rollout else (), 1)]):
        node_of = [*range(gpus), *(gpus + home).tolist()]
        laid = {index: cable for index, cable in found[0].items() if cable[0].phase <= number}
        found.insert(0, laid | dict(_lodged(plan.cables, laid, node_of)))
    return found


def _lodged(
    final: list[_Cable], laid: dict[int, _Cable], home: list[int]
) -> Iterator[tuple[int, _Cable]]:
    """Each cage of a switch that is not there yet takes a free one of its twin, with its module."""
    plugged, free = defaultdict[int, list[_Port]](list), defaultdict[int, list[_Port]](list)
    for link, _, end in laid.values():
        plugged[link.b].append((link, end))
    ports = {(link.b, link.b_port) for link, _, _ in laid.values()}
    for link, _, end in sorted(final, key=lambda cable: cable[0].b_port):
        if (link.b, link.b_port) not in ports:
            free[link.b].append((link, end))
    by_a_list = {link.b for link, _, end in final if end.port != port_name(link.b_socket)}
    ends = [(link.b, link.b_socket.cage, link.b_port, at) for at, (link, _, _) in laid.items()]
    guests = sorted(each for each in ends if home[each[0]] != each[0])
    for (guest, _), in_cage in groupby(guests, key=lambda each: each[:2]):
        host, indices = home[guest], [index for *_, index in in_cage]
        taken = {link.b_socket.cage for link, _ in plugged[host]}
        cage, own = next(each for each in count() if each not in taken), free[host]
        if host in by_a_list:
            own.sort(key=_by_named_cage(own, plugged[host], len(indices), laid[indices[0]][0]))
        for index in indices:
            (link, a, _), (later, end) = laid[index], own.pop(0)
            socket = link.b_socket._replace(cage=cage)
            link = link._replace(b=host, b_port=later.b_port, b_socket=socket)
            end = end if host in by_a_list else end._replace(port=port_name(socket))
            plugged[host].append((link, end))
            yield index, (link, a, end)


def _by_named_cage(
    free: list[_Port], plugged: list[_Port], links: int, like: Link
) -> Callable[[_Port], tuple[object, ...]]:
    """Orders the ports that a user's list names: first an empty cage that holds all these links."""
    room, media = Counter(cage_named(end.port) for _, end in free), defaultdict(set)
    for link, end in plugged:
        media[cage_named(end.port)].add(link.medium)
    first = {cage: at for at, cage in enumerate(room)}

    def rank(port: _Port) -> tuple[object, ...]:
        held = media[cage := cage_named(port[1].port)]
        return not held <= {like.medium}, room[cage] < links, bool(held), first[cage]

    return rank
