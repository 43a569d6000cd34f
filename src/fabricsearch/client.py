"""The Python client.

campaign = Client().submit("campaign.yaml")
campaign.wait()
campaign.frame("fine").nsmallest(5, "cost")
"""

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.frame import to_frame
from fabricsearch.cli.client.remote import Client, Remote
from fabricsearch.cli.errors import ServiceError, Unreachable
from fabricsearch.cli.local.saved import Saved
from fabricsearch.decision.filters import Filters, Question

__all__ = [
    "Client",
    "Filters",
    "InputError",
    "Question",
    "Remote",
    "Saved",
    "ServiceError",
    "Unreachable",
    "to_frame",
]
