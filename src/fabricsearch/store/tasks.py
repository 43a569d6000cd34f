"""Calls that run beside their caller, who may turn out not to want their answers or errors."""

import asyncio
from collections.abc import Collection, Coroutine
from typing import Any, TypeVar

Value = TypeVar("Value")


def begin(call: Coroutine[Any, Any, Value]) -> asyncio.Task[Value]:
    """Its error is raised only if it is awaited."""
    task = asyncio.create_task(call)
    task.add_done_callback(_ignore)
    return task


def drop(tasks: Collection[asyncio.Task[Any]]) -> None:
    """Cancel them, and ignore their errors."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(_ignore)


def _ignore(ended: asyncio.Task[Any]) -> None:
    if not ended.cancelled():
        ended.exception()
