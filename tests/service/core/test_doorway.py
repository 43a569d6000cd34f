"""A crowd of callers gets in a few at a time, and no work is done for those that have left."""

import asyncio
import contextlib
import socket

from fabricsearch.service.node.deploy import layout
from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.system.doorway import CALLERS_A_TURN, MOST_HANDSHAKES, doorway
from tests.waiting import eventually


def queued(stack, listener, count):
    address = listener.getsockname()
    return [stack.enter_context(socket.create_connection(address)) for _ in range(count)]


async def test_all_get_in_but_only_a_few_in_each_turn_of_the_loop():
    listener, admitted = socket.create_server(("127.0.0.1", 0), backlog=200), []

    class Caller(asyncio.Protocol):
        def connection_made(self, transport):
            admitted.append(transport.get_extra_info("peername"))
            transport.close()

    with contextlib.ExitStack() as stack:
        callers = queued(stack, listener, 100)
        async with doorway(listener, Caller, None):
            while (before := len(admitted)) < len(callers):
                await asyncio.sleep(0)
                assert len(admitted) - before <= CALLERS_A_TURN
        assert sorted(admitted) == sorted(each.getsockname() for each in callers)
    assert listener.fileno() == -1


async def test_no_handshake_is_begun_for_a_caller_that_has_given_up(tmp_path):
    layout.create(tmp_path / "cluster", [Address("127.0.0.1", 7400)], layout.Settings(tls=True))
    tls = ClusterPlan.load(tmp_path / "cluster").tls_files(tmp_path / "cluster/n1")
    listener, begun = socket.create_server(("127.0.0.1", 0), backlog=200), []
    with contextlib.ExitStack() as stack:
        for caller in queued(stack, listener, 100):
            caller.shutdown(socket.SHUT_WR)
            await eventually(lambda caller=caller: _has_been_heard(caller))
        async with doorway(listener, lambda: begun.append(1) or _Greeter(), tls.server_context()):
            address = listener.getsockname()
            reader, writer = await asyncio.open_connection(*address, ssl=tls.client_context())
            assert await reader.read() == b"hello"
            writer.close()
    assert len(begun) == 1


async def test_handshakes_under_way_are_few_and_the_stalled_give_way(tmp_path):
    layout.create(tmp_path / "cluster", [Address("127.0.0.1", 7400)], layout.Settings(tls=True))
    tls = ClusterPlan.load(tmp_path / "cluster").tls_files(tmp_path / "cluster/n1")
    listener, under_way = socket.create_server(("127.0.0.1", 0), backlog=999), []
    others = len(asyncio.all_tasks())

    def greeter():
        under_way.append(len(asyncio.all_tasks()) - others)
        return _Greeter()

    with contextlib.ExitStack() as stack:
        for caller in queued(stack, listener, MOST_HANDSHAKES + 30):
            caller.sendall(b"\x16")
        queued(stack, listener, 10)
        async with doorway(listener, greeter, tls.server_context()):
            await eventually(lambda: len(under_way) == MOST_HANDSHAKES + 30)
            address = listener.getsockname()
            reader, writer = await asyncio.open_connection(*address, ssl=tls.client_context())
            assert await reader.read() == b"hello"
            writer.close()
    assert max(under_way) < MOST_HANDSHAKES + 10
    assert len(under_way) == MOST_HANDSHAKES + 31


def _has_been_heard(caller):
    fin_wait_2 = 5
    return caller.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == fin_wait_2


class _Greeter(asyncio.Protocol):
    def connection_made(self, transport):
        transport.write(b"hello")
        transport.close()
