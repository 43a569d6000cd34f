"""Write the hall's rows as a file, and read a file as the product does."""

from fabricsearch.fabric.assemble import assemble
from fabricsearch.importing.convert import as_cable_list
from fabricsearch.importing.files import Upload
from tests.fabric.hall import DOWN, HEADER, QUESTION, ROWS, UP, leaf
from tests.fabric.workbooks import as_csv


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
    _, wiring, bill = assemble(design, question)
    return wiring.key, bill
