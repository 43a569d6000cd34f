"""The record: every request with its answer, and every fault, as one line of JSON each.

A request's line has `op`, `server`, `team` (the caller), `campaign`, what was asked, the times `t0`
and `t1`, `status` (0: no answer) and `got`. A result is written once, as a line with the op
`result`, and other lines give its number.
"""

import json
import time
from pathlib import Path

STAGES = ("screen", "fine")
FUTURE = 2**52
"""A position that no cluster has reached."""
FULL = 507
UNKNOWN = (0, 503, FULL)
"""The statuses after which a request may or may not have taken effect."""


class Record:
    def __init__(self, path):
        self.file, self.began, self.variants, self.count = (
            path.open("w", buffering=1),
            time.monotonic(),
            {},
            0,
        )

    def now(self):
        return round(time.monotonic() - self.began, 6)

    def add(self, line):
        self.file.write(json.dumps(line) + "\n")
        return line

    def number(self, result):
        variants = self.variants.setdefault(
            (result["key"], result["stage"], result["position"]), []
        )
        for number, earlier in variants:
            if earlier == result:
                return number
        self.count += 1
        variants.append((self.count, result))
        self.add({"op": "result", "n": self.count, "result": result})
        return self.count


def read(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def ok(line):
    return line.get("status") in (200, 204) and "garbled" not in line


def may_act(write, start, end):
    """Whether a write may have taken effect between two times."""
    return write["t0"] < end and (
        write["status"] in (*UNKNOWN, 500) or (ok(write) and write["t1"] > start)
    )
