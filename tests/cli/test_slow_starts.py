"""On a busy machine, the server that `run` starts is slow to check its first campaign."""

import json

from fabricsearch.cli.client.transport import Transport
from fabricsearch.cli.errors import Unreachable
from tests.cli.support import command as command
from tests.cli.support import small, write_campaign


def test_a_run_outlasts_a_submission_that_its_client_gave_up_on(command, tmp_path, monkeypatch):
    send, ids = Transport.send, []

    def late_at_first(self, request, *patience):
        answer = send(self, request, *patience)
        if (request.method, request.path) == ("POST", "/v1/campaigns"):
            ids.append(json.loads(answer)["id"])
            if len(ids) == 1:
                raise Unreachable("No server would answer.")
        return answer

    monkeypatch.setattr(Transport, "send", late_at_first)
    file = write_campaign(tmp_path / "campaign.json", small(1))
    outcome = command("run", file, "--out", tmp_path / "out", "--workers", 1)
    assert outcome.status == 0, outcome.err
    first, second = ids
    assert first == second
