"""An upgrade from an earlier release, under load: stop everything, install, and start."""

import asyncio


async def upgrade(striker):
    """Some programs are stopped cleanly and some are killed. One worker is at first forgotten."""
    cluster = striker.cluster
    forgotten, *workers = cluster.workers

    async def stop(program):
        if striker.dice.random() < 0.5:
            program.process.terminate()
            await asyncio.to_thread(program.process.wait, 60)
        await asyncio.to_thread(program.kill)
        program.release = None

    await asyncio.gather(*map(stop, cluster.nodes + workers))
    cluster.release, striker.record.is_upgraded = None, True
    started = await striker.start(cluster.nodes + workers)
    for _ in range(120):
        if refused := "install the same release" in forgotten.log.read_text():
            break
        await asyncio.sleep(0.5)
    await stop(forgotten)
    await striker.start([forgotten])
    return started | {"old_worker_refused": refused}
