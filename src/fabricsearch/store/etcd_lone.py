"""Check the keys that a lone member gives against its index, since it has no second voter.

etcd finds entries by an index in memory, and then gives each key as its file has it. It counts
keys by the index alone.
"""

from collections.abc import Sequence
from itertools import pairwise

from fabricsearch.store.base import MAX_OPERATIONS, Span, Unavailable
from fabricsearch.store.etcd_copies import Copy
from fabricsearch.store.etcd_failover import Failover
from fabricsearch.store.etcd_messages import reading

_CHANGED = "a key has changed on the node's disk: the node mends that when it next looks"


async def check_keys(failover: Failover, spans: Sequence[Span], copy: Copy) -> None:
    """Raise Unavailable unless each page has just the first keys of its span."""
    assert copy.pages is not None
    expected: dict[Span, int] = {}
    for span, page in zip(spans, copy.pages, strict=True):
        if not (keys := [pair.key for pair in page.pairs]):
            continue
        is_inside = keys[0] >= span.start if span.end else keys == [span.start]
        if not is_inside or any(one >= other for one, other in pairwise(keys)):
            raise Unavailable(_CHANGED)
        if span.end:
            expected |= dict.fromkeys(map(Span, keys), 1)
            expected[Span(span.start, keys[-1] + b"\0")] = len(keys)
    asked = list(expected)
    for at in range(0, len(asked), MAX_OPERATIONS):
        some = asked[at : at + MAX_OPERATIONS]
        request = reading(some, copy.revision, serializable=True, count_only=True)
        reply = await failover.call("Txn", request, repeatable=True)
        if [each.response_range.count for each in reply.responses] != [expected[x] for x in some]:
            raise Unavailable(_CHANGED)
