"""From any file of cables to the plain cable list that it means, or to questions.

Cells are accounted for by where they are. The rows of the tables are the cables, and whatever else
could change the wiring is asked about. Only counts from outside the rows show that none is lost.
"""

import csv
import gc
import hashlib
import io
from contextlib import ExitStack, suppress
from functools import cache

import numpy as np

from fabricsearch.campaign.harmless import inert, printable
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric import cable_list
from fabricsearch.fabric.cable_list import read_cable_list, some, spare_gpus
from fabricsearch.fabric.cable_rows import LINES_BEFORE_HEADER, Row, refusal
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Graph
from fabricsearch.importing.binding import digest_of, is_for_another, without_guesses
from fabricsearch.importing.files import ZIP_MARK, Upload, contents_of, text_of
from fabricsearch.importing.mapping import Counts, Mapping, Outdated, as_yaml, read_mapping
from fabricsearch.importing.notes import NOTE_MARK, checked_counts, counts_checked, stored_notes
from fabricsearch.importing.reading import Reading, rows_at
from fabricsearch.importing.wiring import wiring_of

_LONGEST_NOTE = 2000
_ASKED_LESS = "An earlier release wrote the mapping, and asked less. Are these answered now?"
_HOW_TO_ANSWER = (
    "`fabricsearch import FILE` writes these to FILE's mapping, to be confirmed, and the page asks "
    "the same in a form. Or put them in the mapping yourself: for acme.xlsx that is "
    "acme.mapping.yaml, and in the API the design's `mapping`."
)


def as_cable_list(upload: Upload, campaign: Campaign) -> CableList:
    """A plain list keeps its text, and any other is rewritten, below any lines on its reading."""
    if upload.sha256 and not (upload.csv or upload.file):
        if len(upload.sha256) > 2 * hashlib.sha256().digest_size:  # It becomes a key in the store.
            raise refusal("its sha256 is longer than such a hash")
        return CableList("", upload.sha256)
    file, mapping = file_of(upload), without_guesses(read_mapping(upload.mapping))
    if is_for_another(mapping, digest := digest_of(file)):
        raise refusal(
            "the file has changed since its mapping was written. Run `fabricsearch import` on it "
            "again, which keeps the answers and asks anew for the counts"
        )
    if not mapping.confirmed:
        raise refusal("check the answers in its mapping, and then write `confirmed: true` there")
    reading = Reading(mapping, campaign)
    try:
        design = read(file, reading)
    except Unbuildable as problem:
        if reading.questions:
            raise refusal(_asking(reading, digest, problem)) from None
        raise
    if reading.questions:
        raise refusal(_asking(reading, digest, None))
    return design


def with_its_counts(design: Design) -> Design | Upload:
    """A design that was read or saved on the buyer's side, as it is sent to keep its check."""
    if not (isinstance(design, CableList) and (counts := checked_counts(stored_notes(design)))):
        return design
    return Upload(design.csv, mapping=f"expect: {as_yaml(Counts(*counts))}", offer=design.offer)


def file_of(upload: Upload) -> bytes | str:
    """A zip's bytes, or any other file's text."""
    if max(len(upload.csv), len(upload.file)) > (most := cable_list.MAX_CABLE_LIST_BYTES):
        raise refusal(f"it is larger than {most // 2**20} MiB")
    if upload.file.startswith(ZIP_MARK):
        return upload.file
    return text_of(upload.file, "the file") if upload.file else upload.csv


def read(file: bytes | str, reading: Reading) -> CableList:
    """The list that the file means under the answers that `reading` proposes."""
    with ExitStack() as afterwards:
        if gc.isenabled():  # Rows form no cycles, and collections took a quarter of the time.
            afterwards.callback(gc.enable)
        gc.disable()
        contents = contents_of(file, reading)
        texts = (remark.text for remark in contents.remarks)
        earlier = [text.removeprefix(NOTE_MARK) for text in texts if text.startswith(NOTE_MARK)]
        contents.remarks = [r for r in contents.remarks if not r.text.startswith(NOTE_MARK)]
        contents.was_read = bool(earlier)
        wiring = wiring_of(contents, reading)
        is_ordinary = not (reading.notes or reading.unread) and reading.mapping == Mapping()
        reading.notes += _balance(reading)
        reading.notes.append(wiring.switches.summary())
        expect, claimed = reading.mapping.expect, Counts(*checked_counts(earlier) or ())
        checked = [wiring.switches.check(expect)] if expect != Counts() else []
        if not checked and claimed != Counts():  # They can show an edit, but vouch for nothing.
            wiring.switches.check(claimed)
        reading.notes[LINES_BEFORE_HEADER - 2 :] = checked
        if isinstance(file, str) and wiring.is_plain:
            is_kept = is_ordinary or (earlier and reading.mapping == Mapping(expect=claimed))
            text = file if is_kept else _above(reading.notes) + file.removeprefix("\ufeff")
            is_true = (is_kept or not earlier) and counts_checked(CableList(text)) == bool(checked)
            if is_true and _is_stored_form(text, wiring.graph, reading):
                return CableList(text)
        return CableList(_above(reading.notes) + _as_csv(wiring.rows))


def _balance(reading: Reading) -> list[str]:
    """What became of everything that is no link."""
    notes = [f"Left out, as {why}: {rows_at(rows)}." for why, rows in reading.left_out.items()]
    unread = list(dict.fromkeys(reading.unread))
    return notes + [f"Not read: {some(unread, '; ', 20)}."] * bool(unread)


def _is_stored_form(text: str, graph: Graph, reading: Reading) -> bool:
    """Whether the text gives this graph as it stands, by the rules of stored lists."""
    with suppress(Unbuildable):
        spare = spare_gpus(reading.campaign) if reading.campaign else graph.gpus
        stored = read_cable_list(text, graph.gpus, spare_gpus=spare)
        return all(map(np.array_equal, stored[2:], graph[2:]))
    return False


def _asking(reading: Reading, digest: str, problem: Unbuildable | None) -> str:
    if is_outdated := isinstance(reading.mapping, Outdated):
        reading.ask(_ASKED_LESS, "file", digest)
    lines = ["it has more than one reading."]
    lines += [f"- {printable(question.text)}" for question in reading.questions]
    lines.append("The proposed answers are:")
    moved = ["labels"] if is_outdated and reading.proposed.labels else []
    for key in dict.fromkeys([*(question.key for question in reading.questions), *moved]):
        lines.append(f"  {key}: {as_yaml(getattr(reading.proposed, key))}")
    if problem:
        lines.append(f"With those, {str(problem).removeprefix('cable list: ')}.")
    return "\n".join([*lines, _HOW_TO_ANSWER])


def _above(notes: list[str]) -> str:
    writer = csv.writer(text := io.StringIO(), lineterminator="\n", quoting=csv.QUOTE_ALL)
    writer.writerows([NOTE_MARK + printable(note)[:_LONGEST_NOTE]] for note in notes)
    return text.getvalue()


def _as_csv(rows: list[Row]) -> str:
    writer, safe = csv.writer(text := io.StringIO(), lineterminator="\n"), cache(inert)
    writer.writerow(Row._fields[1:])
    writer.writerows(map(safe, row[1:]) for row in rows)
    return text.getvalue()
