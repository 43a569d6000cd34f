"""What every part of a server shares."""

from typing import NamedTuple

from fabricsearch.service.common.queue import BreederQueue
from fabricsearch.service.common.room import Room
from fabricsearch.service.common.settings import Counters, Settings
from fabricsearch.service.common.timing import Clock, Pace
from fabricsearch.service.common.workers import Workers
from fabricsearch.store.base import Store


class Context(NamedTuple):
    settings: Settings
    store: Store
    clock: Clock
    counters: Counters
    workers: Workers
    room: Room
    queue: BreederQueue
    pace: Pace
