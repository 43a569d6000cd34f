"""Failures that are not mistakes in the input."""


class Failure(Exception):
    """A command could not do its job, and the message says why: exit status 1."""


class Unreachable(Failure):
    """No server gave an answer in time. The last request may or may not have taken effect."""


class ServiceError(Failure):
    """The service refused, with this HTTP status."""

    def __init__(self, message: str, status: int) -> None:
        super().__init__(message)
        self.status = status

    def __reduce__(self) -> tuple[type["ServiceError"], tuple[str, int]]:
        return type(self), (str(self), self.status)
