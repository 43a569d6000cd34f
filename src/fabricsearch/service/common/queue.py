"""The campaigns that wait because every server breeds as many as it may."""


class BreederQueue:
    """The campaigns that wait for a breeder, as this server last saw them."""

    def __init__(self) -> None:
        self.teams: dict[str, str] = {}
        """Of each waiting campaign, the oldest first."""
        self.to_archive: set[str] = set()
        """Those that have ended, and whose repacking a user of this server is waiting for."""
        self.to_announce: set[str] = set()
        """The same, since its last heartbeat."""
        self.awaited: set[str] = set()
        """The same, by all servers' heartbeats."""

    def take_those_to_archive(self) -> set[str]:
        """They pass the queue, as repacking needs no breeder process."""
        wanted, self.to_archive = self.to_archive, set()
        return wanted & self.teams.keys()

    def problem(self, campaign: str) -> str | None:
        """Why the campaign has no breeder, if it is waiting for one. It names no other team's."""
        if campaign not in self.teams:
            return None
        ours = [name for name, team in self.teams.items() if team == self.teams[campaign]]
        return (
            "waiting for a running campaign to end, as the servers search as many as they can:"
            f" it is number {ours.index(campaign) + 1} of your team's {len(ours)} that wait"
        )
