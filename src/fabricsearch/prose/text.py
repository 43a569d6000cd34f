"""Numbers as people read them, and users' names as harmless text."""

import csv
import io
import math
from collections.abc import Callable, Iterable, Sequence
from decimal import Decimal

from fabricsearch.campaign.harmless import inert as inert
from fabricsearch.campaign.harmless import printable as printable

MISSING = "n/a"


def csv_text(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """A CSV file. Callers pass users' names through `inert`, once a name and not once a row."""
    buffer = io.StringIO()
    writer = csv.writer(buffer, lineterminator="\n")
    writer.writerow(columns)
    writer.writerows(rows)
    return buffer.getvalue()


def money(amount: float) -> str:
    """A rounded price, as in `57.28M`. A campaign names no currency."""
    if abs(amount) >= 1e6:
        return f"{amount / 1e6:,.{2 if abs(amount) >= 1e7 else 3}f}M"
    if abs(amount) < 1000 and amount != round(amount):  # Prices may be quoted in millions.
        places = 3 - math.floor(math.log10(abs(amount)))
        return f"{amount:,.{places + (places == 3)}f}"  # 1.234 could be read as thousands.
    return f"{amount:,.0f}"


def exact_places(amounts: Iterable[Decimal]) -> int:
    """Return the decimal places that show all of a bill's amounts alike, and each exactly."""
    places = max((len(f"{each:f}".partition(".")[2].rstrip("0")) for each in amounts), default=0)
    return max(2, places) if places else 0


def resilience(score: float) -> str:
    """Format a resilience to three decimal places."""
    return f"{score:.3f}"


def seconds(time_s: float) -> str:
    """A simulated time, to four figures."""
    if not 0 < time_s < 0.1:
        return f"{time_s:#.4g} s" if 0 < time_s < 999 else f"{time_s:.0f} s"
    return f"{time_s * 1000:#.4g} ms" if time_s >= 1e-4 else f"{time_s * 1000:.4f} ms"


def power(watts: float | None) -> str:
    """Power in W or kW."""
    if watts is None:
        return MISSING
    return f"{watts / 1000:,.{0 if watts >= 1e5 else 1}f} kW" if watts >= 1000 else f"{watts:.0f} W"


def duration(time_s: float) -> str:
    """A wait, as in `3 min 20 s`."""
    minutes, whole_s = divmod(round(time_s), 60)
    if minutes >= 60:
        return f"{minutes // 60} h {minutes % 60} min"
    return f"{minutes} min {whole_s} s" if minutes else f"{whole_s} s"


def percent(share: float) -> str:
    """A share, with enough figures to tell small ones apart."""
    return f"{share:,.{_places(share)}%}"


def rounded_share(share: float, rounded: Callable[[float], int]) -> float:
    """A bound, rounded by `math.ceil` or `math.floor` in the last digit that `percent` shows."""
    steps: int = 10 ** (_places(share) + 2)
    return rounded(share * steps) / steps


def _places(share: float) -> int:
    return 2 if 0 < abs(share) < 0.01 else 1


def ratio(value: float) -> str:
    """Format a ratio, as in `13.7:1`."""
    return f"{value:,.{1 if value >= 10 else 2}f}".rstrip("0").rstrip(".") + ":1"


def change(value: float, reference: float) -> str:
    """How far a value is from a reference, as in `+3.2%`."""
    if value == reference:
        return "same"
    if not reference:
        return MISSING
    return ("+" if value > reference else "") + percent(value / reference - 1)


def harm(slowdown: float | None, gpus_cut_off: int) -> str:
    """What a failure does. With both, the slowdown is of the worst that cuts no GPU off."""
    harms = [f"{count(gpus_cut_off, 'GPU')} cut off"] if gpus_cut_off else []
    if slowdown is not None:
        harms.append(f"{percent(abs(slowdown - 1))} {'faster' if slowdown < 1 else 'slower'}")
    return ", or ".join(harms) or MISSING


def count(number: int, noun: str, plural: str = "") -> str:
    """A number and its noun, as in `1 switch` or `1,024 switches`."""
    if number != 1:
        noun = plural or noun + ("es" if noun.endswith(("ch", "sh", "ss")) else "s")
    return f"{number:,} {noun}"


def listed(items: Sequence[str]) -> str:
    """Items in a sentence: `a, b and c`."""
    return " and ".join(filter(None, [", ".join(items[:-1]), *items[-1:]]))
