"""Be a container's first process, which signals do not end and which inherits every orphan."""

import os
import signal

_PASSED_ON = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT}
_FROM_THE_TERMINAL = 0x80
"""SI_KERNEL. A terminal signals the whole process group, so the child has it already."""


def become_init() -> None:
    """Returns only in a child. This process passes signals on, reaps, and exits as that does."""
    awaited = {*_PASSED_ON, signal.SIGCHLD}
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
    if not (child := os.fork()):
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        return
    while True:
        received = signal.sigwaitinfo(awaited)
        if received.si_signo in _PASSED_ON and received.si_code != _FROM_THE_TERMINAL:
            os.kill(child, received.si_signo)
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == child:
                status = os.waitstatus_to_exitcode(ended[1])
                os._exit(128 - status if status < 0 else status)
