"""Faults of one node's disk. Each waits until the last is mended, as the promises ask."""

import asyncio
import re
import shutil
import signal

BATCH_KEY = rb"d/[0-9a-f]{12}/b/[0-9a-f]{2}/[0-9a-f]{8}"


def flip_bits(dice, node):
    """Change one bit in each of 20 stored batches of results. Returns how many it found."""
    with node.store_file.open("r+b") as file:
        data = file.read()
        values = [found.end() for found in re.finditer(BATCH_KEY, data)]
        for start in dice.sample(values, min(20, len(values))):
            file.seek(place := start + dice.randrange(30, 120))
            file.write(bytes([data[place] ^ 1 << dice.randrange(8)]))
    return min(20, len(values))


async def empty_disk(striker):
    return await striker.down(await striker.some(1), True, lambda node: shutil.rmtree(node.data))


async def old_disk(striker):
    [node], copy = await striker.some(1), striker.cluster.folder / "old-disk"

    def roll_back(node):
        shutil.rmtree(node.data)
        copy.rename(node.data)

    async with striker.turn:
        node.signal(signal.SIGSTOP)
        shutil.copytree(node.data, copy, ignore=shutil.ignore_patterns("ballast", "*.tmp"))
        node.signal(signal.SIGCONT)
    await asyncio.sleep(striker.dice.uniform(3, 8))
    return await striker.down([node], striker.dice.random() < 0.5, roll_back)


async def damaged_disk(striker):
    """A reboot, after which the store's file has changed bits, is cut short or is gone."""

    def damage(node):
        how = striker.dice.choice(["flip", "flip", "cut", "delete"])
        if not node.store_file.exists():  # It was fetching.
            return
        if how == "flip":
            flip_bits(striker.dice, node)
        elif how == "cut":
            node.store_file.write_bytes(node.store_file.read_bytes()[:65536])
        else:
            node.store_file.unlink()

    return await striker.down(await striker.some(1), True, damage)


async def rot_batches(striker):
    """Bits change while the node runs. From here on, errors that name the damage are allowed."""
    [node] = await striker.some(1)
    flip_bits(striker.dice, node)
    await striker.hold()
    return {"on": [node.name]}


FAULTS = (empty_disk, old_disk, damaged_disk)
