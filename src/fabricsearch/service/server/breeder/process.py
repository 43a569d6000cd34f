"""The process of a breeder or of its planner.

A breeder reads a Start and then Steps, and answers each Step. A planner reads its campaign's name
and input, and then what it is to hear and Briefs. It answers each Brief, and each wish for a cut.
"""

import logging
import os
import select
import signal
import sys
from typing import Any, BinaryIO

import msgspec
import zstandard
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.service.server.breeder.briefs import Advice, Brief, Heard
from fabricsearch.service.server.breeder.copies import Division
from fabricsearch.service.server.breeder.machine import Breeder
from fabricsearch.service.server.breeder.planner import Planner
from fabricsearch.service.server.breeder.steps import Outcome, Start, Step
from fabricsearch.service.system.frames import frame, read_frame
from fabricsearch.service.system.garbage import keep_survivors
from fabricsearch.service.system.json_logs import configure_logging

_NICENESS = 3
"""Below heartbeats and commits, which replays would starve after an outage. Above evaluators."""
_STEP_LIMIT_S = 300
"""A step that takes this much processor time would take it anywhere, so it fails its campaign."""
_DECOMPRESSOR = zstandard.ZstdDecompressor()


class _TooLong(Exception):
    """A step has reached its limit."""


def _limit_the_step() -> None:
    """No handler can interrupt native code, so the process ends at twice the limit."""

    def give_up(*_: object) -> None:
        raise _TooLong(f"one step took over {_STEP_LIMIT_S} s of processor time")

    signal.signal(signal.SIGVTALRM, give_up)
    signal.setitimer(signal.ITIMER_VIRTUAL, _STEP_LIMIT_S)
    signal.setitimer(signal.ITIMER_PROF, 2 * _STEP_LIMIT_S)


def _receive(pipe: BinaryIO, kind: Any) -> Any:
    if not (message := read_frame(pipe)):
        sys.exit(0)
    return msgspec.msgpack.decode(message, type=kind)


def _next_step(pipe: BinaryIO) -> Step:
    step: Step = _receive(pipe, Step)
    return replace(step, results=step.results and _DECOMPRESSOR.decompress(step.results))


def _encoded(outcome: Outcome) -> Outcome:
    answers, encoded = [], []
    for worker, tasks in outcome.answers:
        if tasks.screens:
            encoded.append((worker, msgspec.json.encode(tasks)))
        else:
            answers.append((worker, tasks))
    return replace(outcome, answers=answers, encoded=encoded)


def serve(inward: BinaryIO, outward: BinaryIO) -> None:
    os.nice(_NICENESS)
    keep_survivors()
    start = _receive(inward, Start | tuple[str, bytes])
    if isinstance(start, Start):
        _breed(start, inward, outward)
    else:
        _plan(start[0], start[1], inward, outward)


def _plan(name: str, campaign_json: bytes, inward: BinaryIO, outward: BinaryIO) -> None:
    configure_logging(f"planner of {name}")
    try:
        planner = Planner(Campaign.model_validate_json(campaign_json))
        while True:
            message = _receive(inward, Heard | Brief)
            _limit_the_step()
            if isinstance(message, Brief):
                outward.write(frame(planner.advise(message)))
                outward.flush()
            else:
                results = message.results and _DECOMPRESSOR.decompress(message.results)
                if cut := planner.hear_all(message._replace(results=results)):
                    outward.write(frame(cut))
                    outward.flush()
    except (MemoryError, OSError):
        raise
    except Exception as error:
        logging.getLogger(__name__).exception("the race failed")
        outward.write(frame(Advice(error=f"the search failed: {error!r}")))
        outward.flush()
        while read_frame(inward):  # Its server must not find the connection closed first.
            pass


def _breed(start: Start, inward: BinaryIO, outward: BinaryIO) -> None:
    configure_logging(f"breeder of {start.campaign}")
    step = _next_step(inward)
    try:
        _limit_the_step()
        campaign = Campaign.model_validate_json(start.campaign_json)
        division = Division(start.campaign, start.run)
        breeder = Breeder(start, division.search(campaign, step.budget), division)
        while True:
            _limit_the_step()
            outward.write(frame(_encoded(breeder.step(step))))
            outward.flush()
            while not select.select([inward], [], [], 0)[0] and breeder.breed_ahead():
                pass
            step = _next_step(inward)
    except (MemoryError, OSError):
        raise  # The machine's fault: a new breeder takes over.
    except Exception as error:
        logging.getLogger(__name__).exception("the search failed")
        outward.write(frame(Outcome(error=f"the search failed: {error!r}")))
        outward.flush()
