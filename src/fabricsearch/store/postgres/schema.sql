-- Each table has a replica identity, without which it could not be changed once it is published.
CREATE SCHEMA fabricsearch;

CREATE TABLE cluster (format integer PRIMARY KEY, settings text NOT NULL);

-- A long snapshot, such as a dump's, keeps every old row of `entries` and `head`. Their indexes
-- follow the revision, so that a search begins at the newest row and passes over the others.
CREATE TABLE entries (key bytea NOT NULL, revision bigint NOT NULL, value bytea NOT NULL)
    WITH (autovacuum_vacuum_scale_factor = 0.01, toast.autovacuum_vacuum_scale_factor = 0.01);
ALTER TABLE entries ALTER value SET STORAGE EXTERNAL;  -- Values are compressed already.
CREATE UNIQUE INDEX newest_first ON entries (key, revision DESC);
ALTER TABLE entries REPLICA IDENTITY USING INDEX newest_first;

-- The lock on its one row orders all commits. Its key is a 256th of the revision, so that it is
-- nearly always updated in place. A deletion then needs no room, and works on a full disk.
CREATE TABLE head (revision bigint NOT NULL, used_bytes bigint NOT NULL, stretch bigint PRIMARY KEY)
    WITH (vacuum_truncate = false);

-- An era is the time for which one run of one primary has had these tables. A failover or a
-- restore begins another, so a server can tell whether all that it has seen is still there.
CREATE TABLE eras (
    number integer PRIMARY KEY,
    name uuid NOT NULL DEFAULT gen_random_uuid(),
    run text NOT NULL,
    began_after bigint NOT NULL
);
