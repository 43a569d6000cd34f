"""Users' own wirings in an earlier campaign: their notes beside its log, and their names."""

import textwrap
from collections.abc import Container, Sequence

import msgspec
from msgspec.structs import astuple, replace

from fabricsearch.decision.point import KEY_DIGITS
from fabricsearch.decision.records import Proposal
from fabricsearch.fabric.genome import Genome
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Progress, decode, encode, unchanged
from fabricsearch.service.log.writes import landed
from fabricsearch.service.server.reader.view import read_header
from fabricsearch.service.server.receipts import Once
from fabricsearch.simulate.result import Stage
from fabricsearch.store.base import MAX_OPERATIONS, Entry, Guard, Span, Store, Transaction, prefix

NAMES = "names"
ABOUT_OWN = " Your wiring "
_LONG_NOTE = 1000
_NAMES_A_COMMIT = MAX_OPERATIONS - 2
"""Each has a guard, as do the writer and its token."""


class NotedProposal(Proposal, frozen=True):
    as_of: int = 0
    """The store's revision just before it was written, so a later note has a higher one.

    Up to release 0.6.0 there was none, and only `scored_at` orders those notes.
    """


def proposal_in(note: Entry) -> NotedProposal:
    return msgspec.json.decode(decode(note, bytes), type=NotedProposal)


async def read_proposals(store: Store, campaign: str) -> list[Proposal]:
    """Each wiring under each of its names, newest first, with those that it has yet to copy."""
    ours, theirs = await _names(store, campaign)
    notes = list(map(proposal_in, ((theirs or {}) | ours).values()))
    notes.sort(key=lambda each: (-each.as_of, -each.scored_at, each.key, each.name))
    return [Proposal(*astuple(each)[:-1]) for each in notes]


async def put_note(
    store: Store, guards: list[Guard], key: bytes, note: NotedProposal, once: Once | None = None
) -> bool:
    """False if a guard failed."""
    noting = Transaction(guards, [(key, encode(msgspec.json.encode(note)))])
    return await landed(store, once.with_receipt(noting) if once else noting)


async def note_searched(
    store: Store, campaign: str, wiring: str, genome: Genome | None, fence: Guard
) -> bool:
    """Mark a proposed wiring as the search's too. False if that must be tried again.

    The note keeps its place among the names. It never loses the mark, so no late commit lands.
    """
    names = prefix(layout.proposals(campaign, NAMES) + wiring.encode(), limit=1)
    [found] = (await store.read(names)).spans
    if not found:  # Its result is saved before its name.
        return False
    key, note = found[0].key, proposal_in(found[0])
    guards = [fence, unchanged(key, found)]
    marked = replace(note, searched=True, genome=note.genome or genome)
    return marked == note or await put_note(store, guards, key, marked)


async def _names(
    store: Store, campaign: str
) -> tuple[dict[bytes, Entry], dict[bytes, Entry] | None]:
    """Its own notes, and any that are still to be copied, by the keys that they have in it."""
    ours, copied = prefix(layout.proposals(campaign, NAMES)), Span(layout.names_copied(campaign))
    records = (Span(layout.named(kind, campaign)) for kind in (layout.HEADERS, layout.PROGRESS))
    own, is_copied, headers, notes = (await store.read(ours, copied, *records)).spans
    theirs = None
    if headers and not is_copied and (sources := _sources(notes)):
        spans = [prefix(layout.proposals(source, NAMES)) for source in sources]
        *found, own = (await store.read(*spans, ours)).spans
        theirs = {
            ours.start + note.key.removeprefix(span.start): note
            for span, each in zip(spans, found, strict=True)
            for note in each
        }
    return {note.key: note for note in own}, theirs


def _sources(notes: list[Entry]) -> list[str]:
    """The campaigns whose names it takes, the nearest last."""
    inheritance = decode(notes[0], Progress).inheritance if notes else None
    return [link.earlier for link in inheritance.links[::-1]] if inheritance else []


async def noted_keys(store: Store, campaign: str, stage: Stage) -> list[str]:
    """Of users' wirings that were already saved from another source."""
    start = layout.proposals(campaign, stage)
    [notes] = (await store.read(prefix(start))).spans
    return [note.key.removeprefix(start).decode() for note in notes]


async def copy_names(store: Store, campaign: str, fence: Guard) -> bool:
    """Add those that it inherits and lacks. False if a guard failed, and some are still to add."""
    ours, theirs = await _names(store, campaign)
    if theirs is None:
        return True
    puts = [(key, encode(decode(note, bytes))) for key, note in theirs.items() if key not in ours]
    puts.append((layout.names_copied(campaign), encode(None)))
    for start in range(0, len(puts), _NAMES_A_COMMIT):
        some = puts[start : start + _NAMES_A_COMMIT]
        guards = [fence, *(Guard(key, None) for key, _ in some)]
        if not await landed(store, Transaction(guards, some)):
            return False
    return True


async def copy_all_names(store: Store, campaign: str) -> None:
    """For a writer that is not its breeder."""
    while True:
        header = await read_header(store, campaign)
        if await copy_names(store, campaign, header.exists(campaign)):
            return


async def move_names(store: Store, campaign: str, fence: Guard, old: str, new: list[str]) -> bool:
    """Give a wiring's names to the keys that it now has. False if a guard failed."""
    start = layout.proposals(campaign, NAMES)
    notes, *others = (await store.read(*(prefix(start + k.encode()) for k in (old, *new)))).spans
    taken = {note.key for each in others for note in each}
    for note in notes:
        of_name, proposal = note.key.removeprefix(start + old.encode()), proposal_in(note)
        puts = {
            place: encode(msgspec.json.encode(msgspec.structs.replace(proposal, key=key)))
            for key in new
            if (place := start + key.encode() + of_name) not in taken
        }
        guards = [fence, Guard(note.key, note.value), *(Guard(place, None) for place in puts)]
        deletes = [] if old in new else [Span(note.key)]
        moving = Transaction(guards, [*puts.items()], deletes)
        if (puts or deletes) and not await landed(store, moving):
            return False
    return True


def names_by_key(proposals: Sequence[Proposal]) -> dict[str, str]:
    """Each wiring's newest name, which is empty if it has never had one."""
    named = {proposal.key: proposal.name for proposal in reversed(proposals) if proposal.name}
    return {proposal.key: named.get(proposal.key, "") for proposal in reversed(proposals)}


def own_left_out(problems: dict[str, str], names: dict[str, str]) -> str:
    """Sentences about the wirings with these keys, each after a space."""
    note = ""
    for key, problem in problems.items():
        if len(note) < _LONG_NOTE:
            note += f"{ABOUT_OWN}{_label(key, names)} is left out: {problem.rstrip('.')}."
    if len(problems) > 1:
        note += f" In all, {len(problems):,} of your wirings are left out."
    return note


def own_not_found(names: dict[str, str], found: Container[str | None]) -> str:
    """A sentence, after a space, about the named wirings whose designs are not to be had."""
    if not (lost := [_label(key, names) for key in names if key not in found]):
        return ""
    listed = textwrap.shorten(", ".join(lost), _LONG_NOTE, placeholder=f" … ({len(lost):,} in all)")
    return f" These wirings of yours are left out, as no earlier campaign still has them: {listed}."


def _label(key: str, names: dict[str, str]) -> str:
    return key[:KEY_DIGITS] + (f" ({names[key]})" if names.get(key) else "")
