"""Send an evaluator each campaign and each front once, and from then on a number in its place."""

from collections.abc import Callable

from msgspec.structs import replace

from fabricsearch.service.pool.job import Job

_SLOTS = 128


class Sender:
    """A text becomes the byte of its slot, followed by the text itself if that slot lacks it."""

    def __init__(self) -> None:
        self._slots: dict[bytes, bytes] = {}
        """By text, the least recently used first."""

    def shortened(self, job: Job) -> Job:
        """Jobs must reach the `Receiver` in this order."""
        return _mapped(job, self._short)

    def _short(self, text: bytes) -> bytes:
        slots = self._slots
        if slot := slots.pop(text, None):
            slots[text] = slot
            return slot
        slot = bytes([len(slots)]) if len(slots) < _SLOTS else slots.pop(next(iter(slots)))
        slots[text] = slot
        return slot + text


class Receiver:
    """Equal texts come out as one object, which Python hashes only once."""

    def __init__(self) -> None:
        self._texts: dict[int, bytes] = {}

    def restored(self, job: Job) -> Job:
        return _mapped(job, self._text)

    def _text(self, short: bytes) -> bytes:
        if len(short) > 1:
            self._texts[short[0]] = short[1:]
        return self._texts[short[0]]


def _mapped(job: Job, change: Callable[[bytes], bytes]) -> Job:
    text, rivals = job.campaign_json and change(job.campaign_json), job.rivals
    if rivals:
        rivals = replace(rivals, front=change(rivals.front))
    return replace(job, campaign_json=text, rivals=rivals)
