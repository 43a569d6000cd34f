"""The rows that tie switches to each other: those of one rack, and twins that share cages."""

from collections.abc import Sequence

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.laying.columns import distinct, members_of
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.fitting import Fitted
from fabricsearch.fabric.pricing.programme import Programme, times
from fabricsearch.fabric.pricing.racks import limit_rack
from fabricsearch.fabric.tender import Deal


def house(
    programme: Programme,
    catalogue: Catalogue,
    deal: Deal,
    fitted: Sequence[Fitted],
    class_of: Integers,
) -> None:
    """Switch v is stated by `fitted[class_of[v]]`, which is one switch's worth."""
    if deal.rollout:
        _lodge(programme, catalogue, fitted, class_of, deal.rollout.schedule.home)
    if (floor := catalogue.floor).is_uniform:
        return
    racks, _ = distinct(
        *(each[deal.wanted.racks :] - each.min() for each in deal.wanted.plan.places)
    )
    columns = deal.wanted.plan.places.column[deal.wanted.racks :][racks.example].tolist()
    held = (tuple(sorted(class_of[members].tolist())) for members in members_of(racks.of))
    for own, is_for_servers in dict.fromkeys(
        zip(held, (0 <= column < floor.racks_per_row for column in columns), strict=True)
    ):
        room = floor.server_rack if is_for_servers else floor.network_rack
        limit_rack(programme, catalogue, [fitted[each] for each in own], room)


def _lodge(
    programme: Programme,
    catalogue: Catalogue,
    fitted: Sequence[Fitted],
    class_of: Integers,
    home: Integers,
) -> None:
    """A twin has its guests' model, and cages enough for their links. A class is fitted alike."""
    parties: dict[tuple[int, tuple[int, ...]], None] = {}
    for phase, host in enumerate(home[:-1]):
        for members in members_of(host):
            if len(members) > 1:
                parties[phase, tuple(class_of[members].tolist())] = None
    for phase, party in parties:
        host, *guests = (fitted[each] for each in party)
        for guest in guests:
            for model in {**host.models, **guest.models}:
                both = [*host.models.get(model, ()), *times(guest.models.get(model, ()), -1)]
                programme.require(both, 0, 0)
        room = [
            t for m, own in host.models.items() for t in times(own, catalogue.cages[m.name].number)
        ]
        for phases in (own for each in (host, *guests) for own in each.cages.values()):
            room += [t for at, terms in phases.items() if at <= phase for t in times(terms, -1)]
        programme.require(room)
