"""Change bits in the file of an etcd member, which may be running."""

import re
import shutil

from fabricsearch.store.base import Span
from fabricsearch.store.sqlite import SqliteStore
from tests.fixtures.keys import KINDS
from tests.fixtures.make import HERE

PARTS = ["key", "value", "revision"]


async def one_of_each_kind(folder):
    """Keys and values that the newest release stored."""
    newest = max(HERE.glob("[0-9]*"), key=lambda path: [*map(int, path.name.split("."))])
    shutil.unpack_archive(newest / "embedded.zip", folder)
    store = SqliteStore(folder / "store.sqlite")
    [entries] = (await store.read(Span(b"\x00", b"\xff"))).spans
    await store.close()
    patterns = [kind.replace("*", "[^/]+").encode() for kind in sorted(KINDS)]
    found = ([each for each in entries if re.fullmatch(kind, each.key)] for kind in patterns)
    return {of_kind[0].key: of_kind[0].value for of_kind in found if of_kind}


def flip_a_bit(path, key, value, part, random):
    """Of that part of the key's record, which is a protocol buffer. Whether the file held it."""
    number = rb"[\x80-\xff]*[\x00-\x7f]"
    record = rb"\n.(?P<key>%b)\x10%b\x18(?P<revision>%b)\x20%b\x2a%b(?P<value>%b)" % (
        *(re.escape(key), number, number, number, number),
        re.escape(value),
    )
    size = {"key": len(key), "value": len(value), "revision": 1}[part]
    offset, bit = random.randrange(size), 1 << random.randrange(8 if part == "value" else 7)
    with path.open("r+b", buffering=0) as file:
        data = file.read()
        places = [found.start(part) + offset for found in re.finditer(record, data, re.DOTALL)]
        for place in places:
            file.seek(place)
            file.write(bytes([data[place] ^ bit]))
    return bool(places)
