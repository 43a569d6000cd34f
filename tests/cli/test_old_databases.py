"""PostgreSQL databases that earlier releases wrote are upgraded, and open whole."""

import contextlib
import gzip
import json
import shutil

import pytest

from fabricsearch.client import Client
from tests.cli.test_database import Programs, new_addresses
from tests.fixtures.database import DATABASES, as_admin
from tests.fixtures.make import contents
from tests.fixtures.test_stored_data import without_new_fields
from tests.store.postgres_cluster import PostgresCluster
from tests.waiting import until


@pytest.fixture
def database():
    with contextlib.closing(PostgresCluster(standbys=1)) as cluster:
        yield cluster


def schema_of(database):
    as_admin(database, "pg_dump", "--schema-only", "--file", file := database.folder / "schema")
    return [line for line in file.read_text().splitlines() if not line.startswith("\\")]


@pytest.mark.parametrize("release", sorted(path.name for path in DATABASES.iterdir()))
def test_a_database_is_upgraded_once_its_servers_have_gone(command, database, tmp_path, release):
    def back_up():
        return command("cluster", "backup", "--store", database.url, "--out", file).status

    def rows(query):
        return database.sql(query, database="fabric")

    database.create_schema()
    todays = schema_of(database)
    rows("DROP SCHEMA fabricsearch CASCADE")
    as_admin(database, "pg_restore", shutil.copy(DATABASES / release / "dump", database.folder))
    rows("CREATE PUBLICATION everything FOR ALL TABLES")
    file = shutil.copy(DATABASES / release / "backup.zip", tmp_path)
    expected = json.loads(gzip.decompress((DATABASES / release / "read.json.gz").read_bytes()))

    assert back_up() == 0
    [aside] = tmp_path.glob("backup.format*.zip")
    assert aside.read_bytes() == (DATABASES / release / "backup.zip").read_bytes()

    addresses = new_addresses(2)
    with contextlib.closing(Programs(log := tmp_path / "log")) as programs:
        with database.connect(database="fabric") as old_server:
            old_server.execute("SET application_name = 'fabricsearch 0123456789ab commits 0'")
            for address in addresses:
                programs.start("server", "--store", database.url, "--address", address)
            until(lambda: old_server.execute("SELECT") and "0.8.0 still run" in log.read_text())
            assert rows("SELECT format FROM fabricsearch.cluster") == [(1,)]
        for address in addresses:
            with Client([f"http://{address}"], expected["token"], patience_s=120) as client:
                found = contents(client)
            assert without_new_fields(found, expected["contents"]) == expected["contents"]
    rows("DROP PUBLICATION everything")
    assert schema_of(database) == todays
    assert back_up() == 0


def test_a_dump_of_0_8_0_that_is_restored_over_today_s_tables_is_upgraded(database, tmp_path):
    database.create_schema()
    todays, release = schema_of(database), DATABASES / "0.8.0"
    with pytest.raises(AssertionError, match="errors ignored on restore"):
        as_admin(database, "pg_restore", "--clean", shutil.copy(release / "dump", database.folder))
    expected = json.loads(gzip.decompress((release / "read.json.gz").read_bytes()))
    [address] = new_addresses(1)
    with contextlib.closing(Programs(tmp_path / "log")) as programs:
        programs.start("server", "--store", database.url, "--address", address)
        with Client([f"http://{address}"], expected["token"], patience_s=120) as client:
            found = contents(client)
    assert without_new_fields(found, expected["contents"]) == expected["contents"]
    assert schema_of(database) == todays
