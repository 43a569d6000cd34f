"""A worker agent: `python -m fabricsearch.service.worker.main`, configured on standard input."""

import asyncio
import gc
import logging
import signal
import socket
import sys
from functools import partial

import uvloop

from fabricsearch.service.common.config import WorkerConfig, from_stdin
from fabricsearch.service.pool.pool import EvaluatorPool
from fabricsearch.service.pool.process import ProofFailed
from fabricsearch.service.system.json_logs import configure_logging
from fabricsearch.service.wire.protocol import EVALUATORS_A_COPY
from fabricsearch.service.worker import copies
from fabricsearch.service.worker.link import work


async def _work_until_told(config: WorkerConfig) -> None:
    told, loop = asyncio.Event(), asyncio.get_running_loop()
    # A handler of the loop's own would give way to the default as that closes.
    signal.signal(signal.SIGTERM, lambda *_: loop.call_soon_threadsafe(told.set))
    if config.evaluators >= EVALUATORS_A_COPY:
        copies.prepare()
    try:
        await work(config, partial(EvaluatorPool, config.evaluators), told)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)


def run_agent(config: WorkerConfig) -> None:
    """Work until SIGTERM, or until idle. A machine that fails the proof exits with status 1."""
    configure_logging(f"worker on {socket.gethostname()}")
    gc.freeze()
    gc.set_threshold(20_000)
    try:
        uvloop.run(_work_until_told(config))
    except ProofFailed as error:
        logging.getLogger(__name__).error(str(error))
        sys.exit(1)


if __name__ == "__main__":
    run_agent(from_stdin(WorkerConfig))
