"""Where a database is, and what it must promise. No message here holds its password."""

import os
import re
from itertools import cycle
from typing import Literal, NamedTuple

import psycopg
from psycopg.conninfo import conninfo_to_dict

from fabricsearch.campaign.errors import InputError

Storage = Literal["standby", "replicated", "one-copy"]
"""What keeps a commit: a synchronous standby, storage that is replicated, or nothing more."""

_SCHEMES = "postgresql://", "postgres://"
_STATED_COUNT = re.compile(r"\s*(?:ANY|FIRST)?\s*(\d+)\s*\(", re.IGNORECASE)
_BLIND = (
    "the role cannot see what the standbys have flushed. As an administrator, run:"
    " GRANT pg_read_all_stats TO <that role>"
)


class Database(NamedTuple):
    """Any of its hosts may be the primary."""

    hosts: list[dict[str, str]]
    """libpq's parameters for each."""
    storage: Storage = "standby"

    @classmethod
    def at(cls, url: str, storage: Storage = "standby") -> "Database":
        """libpq's own errors would repeat the URL."""
        try:
            given = conninfo_to_dict(url) if url.startswith(_SCHEMES) else None
        except (psycopg.Error, UnicodeError):
            given = None
        if given is None or "@" in str(given.get("host")) or "@" in str(given.get("dbname")):
            raise InputError(
                "--store is not a URL like postgresql://USER@HOST:5432,HOST:5432/DATABASE. In a"
                " password, write such characters as @, / and % as %40, %2F and %25."
            )
        shared = {name: str(value) for name, value in given.items()}
        shared["target_session_attrs"] = "any"  # Standbys are asked too.
        hosts = shared.get("host", os.environ.get("PGHOST", "")).split(",")
        ports = shared.get("port", os.environ.get("PGPORT", "")).split(",")
        if not all(port.isdecimal() for port in filter(None, ports)):
            raise InputError("--store has a port that is not a number.")
        places = zip(hosts, cycle(ports))
        return cls([shared | {"host": host, "port": port} for host, port in places], storage)

    def __repr__(self) -> str:
        return ",".join(map(name_of, self.hosts))

    def weakness(self, standby_names: str, fsync: str, sees_standbys: bool) -> str | None:
        """Why a primary with these settings could lose what it has confirmed, if it could."""
        if fsync != "on":
            return "it runs with fsync off, so it could lose saved results. Set fsync = on"
        if self.storage != "standby":
            return None
        if not standby_names:
            return (
                "it has no synchronous standby, so it could lose saved results. If it is the"
                " primary, name its standbys in synchronous_standby_names"
            )
        return None if sees_standbys else _BLIND

    def standbys_needed(self, standby_names: str) -> int:
        """How many must have flushed a commit."""
        if self.storage != "standby":
            return 0
        return int(stated[1]) if (stated := _STATED_COUNT.match(standby_names)) else 1


def name_of(host: dict[str, str]) -> str:
    return f"{host['host'] or 'localhost'}:{host['port'] or 5432}"
