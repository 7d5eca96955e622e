-- The bank's own transactions insert a reference and a payload. The relay fills in the verdict.
CREATE TABLE IF NOT EXISTS payments (
    reference text PRIMARY KEY,
    -- The deadline counts from here. A plain now() has microseconds, which the outbox refuses.
    created   timestamptz NOT NULL DEFAULT date_trunc('milliseconds', clock_timestamp()),
    payload   bytea NOT NULL,
    -- 'committed' is the yes, and 'expired' and 'cancelled' are certain noes. Any other needs a person.
    verdict   text,
    position  bigint,
    epoch     bigint
);
CREATE INDEX IF NOT EXISTS undecided_payments ON payments (created) WHERE verdict IS NULL;
