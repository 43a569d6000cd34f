"""The harness's false clocks change the date, and nothing else."""

import subprocess
import sys
import time

import pytest

from faults.machines import FAKETIME, Node

MONTH_S = 30 * 86400
SLEEPER = """
import time
began = time.monotonic()
time.sleep(0.1)
print(time.monotonic() - began, time.time())
"""


@pytest.mark.skipif(not FAKETIME, reason="needs libfaketime")
def test_a_process_on_a_false_clock_can_sleep(tmp_path):
    node = Node("host", [], tmp_path / "n1", tmp_path / "log", own_disk=False, crowd=None)
    node.fake_clock()
    node.set_clock(MONTH_S)
    began = time.time()
    printed = subprocess.check_output([sys.executable, "-c", SLEEPER], env=node.environment)
    slept_s, date = map(float, printed.split())
    assert slept_s >= 0.1
    assert date >= began + MONTH_S
