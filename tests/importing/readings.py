"""Write the hall's rows as a file, and read a file as the product does."""

from typing import NamedTuple

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.importing.convert import as_cable_list
from fabricsearch.importing.draft import draft_of
from fabricsearch.importing.files import Upload
from tests.importing.hall import DOWN, HEADER, QUESTION, ROWS, UP, leaf
from tests.importing.workbooks import as_csv


def plain(down=None, gbps=400):
    down = [(gpu, leaf(gpu)) for gpu in range(48)] if down is None else down
    rows = [f"gpu{gpu},{switch},{gbps}" for gpu, switch in down]
    return "\n".join(["a,b,gbps", *rows, *(f"{row[0]},{row[2]},400" for row in UP), "gpu*,none"])


def sheet(rows=ROWS, header=HEADER):
    return as_csv([header, *rows])


def renamed(rename, port=lambda port: port):
    return [[rename(int(host[1:])), port(at), *rest] for host, at, *rest in DOWN] + UP


def dot(rows=ROWS, opening="graph hall {", edge='"{}":"{}" -- "{}":"{}"'):
    return "\n".join([opening, *(edge.format(*row) for row in rows), "}"]).encode()


def design_of(data, mapping="", question=QUESTION):
    return as_cable_list(Upload(file=data, mapping=mapping), question)


def built(design, question=QUESTION):
    _, wiring, bill, *_ = assemble(design, question)
    return wiring.key, bill


class Case(NamedTuple):
    """A file, and the plain list of the wiring that its writer meant."""

    data: bytes
    meant: str = plain()
    question: object = QUESTION
    mapping: str = ""


def meaning(meant, files, question=QUESTION):
    """A case for each of some files, which all mean the same."""
    return {str(name): Case(data, meant, question) for name, data in files.items()}


def plain_with(uplinks, gbps=400):
    """The hall's GPUs under these uplinks, as a plain list."""
    rows = [f"gpu{gpu},{leaf(gpu)},400" for gpu in range(48)]
    return "\n".join(["a,b,gbps", *rows, *(f"{row[0]},{row[2]},{gbps}" for row in uplinks)])


def refusal_of(data, mapping="", question=QUESTION):
    with pytest.raises(InputError) as refusal:
        design_of(data, mapping, question)
    return str(refusal.value)


def draft(data, mapping="", question=QUESTION):
    return draft_of(Upload(file=data, mapping=mapping), question)


def confirmed(data, mapping="", question=QUESTION):
    """The mapping of a user who accepts every proposed answer."""
    return draft(data, mapping, question).mapping.replace("confirmed: false", "confirmed: true")
