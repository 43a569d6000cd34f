"""A port is free while its node is stopped or starting, so another test's cluster could take it."""

import socket
from collections import deque

from fabricsearch.service.node.deploy import local

_KEPT = 200
"""More than any one test uses."""
_claims = deque()
_is_free = local._is_free


def claim_chosen_ports():
    """From now on, no two processes that have called this choose the same port."""
    local._is_free = lambda port: _is_free(port) and _claim(port)


def _claim(port):
    """Hold the UDP port of that number, which the kernel frees when this process ends."""
    claim = socket.socket(type=socket.SOCK_DGRAM)
    try:
        claim.bind(("127.0.0.1", port))
    except OSError:
        claim.close()
        return False
    _claims.append(claim)
    if len(_claims) > _KEPT:
        _claims.popleft().close()
    return True
