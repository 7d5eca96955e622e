-- Workers may start at the same moment.
SELECT pg_advisory_xact_lock(hashtext('settlement schema'));

CREATE TABLE IF NOT EXISTS accounts (
    name  text PRIMARY KEY,
    cents numeric NOT NULL
);

-- Weir checks who signed a transfer, and not what it says. So an account names the gateways that may debit it.
CREATE TABLE IF NOT EXISTS mandates (
    account text REFERENCES accounts,
    gateway text,
    PRIMARY KEY (account, gateway)
);

-- A shard's cursor is worthless if the gateways are ever dealt to another number of shards.
CREATE TABLE IF NOT EXISTS consumers (
    name   text PRIMARY KEY,
    shards integer NOT NULL
);

-- The epoch and the position are the cursor's.
CREATE TABLE IF NOT EXISTS shards (
    shard    integer PRIMARY KEY,
    cursor   text NOT NULL DEFAULT '',
    epoch    numeric NOT NULL DEFAULT 0,
    position bigint NOT NULL DEFAULT 0
);

-- A restore of the log can undo transfers, so each is kept with its position.
CREATE TABLE IF NOT EXISTS transfers (
    shard    integer,
    position bigint,
    gateway  text NOT NULL,
    debtor   text NOT NULL,
    creditor text NOT NULL,
    cents    bigint NOT NULL,
    outcome  text NOT NULL DEFAULT 'waiting',
    PRIMARY KEY (position, shard)
);
CREATE INDEX IF NOT EXISTS waiting_transfers ON transfers (position) WHERE outcome = 'waiting';

-- An account's funds depend on every shard. So transfers are judged in the log's order, and only as far as all
-- shards have come in one epoch. The outcomes are then the same whichever worker is ahead.
CREATE OR REPLACE FUNCTION settle_some() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    total   integer := (SELECT shards FROM consumers);
    reached bigint;
    t       transfers;
BEGIN
    PERFORM pg_advisory_xact_lock(hashtext('settling'));
    SELECT min(position) INTO reached FROM shards WHERE shard < total HAVING count(*) = total AND count(DISTINCT epoch) = 1;
    FOR t IN SELECT * FROM transfers WHERE outcome = 'waiting' AND position <= reached ORDER BY position LIMIT 1000 LOOP
        t.outcome := CASE
            WHEN NOT EXISTS (SELECT FROM mandates WHERE account = t.debtor AND gateway = t.gateway) THEN 'no mandate'
            WHEN NOT EXISTS (SELECT FROM accounts WHERE name = t.creditor) THEN 'no such creditor'
            WHEN (SELECT cents FROM accounts WHERE name = t.debtor FOR UPDATE) < t.cents THEN 'no funds'
            ELSE 'paid' END;
        IF t.outcome = 'paid' THEN
            UPDATE accounts SET cents = cents - t.cents WHERE name = t.debtor;
            UPDATE accounts SET cents = cents + t.cents WHERE name = t.creditor;
        END IF;
        UPDATE transfers SET outcome = t.outcome WHERE position = t.position AND shard = t.shard;
    END LOOP;
    RETURN FOUND;
END $$;

-- Other shards' later transfers may have spent this one's, so they are taken back too, and wait again.
CREATE OR REPLACE FUNCTION take_back(of_shard integer, kept bigint) RETURNS void LANGUAGE sql AS $$
    SELECT pg_advisory_xact_lock(hashtext('settling'));
    UPDATE accounts SET cents = cents + refund FROM (
        SELECT account, sum(change) AS refund FROM transfers, LATERAL (VALUES (debtor, cents), (creditor, -cents)) AS legs (account, change)
        WHERE position > kept AND outcome = 'paid' GROUP BY account) AS refunds
    WHERE name = account;
    UPDATE transfers SET outcome = 'waiting' WHERE position > kept AND outcome <> 'waiting';
    DELETE FROM transfers WHERE position > kept AND shard = of_shard;
$$;
