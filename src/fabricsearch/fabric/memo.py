"""Work out each fact about a wiring once, though several checks and stages ask for it."""

from collections.abc import Callable
from functools import wraps
from typing import Any, TypeVar, cast
from weakref import WeakValueDictionary

F = TypeVar("F", bound=Callable[..., Any])


class Memo:
    """One wiring's results. They are kept while this is held, or is the one last asked for."""

    _latest: "Memo | None" = None
    _by_id: "WeakValueDictionary[int, Memo]" = WeakValueDictionary()

    def __init__(self, wiring: object) -> None:
        self._wiring = wiring  # No other object may get its id.
        self.results: dict[tuple[object, ...], Any] = {}

    @classmethod
    def of(cls, wiring: object) -> "Memo":
        """The one that it has, or else a new one."""
        if (memo := cls._latest) and memo._wiring is wiring:
            return memo
        if not (memo := cls._by_id.get(id(wiring))):
            memo = cls._by_id[id(wiring)] = cls(wiring)
        cls._latest = memo
        return memo

    def __reduce__(self) -> tuple[Any, ...]:
        return Memo.of, (self._wiring,)


def per_wiring(function: F) -> F:
    """Keep a function's results in the `Memo` of its first argument.

    Arrays have no hash, so all arguments go by identity. Nobody may change one, or a result.
    """

    @wraps(function)
    def kept(wiring: object, *others: object) -> Any:
        results = Memo.of(wiring).results
        if (key := (function, *map(id, others))) not in results:
            results[key] = function(wiring, *others), others
        return results[key][0]

    return cast(F, kept)
