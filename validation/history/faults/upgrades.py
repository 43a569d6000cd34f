"""An upgrade from an earlier release: one node at a time, and then the workers."""


def outdated(cluster):
    return [program for program in cluster.nodes + cluster.workers if program.release]


async def upgrade(striker):
    """Restart the next node as this release, and after the last one all the workers."""
    cluster, names = striker.cluster, []
    while programs := outdated(cluster):
        programs[0].release = None
        if programs[0].running:
            await striker.restart(programs[0])
        names.append(programs[0].name)
        if any(node.release for node in cluster.nodes):
            break
    return {"on": names}
