"""The keys in the store. docs/service.md has a table of them."""

import hashlib
import re
import zlib

from fabricsearch.store.base import Span, prefix

FORMAT = b"f/store"
SERVERS = b"s/"
PARTITIONS = b"o/"
BREEDERS = b"a/"
HEADERS = b"n/"
CONTROLS = b"c/"
PROGRESS = b"p/"
IMPORTS = b"t/"
RATCHETS = b"l/"
ADDED_TO = b"e/"
WITHDRAWN = b"v/"
DATA = b"d/"
TOKENS = b"tokens/"
MOST_LANES = 3
"""Fewer make larger batches. More let one campaign use more servers. See journal/batches.md."""


def lanes_for(partitions: int) -> int:
    """How many lanes a new campaign gets."""
    return min(MOST_LANES, partitions)


def lane_of(key: str, lanes: int) -> int:
    return zlib.crc32(key.encode()) % lanes


def lane_in(campaign: str, partition: int, partitions: int) -> int:
    """Which of a campaign's lanes the partition writes. They lie side by side, in a ring."""
    return (partition - zlib.crc32(campaign.encode())) % partitions


def partition_of(campaign: str, key: str, partitions: int) -> int:
    """The one that writes the key's lane."""
    lane = zlib.crc32(key.encode()) % min(MOST_LANES, partitions)
    return (zlib.crc32(campaign.encode()) + lane) % partitions


def named(kind: bytes, name: str | int) -> bytes:
    """The key of a server's, a partition's or a campaign's record of one of the kinds above."""
    return kind + str(name).encode(errors="replace")


def name_in(key: bytes) -> str:
    return key[2:].decode()


def head(partition: int) -> bytes:
    return b"h/%d" % partition


def request(team: str, idempotency_key: str) -> bytes:
    digest = hashlib.sha256(ascii((team, idempotency_key)).encode()).hexdigest()
    return b"r/" + digest.encode()


def receipt(campaign: str, team: str, idempotency_key: str) -> bytes:
    return data(campaign) + b"q/" + request(team, idempotency_key)[2:34]


def token(token_id: str) -> bytes:
    return named(TOKENS, token_id)


def data(campaign: str) -> bytes:
    """The start of every key that holds the campaign's input, results or blobs."""
    return named(DATA, campaign) + b"/"


def campaign_input(campaign: str) -> bytes:
    return data(campaign) + b"i"


def checkpoint(campaign: str) -> bytes:
    return data(campaign) + b"k"


def past(campaign: str) -> Span:
    """Its milestones, the fronts at each, and its search's segments."""
    return prefix(data(campaign) + b"e/")


def milestones(campaign: str) -> Span:
    return prefix(past(campaign).start + b"m/")


def milestone(campaign: str, position: int) -> bytes:
    return milestones(campaign).start + b"%016x" % position


def past_fronts(campaign: str, position: int) -> bytes:
    return past(campaign).start + b"f/%016x/" % position


def segments(campaign: str) -> Span:
    return prefix(past(campaign).start + b"s/")


def segment(campaign: str, since: int, part: int) -> bytes:
    return segments(campaign).start + b"%016x/%06d" % (since, part)


def draft(campaign: str) -> bytes:
    return data(campaign) + b"w"


def stand_in(campaign: str) -> bytes:
    return data(campaign) + b"z"


def standing(campaign: str) -> bytes:
    return data(campaign) + b"s"


def what_if(campaign: str) -> bytes:
    return data(campaign) + b"f"


def bookmark(campaign: str) -> bytes:
    return data(campaign) + b"m"


def put_offs(campaign: str) -> Span:
    return prefix(data(campaign) + b"p/")


def put_off(campaign: str, sequence: int) -> bytes:
    return put_offs(campaign).start + b"%08x" % sequence


def heirs(campaign: str) -> bytes:
    return data(campaign) + b"h"


def names_copied(campaign: str) -> bytes:
    return data(campaign) + b"n"


def proposals(campaign: str, stage: str) -> bytes:
    return data(campaign) + f"u/{stage}/".encode()


def first_finds(campaign: str) -> Span:
    return prefix(proposals(campaign, "first"))


def first_find(campaign: str, stage: str, key: str) -> bytes:
    return first_finds(campaign).start + f"{stage}-{key}".encode()


def blobs(campaign: str) -> bytes:
    return data(campaign) + b"o/"


def blob(campaign: str, sha256: str) -> bytes:
    return named(blobs(campaign), sha256) + b"/"


def blob_in(part_key: bytes) -> str:
    return part_key.split(b"/")[3].decode(errors="replace")


def index_shard(campaign: str, number: int) -> bytes:
    return data(campaign) + b"x/%02x" % number


def index(campaign: str) -> Span:
    return prefix(data(campaign) + b"x/")


def batches(campaign: str) -> Span:
    return prefix(data(campaign) + b"b/")


def batch(campaign: str, partition: int, sequence: int) -> bytes:
    return b"d/%b/b/%02x/%08x" % (campaign.encode(), partition, sequence)


def is_batch(key: bytes) -> bool:
    return re.fullmatch(rb"d/[\w-]+/b/[0-9a-f]{2}/[0-9a-f]{8}", key) is not None


def sequence_in(batch_key: bytes) -> int:
    return int(batch_key[-8:], 16)


def lane(campaign: str, partition: int, first_sequence: int, limit: int) -> Span:
    """One partition's batches for one campaign, from a sequence number on."""
    start = batch(campaign, partition, first_sequence)
    return Span(start, batch(campaign, partition + 1, 0), limit)
