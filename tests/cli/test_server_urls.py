"""A server's URL is checked before any request is sent."""

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.transport import Transport


@pytest.mark.parametrize("host", ["xn--a.example", "xn--", "a..example", "a" * 64])
def test_a_name_that_cannot_be_looked_up_is_refused(host):
    with pytest.raises(InputError, match="is not a server's URL"):
        Transport([f"http://{host}:7400"], "token", None, 1)


@pytest.mark.parametrize("host", ["my_host", "a.example.", "straße.example", "[0::1]", "127.1"])
def test_an_unusual_host_is_taken(host):
    Transport([f"http://{host}:7400"], "token", None, 1)
