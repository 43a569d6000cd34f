"""Turns one worker's messages into events of the record."""

import time

from faults.record import (
    Acknowledged,
    Granted,
    Json,
    Note,
    Recorder,
    Refusal,
    Submitted,
    partition_of,
    scores_of,
)

ROUTES = "routes", "rerouted"


class Witness:
    def __init__(self, record: Recorder) -> None:
        self._record = record
        self._first: dict[int, tuple[float, tuple[str, str, str, int]]] = {}
        self._noted: set[tuple[str, int]] = set()
        self._sources: dict[int, str] = {}
        self._partitions = 1

    def sending(self, server: str, message: Json) -> None:
        if message["type"] not in ("claim", "submit"):
            return
        now, attempt = time.time(), message["attempt"]
        subject = message["campaign"], message["stage"], message["key"], attempt
        began, _ = self._first.setdefault(attempt, (now, subject))
        if message["type"] == "submit" and self._is_new(message):
            self._first[attempt] = began, subject  # The claim of a bound may end in a screen.
            self._sources[attempt] = message["result"].get("source", "search")
            self._record(Submitted(began, now, server, *subject, scores_of(message["result"])))

    def received(self, server: str, message: Json) -> None:
        if message["type"] in ROUTES and message.get("partitions"):
            self._partitions = len(message["partitions"])
        if "attempt" not in message:
            return
        began, subject = self._first[message["attempt"]]
        step = began, time.time(), server, *subject
        if message["type"] == "stored":
            outcome = scores_of(message), message["position"], message["yours"]
            partition = partition_of(subject[0], subject[2], self._partitions)
            source = self._sources.get(message["attempt"], "")
            self._record(Acknowledged(*step, *outcome, partition, source))
        elif message["type"] == "go" and self._is_new(message):
            self._record(Granted(*step))
        elif message["type"] == "invalid":
            self._record(Refusal(*step[:4], "submit", 0, message["problem"]))

    def passing_on(self, note: Json, port: int) -> None:
        self._record(Note(time.time(), time.time(), note["type"], note["task"], port))

    def _is_new(self, message: Json) -> bool:
        step = message["type"], message["attempt"]
        new = step not in self._noted
        self._noted.add(step)
        return new
