"""Why a design cannot be scored."""

from fabricsearch.campaign.errors import InputError


class Unbuildable(InputError):
    """The design breaks a limit, or the catalogue cannot build it. `limit` names which."""

    def __init__(self, limit: str, problem: str) -> None:
        super().__init__(problem)
        self.limit = limit
