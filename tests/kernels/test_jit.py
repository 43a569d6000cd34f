"""Kernels are compiled once a machine, and never used after their source changes."""

import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

from fabricsearch.kernels import jit, targets

CALLEE = """
from fabricsearch.kernels.jit import kernel
@kernel
def callee():
    return {answer}
"""
CALLER = """
from fabricsearch.kernels.callee import callee
from fabricsearch.kernels.jit import kernel
@kernel
def caller():
    return callee()
"""
RUN = "from fabricsearch.kernels.caller import caller as c; print(c(), len(c.stats.cache_hits))"
READ_ONLY = """
import os, sys
def refuse(event, arguments):
    is_in_cache = event == "open" and os.environ["FABRICSEARCH_CACHE"] in str(arguments[0])
    if is_in_cache and arguments[2] & (os.O_WRONLY | os.O_RDWR):
        raise PermissionError
sys.addaudithook(refuse)
"""
READER = """
from fabricsearch.kernels.jit import kernel
@kernel
def left(pair):
    return pair.left
"""
PAIR = "from collections import namedtuple; Pair = namedtuple('Pair', {fields!r})"
READ = """
from fabricsearch.kernels.{module} import Pair
from fabricsearch.kernels.reader import left
print(left(Pair(left=1, right=2)), len(left.stats.cache_hits))
"""


def answer_and_cache_hits(site, script, **modules):
    package = site / "fabricsearch/kernels"
    package.mkdir(parents=True)
    (package.parent / "__init__.py").touch()
    shutil.copy(Path(jit.__file__), package)
    shutil.copy(Path(targets.__file__), package)
    for name, source in modules.items():
        (package / f"{name}.py").write_text(source)
    cache = site.parent / "cache"
    environment = os.environ | {"PYTHONPATH": str(site), "FABRICSEARCH_CACHE": str(cache)}
    command = [sys.executable, "-c", script]
    return subprocess.check_output(command, env=environment, text=True).split()


def test_installs_share_kernels_unless_a_callee_differs(tmp_path):
    for site, answer, hits in [("first", "7", "0"), ("second", "7", "1"), ("changed", "8", "0")]:
        modules = {"callee": CALLEE.format(answer=answer), "caller": CALLER}
        assert answer_and_cache_hits(tmp_path / site, RUN, **modules) == [answer, hits]


def test_a_release_may_change_or_move_a_type_that_a_kernel_does_not_import(tmp_path):
    for site, module, fields, hits in [
        ("first", "pairs", "left right", "0"),
        ("second", "pairs", "left right", "1"),
        ("reordered", "pairs", "right left", "0"),
        ("moved", "couples", "left right", "0"),
    ]:
        modules = {"reader": READER, module: PAIR.format(fields=fields)}
        script = READ.format(module=module)
        assert answer_and_cache_hits(tmp_path / site, script, **modules) == ["1", hits]


def test_a_cached_file_that_is_damaged_in_any_way_is_compiled_again(tmp_path):
    chance, sites = random.Random(1), (tmp_path / f"site{number}" for number in range(99))
    script = RUN.replace("caller", "callee")

    def run():
        return answer_and_cache_hits(next(sites), script, callee=CALLEE.format(answer=7))

    def flipped(data):
        at = chance.randrange(len(data))
        return data[:at] + bytes([data[at] ^ 1 << chance.randrange(8)]) + data[at + 1 :]

    run()
    for pattern in ("*.nbc", "*.nbi"):
        for damage in (flipped, lambda data: b"", lambda data: data[: len(data) // 2]):
            [path] = (tmp_path / "cache").rglob(pattern)
            path.write_bytes(damage(path.read_bytes()))
            assert run() == ["7", "0"]
    assert run() == ["7", "1"]


def test_an_import_within_a_function_counts_too(tmp_path):
    """A loop reaches the module that compiles it only so."""
    caller = CALLER + "def later():\n    from fabricsearch.kernels.late import number\n"
    modules = {"callee": CALLEE.format(answer=1), "caller": caller}
    runs = [
        answer_and_cache_hits(tmp_path / f"site{run}", RUN, **modules, late=f"number = {number}")
        for run, number in enumerate((1, 1, 2))
    ]
    assert runs == [["1", "0"], ["1", "1"], ["1", "0"]]


def test_a_cache_that_cannot_be_written_is_read_though_other_folders_can_be(tmp_path):
    modules = {"callee": CALLEE.format(answer=7), "caller": CALLER}
    assert answer_and_cache_hits(tmp_path / "image", RUN, **modules) == ["7", "0"]
    assert answer_and_cache_hits(tmp_path / "site", READ_ONLY + RUN, **modules) == ["7", "1"]
