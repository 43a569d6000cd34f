"""What a request with an idempotency key did to a campaign, so that a repeat does nothing.

A receipt is written in the commit that makes the change, and lasts as long as the campaign.
"""

from typing import NamedTuple

from msgspec import Struct

from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode
from fabricsearch.store.base import Guard, Span, Store, Transaction


class Receipt(Struct, frozen=True, omit_defaults=True):
    asked: str
    refusal: str = ""


class Once(NamedTuple):
    """A request that may arrive again. If it has no `key`, each arrival is a new one."""

    campaign: str
    team: str
    key: str | None
    asked: str
    """Tells it from any other request."""

    async def is_done(self, store: Store) -> bool:
        """Raises Conflict if it was refused, or if the key was another request's."""
        if self.key is None:
            return False
        [found] = (await store.read(Span(self._place))).spans
        for receipt in (decode(entry, Receipt) for entry in found):
            if receipt.asked != self.asked:
                raise Conflict("this Idempotency-Key was used for a different request")
            if receipt.refusal:
                raise Conflict(receipt.refusal)
        return bool(found)

    def with_receipt(self, transaction: Transaction, refusal: str = "") -> Transaction:
        """The same, but it lands only if the request is not done yet."""
        if self.key is None:
            return transaction
        guards = [*transaction.guards, Guard(self._place, None)]
        puts = [*transaction.puts, (self._place, encode(Receipt(self.asked, refusal)))]
        return Transaction(guards, puts, transaction.deletes)

    @property
    def _place(self) -> bytes:
        return layout.receipt(self.campaign, self.team, self.key or "")
