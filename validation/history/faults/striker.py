"""What all faults share: choosing victims, and killing or pausing them for a while."""

import asyncio
import random
import signal


class Striker:
    def __init__(self, cluster, record, seed):
        self.cluster, self.record, self.dice = cluster, record, random.Random(seed)
        self.turn = asyncio.Lock()
        """Faults may overlap, but none starts a program while another works on its disk."""

    async def hold(self):
        await asyncio.sleep(self.dice.choice([0.5, 1.5, 3, 6, 9, 12]))

    async def some(self, count=None):
        """A minority, or `count` nodes. Half the time it includes etcd's leader."""
        nodes = self.dice.sample(self.cluster.nodes, len(self.cluster.nodes))
        if self.dice.random() < 0.5 and (leader := await asyncio.to_thread(self.cluster.leader)):
            nodes.sort(key=lambda node: node is not leader)
        return nodes[: count or (len(nodes) - 1) // 2]

    async def majority(self):
        return await self.some(len(self.cluster.nodes) // 2 + 1)

    async def down(self, programs, reboot=False, meanwhile=None):
        """Kill programs, do `meanwhile` to the first, and start them again."""
        programs = list(programs)
        await self.kill(programs, reboot, meanwhile)
        await self.hold()
        return await self.start(programs)

    async def kill(self, programs, reboot=False, meanwhile=None):
        async with self.turn:
            for program in programs:
                program.signal(signal.SIGKILL)
            for program in programs:
                await asyncio.to_thread(program.power_off if reboot else program.kill)
            if meanwhile:
                await asyncio.to_thread(meanwhile, programs[0])

    async def start(self, programs):
        async with self.turn:
            for program in programs:
                program.start()
        return {"on": [program.name for program in programs]}

    async def restart(self, program):
        """As `systemctl restart` does."""
        program.process.terminate()
        await asyncio.to_thread(program.process.wait, 60)
        program.start()
        return {"on": [program.name]}

    async def freeze(self, programs):
        for program in programs:
            program.signal(signal.SIGSTOP)
        await self.hold()
        for program in programs:
            program.signal(signal.SIGCONT)
        return {"on": [program.name for program in programs]}
