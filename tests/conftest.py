import signal
import subprocess
import sys

# A shell's background job ignores Ctrl-C, and so would the children that some tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_configure(config):
    """Compile the kernels once, before a parallel run's processes each try to."""
    if config.getoption("numprocesses", None) and not hasattr(config, "workerinput"):
        warm_up = "from fabricsearch.service.pool.engine import prove; prove()"
        subprocess.run([sys.executable, "-c", warm_up], check=True)
