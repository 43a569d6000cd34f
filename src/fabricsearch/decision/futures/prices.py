"""The question's GPU price holds in every future whose file states none."""

from fabricsearch.campaign.document import Document
from fabricsearch.campaign.model import Campaign


def at_its_own_price(future: Campaign, data: bytes, source: str) -> Campaign:
    """Take from the future in that file any GPU price that it has only from today's campaign."""
    values = Document.parse(data, source).values
    cluster = values.get("cluster") if isinstance(values, dict) else None
    if isinstance(cluster, dict) and cluster.get("gpu_price") is not None:
        return future
    return future.with_derived(cluster=future.cluster.with_derived(gpu_price=None))
