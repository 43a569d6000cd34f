"""Which releases of etcd a node will start."""

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.host.etcd_command import check_installed


@pytest.fixture
def install(tmp_path, monkeypatch):
    def write(version):
        program = tmp_path / "etcd"
        program.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        program.chmod(0o700)

    monkeypatch.setenv("PATH", str(tmp_path))
    return write


@pytest.mark.parametrize(
    ("usable", "unusable"),
    [("3.4.23", "3.4.22"), ("3.5.7", "3.5.2"), ("3.6.14", "3.7.0"), ("3.4.100", "3.3.27")],
)
def test_only_known_good_releases_are_used(install, usable, unusable):
    install(usable)
    check_installed()
    install(unusable)
    with pytest.raises(InputError, match=f"is etcd {unusable}, which nodes cannot use: install"):
        check_installed()
