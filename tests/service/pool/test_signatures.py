"""The list of kernels' argument types."""

import importlib
import json
import pkgutil
import subprocess
import sys
from functools import partial
from typing import NamedTuple

import numba
import numpy as np
import pytest
from numba.extending import is_jitted

from fabricsearch.service.pool.kernels import with_kernels
from fabricsearch.service.pool.signatures import LIST, from_json, to_json
from fabricsearch.simulate import screen
from fabricsearch.simulate.fine.replay.events import _CLOCK


class Pair(NamedTuple):
    one: object
    other: object


READ_ONLY = np.frombuffer(b"\0" * 8, np.uint64)


@pytest.mark.parametrize(
    "value",
    [
        (1, 2.5, True, None, np.int32(1)),
        (1, 2),
        np.zeros((2, 3), np.float32).T,
        np.zeros(4, np.bool_)[::2],
        Pair(READ_ONLY, Pair(1, 2)),
        np.zeros(1, _CLOCK),
    ],
)
def test_a_type_survives_the_round_trip(value):
    kind = numba.typeof(value)
    assert from_json(json.loads(json.dumps(to_json(kind)))) == kind


def test_work_begins_again_only_if_a_kernel_had_to_be_compiled(tmp_path, monkeypatch):
    stale = tmp_path / "signatures.jsonl"
    stale.write_text('["fabricsearch.simulate.gone:kernel", ["int64"]]\n')
    monkeypatch.setattr("fabricsearch.service.pool.kernels.LIST", stale)
    double, notes = numba.njit(lambda x: 2 * x), []
    for _ in range(2):
        assert with_kernels(lambda: double(21), "fine", notes.append) == 42
    assert notes == ["Compiling the kernels, once on this machine."]


@pytest.mark.parametrize(
    ("cores", "stage", "ahead"),
    [(1, "fine", set()), (2, "screen", {False}), (2, "fine", {False, True})],
)
def test_only_what_the_stage_needs_is_compiled_ahead_and_only_on_spare_cores(
    monkeypatch, cores, stage, ahead
):
    lines = []
    monkeypatch.setattr("fabricsearch.service.pool.kernels.usable_cores", lambda: cores)
    monkeypatch.setattr("fabricsearch.service.pool.kernels._compile", lines.extend)
    assert with_kernels(partial(numba.njit(lambda x: 2 * x), 21), stage) == 42
    assert {".fine." in json.loads(line)[0] for line in lines} == ahead


def test_every_kernel_of_the_screen_is_listed():
    """Or each evaluator would stop to compile it. If this fails, see `call_every_kernel`."""
    listed = {json.loads(line)[0] for line in LIST.read_text().splitlines()}
    modules = [each.name for each in pkgutil.walk_packages(screen.__path__, f"{screen.__name__}.")]
    kernels = {
        f"{module}:{name}"
        for module in modules
        for name, value in vars(importlib.import_module(module)).items()
        if is_jitted(value) and value.__module__ == module
        if not value.targetoptions.get("no_cpython_wrapper")
    }
    assert kernels and not kernels - listed


def test_every_signature_is_current():
    """A stale one is compiled alone, after all the others. If this fails, write the list again."""
    script = "from fabricsearch.service.pool.signatures import *; print(current_list(), end='')"
    current = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert set(current.splitlines()) == set(LIST.read_text().splitlines())
