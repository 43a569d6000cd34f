-- From the tables of 0.8.0 to those of schema.sql. No entry changes.
ALTER TABLE cluster ADD PRIMARY KEY (format);

CREATE UNIQUE INDEX newest_first ON entries (key, revision DESC);
ALTER TABLE entries REPLICA IDENTITY USING INDEX newest_first, DROP CONSTRAINT entries_pkey;

ALTER TABLE head ADD stretch bigint PRIMARY KEY DEFAULT 0, SET (vacuum_truncate = false);
ALTER TABLE head ALTER stretch DROP DEFAULT;

DROP TABLE barriers;
-- `pg_restore --clean` of an old dump leaves those of today's routines that it does not know.
DROP ROUTINE IF EXISTS this_run, enter_era, entries_in, commit_if;
