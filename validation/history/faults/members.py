"""Changes of members, by `cluster add`, `remove` and `replace`, alone and beside a fault."""

import asyncio

from validation.history.faults import links, nodes

PATIENCE_S = 90


async def change(striker, leaving=None, joining=False, address=None):
    """Repeat the command until it succeeds, and then start the new node."""
    cluster, record = striker.cluster, striker.record
    address = address or (joining and cluster.new_address())
    verb = "replace" if leaving and joining else "add" if joining else "remove"
    words = [verb, *([leaving.name] if leaving else []), *([address] if joining else [])]
    began = record.now()
    while (done := await asyncio.to_thread(cluster.operate, *words)).returncode:
        record.add(
            {"op": "refusal", "words": words, "said": done.stderr, "t0": began, "t1": record.now()}
        )
        if record.now() > began + PATIENCE_S:
            break
        if await asyncio.to_thread(cluster.trust_two_voters):
            record.add({"op": "trust", "t0": began, "t1": record.now()})
        await asyncio.sleep(1)
    line = {"op": "change", "words": words, "code": done.returncode, "said": done.stderr}
    record.add(line | {"t0": began, "t1": record.now()})
    if done.returncode:
        return
    if leaving:
        cluster.nodes.remove(leaving)
        cluster.removed.append(leaving)
    if joining:
        newest = max(int(folder.name[1:]) for folder in cluster.home.glob("n[0-9]*"))
        cluster.adopt(f"n{newest}", address).start()


async def _perhaps_beside_a_fault(striker, work):
    """Who is in the majority changes meanwhile, so no node is recorded as lonely."""
    cuts = (links.cut_node, links.cut_link, links.isolate_node, links.deafen_node)
    faults = [nodes.kill_node, nodes.pause_node, *(cuts if striker.cluster.network else ())]
    if striker.dice.random() < 0.3:
        await work
        return {}
    return await _beside(striker, work, striker.dice.choice(faults))


async def _beside(striker, work, fault):
    async def after(seconds, step):
        await asyncio.sleep(seconds)
        await step

    lead_s = striker.dice.uniform(-4, 2)
    await asyncio.gather(after(-lead_s, fault(striker)), after(lead_s, work))
    return {"beside": fault.__name__}


async def replace_node(striker):
    [node] = await striker.some(1)
    return await _perhaps_beside_a_fault(striker, change(striker, node, joining=True))


async def replace_lost_node(striker):
    """The machine is given up for lost, and comes back once it has been replaced."""
    [node] = await striker.some(1)
    await asyncio.to_thread(striker.dice.choice([node.kill, node.power_off]))
    await change(striker, node, joining=True)
    await striker.hold()
    node.start()
    return {"on": [node.name]}


async def replace_in_place(striker):
    """The machine is installed afresh, and the new node has the old one's address."""
    [node] = await striker.some(1)
    await asyncio.to_thread(node.power_off)
    await change(striker, node, joining=True, address=f"{node.host}:{node.port}")
    return {"on": [node.name]}


async def replace_beside_an_outage(striker):
    """Machines lose power, or all their processes, at some step of a replacement."""
    [node] = await striker.some(1)
    fault = striker.dice.choice([nodes.reboot_node, nodes.reboot_all, nodes.kill_all])
    return await _beside(striker, change(striker, node, joining=True), fault)


async def resize(striker):
    """From three nodes to five, or from five to three."""

    async def twice(grows):
        for _ in range(2):
            leaving = None if grows else (await striker.some(1))[0]
            await change(striker, leaving, joining=grows)

    return await _perhaps_beside_a_fault(striker, twice(len(striker.cluster.nodes) < 5))


FAULTS = (replace_node, replace_lost_node, replace_in_place, replace_beside_an_outage, resize)
