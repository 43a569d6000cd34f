"""The options that decide which wiring is recommended."""

from collections.abc import Callable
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


MaxCost = Annotated[float | None, _bound("cost more")]
MaxOrder = Annotated[float | None, _bound("have a larger order, whatever their running costs")]
MaxStepTime = Annotated[float | None, _bound("take more seconds a step", _small_amount)]
MinResilience = Annotated[float | None, _bound("are less resilient", _small_amount)]
MaxWatts = Annotated[float | None, _bound("draw more")]
GpuPrice = Annotated[
    float | None,
    typer.Option(help="In place of the campaign's cluster.gpu_price.", parser=_price, metavar="N"),
]
