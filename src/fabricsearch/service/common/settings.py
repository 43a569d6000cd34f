"""Who a server is, and what it counts."""

import secrets

from msgspec import Struct, field


class Settings(Struct, frozen=True, kw_only=True):
    """One run of one server process."""

    cluster: str
    name: str
    """The same after a restart, so that peers see at once that the earlier run is over."""
    url: str
    partitions: int
    serves_a_folder: bool = False
    """Its store is that of a `run`, whose user has no campaign to archive or delete."""
    run: str = field(default_factory=lambda: secrets.token_hex(6))

    @property
    def owner(self) -> str:
        """How assignments name this run of the server."""
        return f"{self.name}/{self.run}"


class Counters(Struct):
    """Totals since the server started, then four present values."""

    results_saved: int = 0
    results_refused: int = 0
    commits: int = 0
    commit_seconds: float = 0
    repeats: int = 0
    disagreements: int = 0
    takeovers: int = 0
    partitions_owned: int = 0
    campaigns_owned: int = 0
    workers_connected: int = 0
    stolen_share: float = 0
