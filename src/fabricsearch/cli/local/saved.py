"""A run's folder or an archive, as commands and the Python client open it."""

import os

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.files import REWRITING, Files
from fabricsearch.cli.client.source import OWN_QUESTION, Asked, Tell
from fabricsearch.cli.client.uploads import future_file
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.file_names import STATUS
from fabricsearch.decision.filters import Question
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.decision.records import Standing, Status
from fabricsearch.simulate.result import Result


class Saved(Files):
    """The folder that `run` wrote, or the file that `archive` wrote.

    A folder's store lets it settle a question, and finish writing files that were interrupted.
    """

    def settle(self, question: Question = OWN_QUESTION, tell: Tell = lambda _: None) -> Standing:
        """A run's folder is scored on this machine's cores, and its files are written again."""
        if (standing := self.standing(question)).settled:
            return standing
        from fabricsearch.cli.local.run import settle_in

        tell(standing)
        try:
            return settle_in(self._path, question, tell)
        except (InputError, Failure, OSError) as refusal:
            return replace(standing, problem=str(refusal))
        finally:
            self._status, self._has_given_records = None, False

    def _try_futures(self, asked: Asked) -> WhatIf:
        """They are searched on this machine's cores, and kept in the folder's store."""
        from fabricsearch.cli.local.run import what_if_in

        for file in asked.files:  # A mistake is refused before anything is started.
            future_file(file, self.input, is_checked=True)
        try:
            return what_if_in(self._path, asked)
        finally:
            self._status, self._has_given_records = None, False

    def save_order(self, key: str) -> Result | None:
        """A run's folder is given the order, if it has its store and can be written."""
        from fabricsearch.cli.local.run import order_in

        try:
            return order_in(self._path, key)
        except (InputError, Failure, OSError):
            return None
        finally:
            self._status, self._has_given_records = None, False

    def _lasting_status(self) -> bytes:
        """Wait for whoever adds later results to the files, and take over if that was ended."""
        while self._decode(STATUS, data := self._read(STATUS), Status).message == REWRITING:
            from fabricsearch.cli.local.run import finish_rewriting

            if not (self._has_store() and os.access(self._path, os.W_OK)):
                break
            finish_rewriting(self._path)
        return data
