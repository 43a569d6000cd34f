"""A copy of a busy breeder's proposer, in a process of its own. Nothing ever waits for it."""

import os
import select
import signal
import socket
import time
from itertools import islice
from typing import BinaryIO

import msgspec

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.proposer import Proposer
from fabricsearch.service.system.frames import frame, read_frame
from fabricsearch.service.system.lifetime import die_with
from fabricsearch.simulate.result import Result

BUSY_SHARE = 0.6
BUSY_TASKS_PER_S = 1000
"""A breeder gets an assistant once it uses that much of a core, and leases this many tasks."""
_WATCH_S = 0.2
_BATCH = 48
_STOCK = 3 * _BATCH
_PATIENCE_S = 0.5
_MOST_UNTOLD_BYTES = 2**24
_RESULTS = msgspec.json.Decoder(Result)
_GENOMES = msgspec.msgpack.Decoder(list[Genome])


class Assistant:
    """Offers the proposer children. If it dies or falls behind, another may be forked."""

    def __init__(self, proposer: Proposer) -> None:
        self.process = 0
        self._proposer = proposer
        self._watched = time.monotonic(), time.process_time()
        self._leased = 0
        self._untold = bytearray()
        self._is_asked = False
        self._socket: socket.socket
        self._answers: BinaryIO

    def attend(self, results: bytes, leased: int) -> None:
        """Call it after each step, with the results that were told and the tasks leased in it."""
        try:
            if self.process:
                self._exchange(results)
            elif self._is_busy(leased):
                self._fork()
        except (OSError, msgspec.DecodeError):
            self.dismiss()

    def dismiss(self) -> None:
        if self.process:
            os.kill(self.process, signal.SIGKILL)
            os.waitpid(self.process, 0)
            self._answers.close()
            self._socket.close()
            self.process, self._untold, self._is_asked = 0, bytearray(), False

    def _is_busy(self, leased: int) -> bool:
        self._leased += leased
        then, used_s = self._watched
        if (now := time.monotonic()) < then + _WATCH_S:
            return False
        self._watched = now, time.process_time()
        share, tasks_per_s = (self._watched[1] - used_s) / (now - then), self._leased / (now - then)
        self._leased = 0
        return share >= BUSY_SHARE and tasks_per_s >= BUSY_TASKS_PER_S

    def _exchange(self, results: bytes) -> None:
        self._untold += results and results + b"\n"
        if self._is_asked and select.select([self._socket], [], [], 0)[0]:
            self._proposer.offered += _GENOMES.decode(read_frame(self._answers))
            self._is_asked = False
        if len(self._untold) > _MOST_UNTOLD_BYTES:
            self.dismiss()
        elif not self._is_asked and len(self._proposer.offered) < _STOCK:
            self._socket.sendall(frame(self._untold))
            self._untold, self._is_asked = bytearray(), True

    def _fork(self) -> None:
        ours, theirs = socket.socketpair()
        breeder = os.getpid()
        with theirs:
            if not (process := os.fork()):
                try:
                    die_with(breeder)
                    _assist(self._proposer, theirs)
                finally:
                    os._exit(0)
        ours.settimeout(_PATIENCE_S)
        self.process, self._socket, self._answers = process, ours, ours.makefile("rb")


def _assist(proposer: Proposer, breeder: socket.socket) -> None:
    proposer.part_ways()
    requests = breeder.makefile("rb")
    while not proposer.exhausted and (request := read_frame(requests)):
        for result in _RESULTS.decode_lines(msgspec.msgpack.decode(request, type=bytes)):
            if result.stage == "screen":
                proposer.tell(result)
        breeder.sendall(frame(list(islice(iter(proposer.propose, None), _BATCH))))
