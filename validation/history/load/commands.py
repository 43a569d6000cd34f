"""A user of the commands, which fail over and resume by themselves."""

import asyncio
import json
import os
import subprocess

from validation.history.record import STAGES
from validation.history.rig.programs import command_of


async def use_commands(clients):
    while not clients.stopping:
        await asyncio.sleep(clients.dice.uniform(1, 3))
        if clients.campaigns:
            c = clients.dice.choice(clients.campaigns[-8:])
            await clients.dice.choice([_results, _front, audit])(clients, c)


async def _run(clients, c, *words):
    """The start of its line in the record, and its output."""
    urls = clients.dice.sample(clients.cluster.urls, len(clients.cluster.urls))
    own = {"FABRICSEARCH_SERVERS": ",".join(urls), "FABRICSEARCH_TOKEN": clients.tokens[c.team]}
    began = clients.record.now()
    done = await asyncio.to_thread(
        subprocess.run,
        [*command_of(clients.cluster.release), *words, c.id],
        capture_output=True,
        text=True,
        env=os.environ | clients.cluster.client_environment() | own,
    )
    line = {"server": "", "team": c.team, "campaign": c.id, "t0": began, "t1": clients.record.now()}
    said = done.stderr + (done.stdout if words[0] == "audit" else "")
    clients.record.add(
        line | {"op": "command", "words": words, "code": done.returncode, "said": said}
    )
    return line | {"status": 200, "whole": True, "coding": "identity", "coded": None}, done


async def _results(clients, c):
    line, done = await _run(clients, c, "results", "--stage=all")
    if not done.returncode:
        got = [clients.record.number(json.loads(row)) for row in done.stdout.splitlines()]
        clients.record.add(line | {"op": "stream", "after": 0, "stage": None, "got": got})


async def _front(clients, c):
    stage = clients.dice.choice(STAGES)
    line, done = await _run(clients, c, "front", "--json", f"--stage={stage}")
    if not done.returncode:
        got = json.loads(done.stdout)
        got["members"] = list(map(clients.record.number, got["members"]))
        clients.record.add(line | {"op": "front", "stage": stage, "got": got})


async def audit(clients, c):
    _, done = await _run(clients, c, "audit")
    return done
