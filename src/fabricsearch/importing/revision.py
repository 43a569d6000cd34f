"""What an earlier revision's mapping still says of a file, and what must be asked again."""

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.importing.convert import read
from fabricsearch.importing.mapping import Columns, Counts, Mapping, Revised, as_yaml
from fabricsearch.importing.reading import Question, Reading

_UNCHECKABLE = ("hosts", "nics", "other_nics", "gbps")
"""The earlier file may have settled these unasked, and counts cannot check them."""
_COLUMNS = "The file's columns have changed. Are these their roles now?"
_DIFFERS = "Alone, the new file would give {}. Does the earlier answer still hold?"


def for_a_revision(
    earlier: Mapping, file: bytes | str, campaign: Campaign | None
) -> tuple[Mapping, list[Question]]:
    """The answers that are kept, and the questions about them.

    An answer goes only if the file now states the same thing itself, or has no more need of it.
    """
    kept = _without_counts_or_lines(earlier)
    alone = Reading(msgspec.structs.replace(kept, **dict.fromkeys(_UNCHECKABLE, ())), campaign)
    is_read = _can_read(file, alone)
    has_new_columns = earlier.is_complete and bool({*alone.proposed.columns} - {*earlier.columns})
    questions = [Question(_COLUMNS, "columns", alone.proposed.columns)] * has_new_columns
    texts = {each.key: each.text for each in alone.questions if each.key in _UNCHECKABLE}
    for key in _UNCHECKABLE:
        before, now = getattr(kept, key), getattr(alone.proposed, key)
        may_go = key in ("other_nics", "gbps") or _numberings(alone.proposed) - _numberings(earlier)
        if not before:
            texts.pop(key, None)  # The reading itself asks that.
        elif is_read and may_go and not now:
            kept = kept.answered(key, ())
        elif as_yaml(before) != as_yaml(now) and (now or has_new_columns):
            texts.setdefault(key, _DIFFERS.format(as_yaml(now) if now else "another answer"))
    return kept, questions + [Question(text, k, getattr(kept, k)) for k, text in texts.items()]


def _can_read(file: bytes | str, reading: Reading) -> bool:
    try:
        read(file, reading)
    except Unbuildable:
        return False
    return True


def _numberings(mapping: Mapping) -> set[str]:
    headers = (each for each in mapping.columns if isinstance(each, Columns))
    return {title for each in headers for role in ("gpu", "rank") for title in each.titles(role)}


def _without_counts_or_lines(mapping: Mapping) -> Mapping:
    def holds(selector: str) -> bool:
        return selector.partition("=")[0].strip().casefold() != "line"

    return msgspec.structs.replace(
        Revised(**msgspec.structs.asdict(mapping)),
        expect=Counts(),
        rows={key: choice for key, choice in mapping.rows.items() if holds(key)},
        skip_rows=tuple(filter(holds, mapping.skip_rows)),
        skip_remarks=() if mapping.skip_remarks is True else mapping.skip_remarks,
    )
