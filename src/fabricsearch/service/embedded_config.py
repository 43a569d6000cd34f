"""What the embedded server is told when it starts."""

import msgspec


class EmbeddedConfig(msgspec.Struct, frozen=True, kw_only=True):
    """The one server of a `run`."""

    store: str
    """Path of the SQLite file."""
    listener: int
    """The descriptor of an inherited socket that listens at `url`."""
    url: str
    admin_token: str
    worker_token: str
