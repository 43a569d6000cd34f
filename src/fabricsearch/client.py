"""The Python client.

campaign = Client().submit("campaign.yaml")
campaign.wait()
campaign.frame("fine").nsmallest(5, "cost")
"""

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client import Client, Remote
from fabricsearch.cli.errors import ServiceError, Unreachable
from fabricsearch.cli.frame import to_frame
from fabricsearch.cli.saved import Saved

__all__ = ["Client", "InputError", "Remote", "Saved", "ServiceError", "Unreachable", "to_frame"]
