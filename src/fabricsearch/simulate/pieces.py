"""How a long score is divided into pieces that any evaluator can do.

Scoring code hands each round of independent parts to a `Spread`. A part's outcome depends only on
the campaign, the wiring and its arguments, so a score has the same bits wherever its parts ran.
"""

import typing
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, partial
from itertools import product
from pkgutil import resolve_name
from typing import Any, Protocol, TypeVar

import msgspec
import numpy as np
import zstandard

from fabricsearch.campaign.growth import MAX_PHASES
from fabricsearch.campaign.workload import MAX_LAYOUTS

Outcome = TypeVar("Outcome")
Key = TypeVar("Key")
Value = TypeVar("Value")
F = TypeVar("F", bound=Callable[..., Any])

PIECE_S = 0.5
"""The counted work to aim at in one part, in seconds of a typical core."""
LAST_PHASE = -1


class Spread(Protocol):
    """Does what `in_turn` does, but may run the parts of a `divisible` method elsewhere.

    `each_s` is the counted work of one part. `given` is what all parts need, and none may change.
    Leaving the loop over the outcomes cancels the rest.
    """

    def __call__(
        self, work: Callable[..., Outcome], parts: Sequence[Any], each_s: float = 0, /, *given: Any
    ) -> Iterator[Outcome]:
        """Each part's outcome, in order."""


def in_turn(
    work: Callable[..., Outcome], parts: Sequence[Any], each_s: float = 0, /, *given: Any
) -> Iterator[Outcome]:
    """The `Spread` that does every part itself."""
    return (work(part, *given) for part in parts)


class PerPart(dict[Key, Value]):
    """A `given` of which a piece is sent only the entries that `keys_of` its parts name."""

    def __init__(self, keys_of: Callable[[Any], Iterable[Key]]) -> None:
        self._keys_of = keys_of

    def needed_by(self, part: Any) -> tuple[Key, ...]:
        """The keys of those entries."""
        return tuple(key for key in self._keys_of(part) if key in self)


class Divisible:
    """A method whose parts can travel as bytes. They are read back by its annotations.

    Its class is a *site*, of which `Evaluator.site` opens one for a wiring on any machine.
    If the wiring is built in phases, each has sites of its own, as each choice of layouts has.
    """

    def __init__(self, function: Callable[..., Any], phase: int, layout: int) -> None:
        self.function, self.phase, self.layout = function, phase, layout
        self.name = _name(function, phase, layout)

    @cached_property
    def site(self) -> type:
        """The method's class."""
        return typing.cast(type, resolve_name(self.name.rpartition(".")[0]))

    def parts(self, data: bytes) -> list[Any]:
        """Some of its first arguments, from their packed list."""
        return list(_unpack(data, list[self._types[0]]))  # type: ignore[name-defined]

    def given(self, place: int, data: bytes) -> Any:
        """One of the arguments after that."""
        return _unpack(data, self._types[1 + place])

    def outcomes(self, data: bytes) -> list[Any]:
        """What it returned for some parts, from their packed list."""
        return list(_unpack(data, list[self._types[-1]]))  # type: ignore[name-defined]

    @cached_property
    def _types(self) -> list[Any]:
        return list(typing.get_type_hints(self.function).values())


DIVISIBLE: dict[str, Divisible] = {}
"""By name. A piece can name nothing else."""


def divisible(method: F) -> F:
    """Let a method's parts run elsewhere.

    Its arguments and outcome may be numbers, text, bytes and numpy arrays, and lists, tuples,
    dictionaries, named tuples and structs of those.
    """
    for place in product(range(LAST_PHASE, MAX_PHASES - 1), range(MAX_LAYOUTS)):
        DIVISIBLE[_name(method, *place)] = Divisible(method, *place)
    return method


def as_divisible(work: Callable[..., Any]) -> Divisible | None:
    """None unless it is a `divisible` method."""
    own = _tagged(work)
    is_method = hasattr(own.work, "__self__")
    return DIVISIBLE.get(_name(own.work, own.phase, own.layout)) if is_method else None


@dataclass(frozen=True)
class _Tagged:
    work: Callable[..., Any]
    phase: int = LAST_PHASE
    layout: int = 0

    def __call__(self, *arguments: Any) -> Any:
        return self.work(*arguments)


def for_phase(spread: Spread, phase: int) -> Spread:
    """For work on a wiring as it stands in an earlier phase, from 0."""
    return _tagging(spread, phase=phase)


def for_layout(spread: Spread, layout: int) -> Spread:
    """For work under one of the ways to choose the jobs' layouts, from 0."""
    return _tagging(spread, layout=layout)


def _tagging(spread: Spread, **tags: Any) -> Spread:
    return typing.cast(Spread, partial(_spread_tagged, spread, tags))


def _spread_tagged(spread: Spread, tags: dict[str, Any], work: Any, *rest: Any) -> Any:
    return spread(replace(_tagged(work), **tags), *rest)


def _tagged(work: Callable[..., Any]) -> _Tagged:
    return work if isinstance(work, _Tagged) else _Tagged(work)


def pack(value: object) -> bytes:
    """Compressed MessagePack, which keeps every bit of a number."""
    return zstandard.compress(msgspec.msgpack.encode(value, enc_hook=_plain), 1)


def _name(method: Callable[..., Any], phase: int, layout: int) -> str:
    tags = f"@{phase}" * (phase != LAST_PHASE) + f"/{layout}" * bool(layout)
    return f"{method.__module__}:{method.__qualname__}{tags}"


def _unpack(data: bytes, kind: Any) -> Any:
    return msgspec.msgpack.decode(zstandard.decompress(data), type=kind, dec_hook=_array)


def _plain(value: object) -> object:
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, np.ndarray) and value.dtype.kind in "biuf":
        return value.dtype.str, value.shape, value.tobytes()
    raise NotImplementedError(f"A piece cannot carry a {type(value).__name__}.")


def _array(_: type, plain: Any) -> object:
    dtype, shape, data = plain
    return np.frombuffer(data, dtype).reshape(shape).copy()
