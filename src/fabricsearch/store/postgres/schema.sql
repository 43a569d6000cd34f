CREATE SCHEMA fabricsearch;
SET LOCAL search_path = fabricsearch;

CREATE TABLE cluster (format integer NOT NULL, settings text NOT NULL);

CREATE TABLE entries (key bytea PRIMARY KEY, revision bigint NOT NULL, value bytea NOT NULL)
    WITH (autovacuum_vacuum_scale_factor = 0.01, toast.autovacuum_vacuum_scale_factor = 0.01);
ALTER TABLE entries ALTER value SET STORAGE EXTERNAL;  -- Values are compressed already.

-- The lock on its one row orders all commits.
CREATE TABLE head (revision bigint NOT NULL, used_bytes bigint NOT NULL);
INSERT INTO head VALUES (1, 0);

-- An era is the time for which one run of one primary has had these tables. A failover or a
-- restore begins another, so a server can tell whether all that it has seen is still there.
CREATE TABLE eras (
    number integer PRIMARY KEY,
    name uuid NOT NULL DEFAULT gen_random_uuid(),
    run text NOT NULL,
    began_after bigint NOT NULL
);

CREATE TABLE barriers (slot integer PRIMARY KEY);

CREATE FUNCTION this_run() RETURNS text LANGUAGE sql AS $$
    SELECT extract(epoch FROM pg_postmaster_start_time()) || '/'
        || pg_relation_filenode('fabricsearch.entries')
$$;

CREATE FUNCTION enter_era() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    latest bigint;
BEGIN
    SET LOCAL synchronous_commit = off;
    SELECT revision INTO latest FROM head FOR UPDATE;
    IF (SELECT run FROM eras ORDER BY number DESC LIMIT 1) IS DISTINCT FROM this_run() THEN
        INSERT INTO eras (number, run, began_after)
            SELECT coalesce(max(number), 0) + 1, this_run(), latest FROM eras;
    END IF;
END $$;

-- It waits for no disk, so the head is locked only briefly. A barrier follows before any answer.
CREATE FUNCTION commit_if(
    guard_starts bytea[], guard_ends bytea[], guard_values bytea[],
    delete_starts bytea[], delete_ends bytea[], put_keys bytea[], put_values bytea[],
    OUT holds boolean, OUT latest bigint
) LANGUAGE plpgsql AS $$
DECLARE
    freed_bytes bigint;
    deleted bigint;
BEGIN
    SET LOCAL synchronous_commit = off;
    SELECT revision INTO latest FROM head FOR UPDATE;
    holds := NOT EXISTS (
        SELECT FROM unnest(guard_starts, guard_ends, guard_values) AS guard(start, stop, expected)
        WHERE expected IS DISTINCT FROM
            (SELECT value FROM entries WHERE key >= start AND key < stop ORDER BY key LIMIT 1)
    );
    IF NOT holds THEN
        RETURN;
    END IF;
    WITH gone AS (
        DELETE FROM entries USING (
            SELECT * FROM unnest(delete_starts, delete_ends)
            UNION ALL SELECT put, put || '\x00'::bytea FROM unnest(put_keys) AS put
        ) AS span(start, stop)
        WHERE key >= start AND key < stop
        RETURNING octet_length(key) + octet_length(value) AS size_bytes
    ) SELECT count(*), coalesce(sum(size_bytes), 0) INTO deleted, freed_bytes FROM gone;
    IF deleted + cardinality(put_keys) > 0 THEN
        latest := latest + 1;
        WITH added AS (
            INSERT INTO entries SELECT key, latest, value
                FROM unnest(put_keys, put_values) AS put(key, value)
            RETURNING octet_length(key) + octet_length(value) AS size_bytes
        ) UPDATE head SET revision = latest,
            used_bytes = used_bytes - freed_bytes + (SELECT coalesce(sum(size_bytes), 0) FROM added);
    END IF;
END $$;
