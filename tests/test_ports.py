import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy.local import free_addresses


def test_the_ports_of_a_node_that_has_not_started_are_not_chosen_again():
    (address,) = free_addresses(1, 1)
    with pytest.raises(InputError, match="not all free"):
        free_addresses(1, 1, address.port + 1)
