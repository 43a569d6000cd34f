"""The server that `run` starts may open as many files as the hard limit allows."""

import resource

import psutil
import pytest

from fabricsearch.cli.errors import Failure
from tests.cli.support import service_in


def test_the_server_of_a_run_raises_its_soft_limit_on_open_files(tmp_path):
    before = _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most - 1, most))
    try:
        with service_in(tmp_path, workers=0) as service:
            [server] = service._children.values()
            allowed, _ = psutil.Process(server.pid).rlimit(resource.RLIMIT_NOFILE)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, before)
    assert allowed == most


def test_a_hard_limit_that_is_too_low_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (24, 24))
    with pytest.raises(Failure, match="open files is 24"), service_in(tmp_path, workers=0):
        pass
