"""What the operator has put in the cluster's folder outlasts a change of the nodes."""

import subprocess

import pytest
from msgspec.structs import replace

from fabricsearch.service.node.deploy import layout
from fabricsearch.service.node.host.bundle import WorkerBundle
from fabricsearch.service.node.policy.address import Address


@pytest.fixture
def plan(tmp_path):
    return layout.create(tmp_path, [Address.parse("a.example")], layout.Settings(servers=1))


def given_after_adding(folder, plan):
    layout.update(folder, *layout.with_node(plan, Address.parse("b.example")))
    script = '. ./client.env; echo "$FABRICSEARCH_SERVERS" "$FABRICSEARCH_TOKEN"'
    shown = subprocess.run(["sh", "-c", script], cwd=folder, capture_output=True, check=True)
    servers, admin_token = shown.stdout.decode().split()
    workers = WorkerBundle.load(folder / layout.WORKER_FOLDER)
    assert servers == ",".join(workers.servers) == "https://a.example:7400,https://b.example:7400"
    return admin_token, workers.token


def test_tokens_that_took_the_place_of_the_first_ones_stay(tmp_path, plan):
    variables, workers = tmp_path / layout.CLIENT_FILE, tmp_path / layout.WORKER_FOLDER
    variables.write_text(variables.read_text().replace(plan.admin_token, "fs_admin").rstrip())
    replace(WorkerBundle.load(workers), token="fs_worker").save(workers)
    assert given_after_adding(tmp_path, plan) == ("fs_admin", "fs_worker")


def test_lost_files_are_written_again_with_the_first_tokens(tmp_path, plan):
    (tmp_path / layout.CLIENT_FILE).unlink()
    (tmp_path / layout.WORKER_FOLDER / WorkerBundle.FILE).unlink()
    assert given_after_adding(tmp_path, plan) == (plan.admin_token, plan.worker_token)
