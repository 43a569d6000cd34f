-- When the primary started, which files hold the entries, and the timeline in eight hex digits.
CREATE FUNCTION this_run() RETURNS text LANGUAGE sql AS $$
    SELECT extract(epoch FROM pg_postmaster_start_time()) || '/'
        || pg_relation_filenode('fabricsearch.entries') || '/'
        || left(pg_walfile_name(pg_current_wal_lsn()), 8)
$$;

-- Commits may have been lost before a new era. So the revision jumps to the microseconds since
-- 2020, as in store/jumps.py, and is never used again. Workers then take the new era's routes.
CREATE FUNCTION enter_era() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    latest bigint;
    locked tid;
    clock bigint := extract(epoch FROM clock_timestamp() - '2020-01-01 UTC') * 1000000;
BEGIN
    SELECT revision, ctid INTO latest, locked FROM head ORDER BY stretch DESC LIMIT 1 FOR UPDATE;
    IF (SELECT run FROM eras ORDER BY number DESC LIMIT 1) IS DISTINCT FROM this_run() THEN
        INSERT INTO eras (number, run, began_after)
            SELECT coalesce(max(number), 0) + 1, this_run(), latest FROM eras;
        latest := greatest(latest, clock);
        UPDATE head SET revision = latest, stretch = latest / 256 WHERE ctid = locked;
    END IF;
END $$;

-- In the order of their keys. Each step goes straight to the next key's newest row.
CREATE FUNCTION entries_in(start bytea, stop bytea)
RETURNS TABLE (key bytea, value bytea, revision bigint, place tid) LANGUAGE sql STABLE AS $$
    WITH RECURSIVE walk AS (
        (
            SELECT key, value, revision, ctid AS place FROM entries
            WHERE key >= start AND key < stop ORDER BY key, revision DESC LIMIT 1
        )
        UNION ALL SELECT next.* FROM walk, LATERAL (
            SELECT key, value, revision, ctid FROM entries
            WHERE key > walk.key AND key < stop ORDER BY key, revision DESC LIMIT 1
        ) AS next
    ) SELECT * FROM walk
$$;

-- It waits for no disk, so the head is locked only briefly. A barrier follows before any answer.
-- It commits by itself, since PostgreSQL would hold the lock until the caller's next message.
CREATE PROCEDURE commit_if(
    guard_starts bytea[], guard_ends bytea[], guard_values bytea[],
    delete_starts bytea[], delete_ends bytea[], put_keys bytea[], put_values bytea[],
    OUT holds boolean, OUT latest bigint
) LANGUAGE plpgsql AS $$
DECLARE
    locked tid;
    freed_bytes bigint;
    deleted bigint;
BEGIN
    SET LOCAL synchronous_commit = off;
    SELECT revision, ctid INTO latest, locked FROM head ORDER BY stretch DESC LIMIT 1 FOR UPDATE;
    holds := NOT EXISTS (
        SELECT FROM unnest(guard_starts, guard_ends, guard_values) AS guard(start, stop, expected)
        WHERE expected IS DISTINCT FROM (SELECT value FROM entries_in(start, stop) LIMIT 1)
    );
    IF holds THEN
        WITH gone AS (
            DELETE FROM entries WHERE ctid = ANY (ARRAY(
                SELECT place FROM (
                    SELECT * FROM unnest(delete_starts, delete_ends)
                    UNION ALL SELECT put, put || '\x00'::bytea FROM unnest(put_keys) AS put
                ) AS span(start, stop), entries_in(start, stop)
            )) RETURNING octet_length(key) + octet_length(value) AS size_bytes
        ) SELECT count(*), coalesce(sum(size_bytes), 0) INTO deleted, freed_bytes FROM gone;
    END IF;
    IF holds AND deleted + cardinality(put_keys) > 0 THEN
        latest := latest + 1;
        WITH added AS (
            INSERT INTO entries SELECT key, latest, value
                FROM unnest(put_keys, put_values) AS put(key, value)
            RETURNING octet_length(key) + octet_length(value) AS size_bytes
        ) UPDATE head SET revision = latest, stretch = latest / 256,
            used_bytes = used_bytes - freed_bytes + (SELECT coalesce(sum(size_bytes), 0) FROM added)
        WHERE ctid = locked;
    END IF;
    COMMIT;
END $$;
