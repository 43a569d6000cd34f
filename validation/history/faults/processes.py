"""Faults of single processes, and of workers."""

import contextlib
import signal

import psutil


async def _strike(striker, processes, pause=False):
    def send(number):
        for process in processes:
            with contextlib.suppress(psutil.Error):
                process.send_signal(number)

    send(signal.SIGSTOP if pause else signal.SIGKILL)
    if pause:
        await striker.hold()
        send(signal.SIGCONT)
    return {"processes": len(processes)}


def _pick(striker, kind, count=1):
    found = [process for node in striker.cluster.nodes for process in getattr(node, kind)()]
    return striker.dice.sample(found, min(len(found), count))


def _worker(striker):
    return striker.dice.choice(striker.cluster.workers)


async def kill_server(striker):
    return await _strike(striker, _pick(striker, "servers"))


async def pause_server(striker):
    return await _strike(striker, _pick(striker, "servers"), pause=True)


async def kill_breeders(striker):
    return await _strike(striker, _pick(striker, "breeders", 3))


async def pause_breeders(striker):
    return await _strike(striker, _pick(striker, "breeders", 3), pause=True)


async def kill_etcd(striker):
    return await _strike(striker, _pick(striker, "etcd"))


async def pause_etcd(striker):
    return await _strike(striker, _pick(striker, "etcd"), pause=True)


async def kill_evaluator(striker):
    return await _strike(striker, _worker(striker).forks("pool.engine")[:1])


def _copies(striker):
    found = [each for worker in striker.cluster.workers for each in worker.forks("breeder.copy")]
    return striker.dice.sample(found, min(len(found), striker.dice.choice([1, 1, 16])))


async def kill_copies(striker):
    return await _strike(striker, _copies(striker))


async def pause_copies(striker):
    return await _strike(striker, _copies(striker), pause=True)


async def kill_worker(striker):
    return await striker.down([_worker(striker)])


async def stop_worker(striker):
    return await striker.restart(_worker(striker))


async def pause_worker(striker):
    return await striker.freeze([_worker(striker)])


async def kill_any_child(striker):
    """The templates that fork breeders and evaluators are among them."""
    children = striker.dice.choice(striker.cluster.nodes + striker.cluster.workers).children()
    return await _strike(striker, striker.dice.sample(children, min(1, len(children))))


async def pause_supervisor(striker):
    """Its etcd and its servers run on."""
    program, processes = striker.dice.choice(striker.cluster.nodes), []
    with contextlib.suppress(psutil.Error, AttributeError):
        processes.append(psutil.Process(program.process.pid))
    return await _strike(striker, processes, pause=True)


OF_SERVERS = (
    kill_server,
    pause_server,
    kill_breeders,
    pause_breeders,
    kill_etcd,
    pause_etcd,
    kill_any_child,
    pause_supervisor,
)
OF_COPIES = (kill_copies, pause_copies)
OF_WORKERS = (kill_worker, stop_worker, pause_worker, kill_evaluator)
