"""The layout of an irregular wiring's order, which is far larger than a regular one's."""

import numpy as np
import zstandard
from msgspec import msgpack

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.order.stored import packed, unpacked
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.simulate import ordering
from tests.fabric.campaigns import campaign
from tests.open_bugs import open_bug
from validation.quotes.properties import checked_order


def random_mesh(gpus):
    """Each leaf has 32 GPUs, and 32 links to random others."""
    rng, rows = np.random.default_rng(0), [f"gpu{gpu},l{gpu // 32},400" for gpu in range(gpus)]
    for ring in (rng.permutation(gpus // 32) for _ in range(16)):
        rows += [f"l{a},l{b},400" for a, b in np.sort([ring, np.roll(ring, 1)], axis=0).T]
    cables = [{"name": "aoc", "gbps": 400, "max_m": 500, "price": 900}]
    quote = campaign(gpus, 64, hardware={"cables": cables}, lossless_classes=0)
    return assemble(CableList("\n".join(["a,b,gbps", *rows])), quote), quote


def test_the_lengths_of_random_links_take_next_to_no_room():
    built, quote = random_mesh(8192)
    data = packed(order := checked_order(built, quote), built.wiring.graph)
    assert np.array_equal(unpacked(data, built.wiring.graph).links.steps, order.links.steps)
    lengths = msgpack.decode(zstandard.decompress(data))[8][5]
    assert len(zstandard.compress(lengths)) < 4096 / 4, "they take two bits for each random link"


@open_bug("a-large-order-loses-its-layout")
def test_an_order_that_does_not_fit_one_commit_keeps_its_layout(monkeypatch):
    monkeypatch.setattr(ordering, "MAX_LAYOUT_BYTES", 100)
    built, quote = random_mesh(1024)
    assert ordering.order_result(built, quote, Catalogue(quote)).order.layout
