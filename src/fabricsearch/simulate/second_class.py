"""Unless a campaign states its lossless classes, only users' own wirings may need a second."""

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.lossless import classes_suffice


def needs_second_class(candidate: Candidate, limits: Limits, is_searched: bool) -> bool:
    """The field of its results. Raises Unbuildable in place of True if a search proposed it."""
    if limits.lossless_classes is not None or all(
        classes_suffice(each.wiring.compact, 1) for each in candidate.phases or [candidate]
    ):
        return False
    if is_searched:
        raise Unbuildable(
            "lossless_classes",
            "the wiring's routes need a second lossless class to be safe from deadlock; state "
            "limits.lossless_classes: 2 if your switches can change a packet's class",
        )
    return True
