"""The options that decide which wiring is recommended."""

import inspect
from collections.abc import Callable
from functools import update_wrapper
from typing import Annotated, Any

import typer

from fabricsearch.campaign.errors import InputError


def _amount(text: str, small: bool = False) -> float:
    from fabricsearch.decision.filters import figure

    try:
        return figure(text, small)
    except InputError as error:
        raise typer.BadParameter(str(error)) from None


def _price(text: str) -> float:
    from fabricsearch.decision.filters import price

    try:
        return price(text)
    except InputError as error:
        raise typer.BadParameter(str(error)) from None


def _small_amount(text: str) -> float:
    return _amount(text, small=True)


def _bound(meaning: str, parser: Callable[[str], float] = _amount) -> Any:
    return typer.Option(help=f"Leave out wirings that {meaning}.", parser=parser, metavar="N")


_GPU_PRICE = typer.Option(
    help="In place of the campaign's cluster.gpu_price.", parser=_price, metavar="N"
)
_FILTERS = {
    "max_cost": _bound("cost more"),
    "max_order": _bound("have a larger order, whatever their running costs"),
    "max_step_time": _bound("take more seconds a step", _small_amount),
    "min_resilience": _bound("are less resilient", _small_amount),
    "max_watts": _bound("draw more"),
}


def asking(command: Callable[..., None]) -> Callable[..., None]:
    """Give a command the options that make its keyword `question`, or only its `filters`."""
    own = inspect.signature(command).parameters
    name = "question" if "question" in own else "filters"
    options = _FILTERS | ({"gpu_price": _GPU_PRICE} if name == "question" else {})
    added = [
        own[name].replace(name=option, default=None, annotation=Annotated[float | None, info])
        for option, info in options.items()
    ]
    parameters = [new for old in own.values() for new in (added if old.name == name else [old])]

    def with_options(*arguments: Any, **given: Any) -> None:
        from fabricsearch.decision.filters import Filters, Question

        bounds = {option: given.pop(option, None) for option in _FILTERS}
        bounds["max_step_time_s"] = bounds.pop("max_step_time")
        question = Question(given.pop("gpu_price", None), Filters(**bounds))
        command(*arguments, **given, **{name: question if name == "question" else question.filters})

    update_wrapper(with_options, command).__dict__.pop("__wrapped__")
    with_options.__dict__["__signature__"] = inspect.Signature(parameters)
    with_options.__annotations__ = {each.name: each.annotation for each in parameters}
    return with_options
