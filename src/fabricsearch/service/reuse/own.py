"""Users' own wirings in an earlier campaign: their notes beside its log, and their names."""

from collections.abc import Sequence

import msgspec

from fabricsearch.report.point import KEY_DIGITS
from fabricsearch.report.records import Proposal
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.log.writes import landed
from fabricsearch.simulate.result import Stage
from fabricsearch.store.base import MAX_OPERATIONS, Entry, Guard, Store, Transaction, prefix

NAMES = "names"
ABOUT_OWN = " Your wiring "
_LONG_NOTE = 1000


def proposal_in(note: Entry) -> Proposal:
    return msgspec.json.decode(decode(note, bytes), type=Proposal)


async def read_proposals(store: Store, campaign: str) -> list[Proposal]:
    """Each wiring under each of its names, newest first."""
    [notes] = (await store.read(prefix(layout.proposals(campaign, NAMES)))).spans
    return sorted(map(proposal_in, notes), key=lambda proposal: -proposal.scored_at)


async def noted_keys(store: Store, campaign: str, stage: Stage) -> list[str]:
    """Of users' wirings that were already saved from another source."""
    start = layout.proposals(campaign, stage)
    [notes] = (await store.read(prefix(start))).spans
    return [note.key.removeprefix(start).decode() for note in notes]


async def copy_names(store: Store, earlier: str, campaign: str, fence: Guard) -> bool:
    """Add those that the campaign lacks. False if a guard failed, and some are still to add."""
    old, new = (layout.proposals(each, NAMES) for each in (earlier, campaign))
    theirs, ours = (await store.read(prefix(old), prefix(new))).spans
    present = {note.key for note in ours}
    copies = ((new + note.key.removeprefix(old), encode(decode(note, bytes))) for note in theirs)
    puts = [put for put in copies if put[0] not in present]
    for start in range(0, len(puts), MAX_OPERATIONS - 1):
        some = puts[start : start + MAX_OPERATIONS - 1]
        guards = [fence, *(Guard(key, None) for key, _ in some)]
        if not await landed(store, Transaction(guards, some)):
            return False
    return True


def names_by_key(proposals: Sequence[Proposal]) -> dict[str, str]:
    """Each wiring's newest name."""
    return {proposal.key: proposal.name for proposal in reversed(proposals) if proposal.name}


def own_left_out(problems: dict[str, str], names: dict[str, str]) -> str:
    """Sentences about the wirings with these keys, each after a space."""
    note = ""
    for key, problem in problems.items():
        if len(note) < _LONG_NOTE:
            name = f" ({names[key]})" if key in names else ""
            note += f"{ABOUT_OWN}{key[:KEY_DIGITS]}{name} is left out: {problem.rstrip('.')}."
    if len(problems) > 1:
        note += f" In all, {len(problems):,} of your wirings are left out."
    return note
