"""Work out each fact about the wiring in hand once, though several checks and stages ask for it."""

from collections.abc import Callable
from functools import wraps
from typing import Any, TypeVar, cast

F = TypeVar("F", bound=Callable[..., Any])


def for_latest_wiring(function: F) -> F:
    """Keep a function's results until its first argument is another object.

    Arrays have no hash, so all arguments go by identity. Nobody may change one, or a result.
    """
    latest: tuple[object, dict[tuple[int, ...], Any]] = None, {}

    @wraps(function)
    def kept(wiring: object, *others: object) -> Any:
        nonlocal latest
        of_wiring, results = latest
        if of_wiring is not wiring:
            latest = wiring, (results := {})
        if (key := tuple(map(id, others))) not in results:
            results[key] = function(wiring, *others), others  # No other object may get their ids.
        return results[key][0]

    return cast(F, kept)
