"""A complete mapping for a file, with every question and its proposed answer, to be confirmed."""

import textwrap
from contextlib import suppress
from typing import Any

import msgspec
from msgspec import Struct

from fabricsearch.campaign.harmless import printable
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.importing.binding import digest_of, is_for_another, without_guesses
from fabricsearch.importing.convert import file_of, read
from fabricsearch.importing.files import Upload
from fabricsearch.importing.mapping import Counts, Mapping, as_yaml, read_mapping
from fabricsearch.importing.reading import Question, Reading
from fabricsearch.importing.revision import for_a_revision

_LINES = textwrap.TextWrapper(98, break_long_words=False, break_on_hyphens=False)
_HELP = {
    "file": "The file that this is for. If it is revised, run `fabricsearch import` on it again.",
    "confirmed": "Check the answer under each QUESTION, and then write true here.",
    "expect": "Type these from the quote, and not from the file: a total, or a list by tier. Links "
    "include the GPUs'. Until they are given, the proposal is marked as not checked.",
    "columns": "The titles in each table: the two devices, their ports, and any speed.",
    "rows": "Rows that are set apart: `keep` or `skip`.",
    "labels": "Columns that tell cables apart, as lengths and serial numbers do.",
    "skip_columns": "Columns that say nothing about the wiring.",
    "hosts": "In rank order.",
    "nics": "The port or ports of each of a host's GPUs.",
    "gbps": "Where the file has no speed: that of the GPUs' links, then of each tier's uplinks.",
}
_MARK = "QUESTION: "
_REVISED = (
    "The file has changed since its mapping was written. Do the earlier answers still hold? "
    "The counts, and answers by line, have been taken out."
)


class Draft(Struct, frozen=True):
    """`mapping` is YAML, and `values` is the same as JSON."""

    mapping: str
    values: dict[str, Any]
    questions: list[Question]
    inferred: list[str]
    """How the file reads with the proposed answers."""
    problem: str | None
    """Why it does not, if it does not."""


def draft_of(upload: Upload, campaign: Campaign | None, expect: Counts | None = None) -> Draft:
    """Draft the mapping of an uploaded file.

    It keeps the answers of the upload's own mapping. Raises if there is nothing to confirm.
    """
    file, mapping = file_of(upload), without_guesses(read_mapping(upload.mapping))
    is_revised = is_for_another(mapping, digest := digest_of(file))
    campaign = campaign and campaign.for_offer(upload.offer)
    mapping, doubts = for_a_revision(mapping, file, campaign) if is_revised else (mapping, [])
    reading = Reading(mapping.answered("expect", expect) if expect else mapping, campaign)
    reading.questions += [Question(_REVISED, "file", digest)] * is_revised
    problem = None
    try:
        read(file, reading)
    except Unbuildable as error:
        if not (reading.questions or reading.proposed.is_complete):
            raise
        problem = str(error)
    if not mapping.confirmed:
        reading.questions[:0] = _asked_afresh(file, reading)
    reading.questions += doubts
    if not (mapping.confirmed or is_revised):
        reading.questions += _still_open(upload.mapping, reading)
    is_confirmed = mapping.confirmed and not reading.questions
    proposed = reading.proposed.answered("file", digest).answered("confirmed", is_confirmed)
    values = {key: each for key, each in msgspec.to_builtins(proposed).items() if each != ()}
    values = {each.key: () for each in reading.questions if each.answer in ([], ())} | values
    values["expect"] = msgspec.to_builtins(proposed.expect)
    text = "\n".join(_entry(key, values[key], reading.questions) for key in _ordered(values))
    questions = [Question(printable(q.text), q.key, q.answer) for q in reading.questions]
    return Draft(text, values, questions, [*map(printable, reading.notes)], problem)


def _asked_afresh(file: bytes | str, reading: Reading) -> list[Question]:
    """The further questions that the file would raise with no mapping."""
    bare = Reading(Mapping(), reading.campaign)
    with suppress(Unbuildable):
        read(file, bare)
    return [question for question in bare.questions if question not in reading.questions]


def _still_open(draft: str, reading: Reading) -> list[Question]:
    """The further questions in an unconfirmed draft. Their answers stay, so they must too."""
    asked = {"".join(printable(each.text).split()) for each in reading.questions}
    questions, comments = [], []
    for line in draft.splitlines():
        if line.startswith("#"):
            comments.append(line[1:].strip())
        elif (key := line.partition(":")[0]) in Mapping.__struct_fields__:
            for text in map(str.strip, " ".join(comments).split(_MARK)[1:]):
                if "".join(text.split()) not in asked:
                    questions.append(Question(text, key, getattr(reading.proposed, key)))
            comments = []
    return questions


def _ordered(values: dict[str, Any]) -> list[str]:
    return [key for key in Mapping.__struct_fields__ if key in values]


def _entry(key: str, value: Any, questions: list[Question]) -> str:
    texts = [_MARK + each.text for each in questions if each.key == key]
    comments = (_LINES.wrap(printable(text)) for text in texts or [_HELP.get(key, "")])
    lines = [f"# {line}" for comment in comments for line in comment]
    if isinstance(value, dict):
        pairs = (f"  {as_yaml(k)}: {'' if v is None else as_yaml(v)}" for k, v in value.items())
        lines += [f"{key}:", *map(str.rstrip, pairs)]
    else:
        lines.append(f"{key}: {as_yaml(value)}")
    return "\n".join(lines) + "\n"
