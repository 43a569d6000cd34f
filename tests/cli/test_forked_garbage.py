"""A fork leaves its parent's garbage alone."""

import subprocess
import sys

PROGRAM = """
import asyncio, gc, os
os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
import grpc
from fabricsearch.service.system.lifetime import map_in_parallel

async def leave_a_channel():
    cycle = [grpc.aio.insecure_channel("unix:never-called")]
    await cycle[0].close()
    cycle.append(cycle)

def collect(_):
    gc.collect()
    return "answered"

gc.disable()
asyncio.run(leave_a_channel())
print(*map_in_parallel(1, collect, [0]))
"""


def test_a_fork_answers_though_its_parent_has_yet_to_free_a_channel():
    """Freeing the last one waits for gRPC's thread, which a fork does not have."""
    outcome = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True)
    assert outcome.stdout == "answered\n", outcome.stderr
