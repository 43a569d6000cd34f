"""A breeder's own process. It reads a Start and then Steps, and answers each Step."""

import gc
import logging
import os
import select
import signal
import sys
from typing import BinaryIO, TypeVar

import msgspec
import zstandard
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.offers import OfferSearch
from fabricsearch.service.breeder.copies import DividingProposer
from fabricsearch.service.breeder.machine import Breeder
from fabricsearch.service.breeder.steps import Outcome, Start, Step
from fabricsearch.service.system.frames import frame, read_frame
from fabricsearch.service.system.json_logs import configure_logging

Message = TypeVar("Message")
_NICENESS = 3
"""Below heartbeats and commits, which replays would starve after an outage. Above evaluators."""
_STEP_LIMIT_S = 300
"""Of processor time. The process then ends, and a new breeder takes over."""
_DECOMPRESSOR = zstandard.ZstdDecompressor()


def _receive(pipe: BinaryIO, kind: type[Message]) -> Message:
    if not (message := read_frame(pipe)):
        sys.exit(0)
    return msgspec.msgpack.decode(message, type=kind)


def _next_step(pipe: BinaryIO) -> Step:
    step = _receive(pipe, Step)
    return replace(step, results=step.results and _DECOMPRESSOR.decompress(step.results))


def _encoded(outcome: Outcome) -> Outcome:
    answers, encoded = [], []
    for worker, tasks in outcome.answers:
        if tasks.screens:
            encoded.append((worker, msgspec.json.encode(tasks)))
        else:
            answers.append((worker, tasks))
    return replace(outcome, answers=answers, encoded=encoded)


def _keep_survivors(phase: str, _: object) -> None:
    """A search keeps what it learns, and scanning all that for cycles would starve its workers."""
    if phase == "stop":
        gc.freeze()


def _use_the_wait(inward: BinaryIO, breeder: Breeder, proposers: list[DividingProposer]) -> None:
    """Until the next step comes, make tasks ahead, and keep the proposer's copies busy."""
    while not select.select([inward], [], [], 0)[0]:
        if breeder.breed_ahead():
            continue
        if not (awaited := [copy.fileno() for each in proposers for copy in each.awaited]):
            return
        select.select([inward.fileno(), *awaited], [], [])
        for proposer in proposers:
            proposer.exchange()


def _breeder_of(
    start: Start, campaign: Campaign, budget: int
) -> tuple[Breeder, list[DividingProposer]]:
    """With its proposers, of which each offer has one."""
    proposers: list[DividingProposer] = []

    def explorer_of(own: Campaign, share: int) -> Explorer:
        proposers.append(DividingProposer(own, share, max(1, len(campaign.offers))))
        return Explorer(own, share, proposer=proposers[-1])

    if campaign.offers:
        return Breeder(start, OfferSearch(campaign, budget, explorer_of)), proposers
    return Breeder(start, explorer_of(campaign, budget)), proposers


def serve(inward: BinaryIO, outward: BinaryIO) -> None:
    os.nice(_NICENESS)
    gc.set_threshold(20_000)
    gc.callbacks.append(_keep_survivors)
    start = _receive(inward, Start)
    configure_logging(f"breeder of {start.campaign}")
    step = _next_step(inward)
    try:
        campaign = Campaign.model_validate_json(start.campaign_json)
        breeder, proposers = _breeder_of(start, campaign, step.budget)
        while True:
            signal.setitimer(signal.ITIMER_PROF, _STEP_LIMIT_S)
            outcome = breeder.step(step)
            if (
                outcome.is_short
                and not outcome.awaits_results
                and any(p.awaited for p in proposers)
            ):
                outcome = replace(outcome, has_more=True)  # The copies are about to answer.
            outward.write(frame(_encoded(outcome)))
            outward.flush()
            _use_the_wait(inward, breeder, proposers)
            step = _next_step(inward)
    except (MemoryError, OSError):
        raise  # The machine's fault: a new breeder takes over.
    except Exception as error:
        logging.getLogger(__name__).exception("the search failed")
        outward.write(frame(Outcome(error=f"the search failed: {error!r}")))
        outward.flush()
