"""The process behind `Forks`. It forks a child for each pair of sockets on its standard input.

The child serves the first. On the second go its process ID and, in time, its `Ending`.
"""

import contextlib
import gc
import importlib
import json
import os
import resource  # noqa: F401  `os.wait4` imports it, which crashes if a second signal breaks in.
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from typing import BinaryIO, NamedTuple, NoReturn

from fabricsearch.service.system.frames import frame
from fabricsearch.service.system.lifetime import die_with

Serve = Callable[[BinaryIO, BinaryIO], None]

_MAXRSS_BYTES = 1 if sys.platform == "darwin" else 1024


class Ending(NamedTuple):
    """How a process ended."""

    exit_code: int
    """Minus the signal's number, if one killed it."""
    cpu_s: float
    peak_bytes: int


def main(parent: int, settings: list[object], *modules: str) -> None:
    die_with(parent)
    first, *_ = map(importlib.import_module, modules)
    serve = first.prepare(*settings) if settings else first.serve
    gc.freeze()
    news: dict[int, socket.socket] = {}
    signal.signal(signal.SIGCHLD, lambda *_: _reap(news, os.WNOHANG))
    control, template = socket.socket(fileno=0), os.getpid()
    while descriptors := socket.recv_fds(control, 1, 2)[1]:
        connection, its_news = (socket.socket(fileno=each) for each in descriptors)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
        with connection:
            if (pid := os.fork()) == 0:
                _become_child(serve, connection, template)
        news[pid] = its_news
        _tell(its_news, pid)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGCHLD])
    _reap(news, 0)
    os._exit(0)  # Taking the modules apart would only keep the parent waiting.


def _reap(news: dict[int, socket.socket], options: int) -> None:
    """Children that are waited for leave no zombies, and their time is counted."""
    with contextlib.suppress(ChildProcessError):
        while (ended := os.wait4(-1, options))[0]:
            pid, status, usage = ended
            cpu_s, peak_bytes = usage.ru_utime + usage.ru_stime, usage.ru_maxrss * _MAXRSS_BYTES
            if its_news := news.pop(pid, None):
                with its_news:
                    _tell(its_news, Ending(os.waitstatus_to_exitcode(status), cpu_s, peak_bytes))


def _tell(its_news: socket.socket, message: object) -> None:
    with contextlib.suppress(ConnectionError):
        its_news.sendall(frame(message))


def _become_child(serve: Serve, connection: socket.socket, template: int) -> NoReturn:
    try:
        die_with(template)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGCHLD])
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        serve(connection.makefile("rb"), connection.makefile("wb"))
    except ConnectionError:
        pass
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(0)


if __name__ == "__main__":
    main(int(sys.argv[1]), json.loads(sys.argv[2]), *sys.argv[3:])
