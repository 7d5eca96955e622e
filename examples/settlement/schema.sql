-- Workers may start at the same moment.
SELECT pg_advisory_xact_lock(hashtext('settlement schema'));

-- A shard's cursor is worthless if the gateways are ever dealt to another number of shards.
CREATE TABLE IF NOT EXISTS consumers (
    name   text PRIMARY KEY,
    shards integer NOT NULL
);

CREATE TABLE IF NOT EXISTS shards (
    shard  integer PRIMARY KEY,
    cursor text NOT NULL DEFAULT ''
);

-- A restore of the log can undo transfers, so each is kept with its position.
CREATE TABLE IF NOT EXISTS postings (
    shard    integer NOT NULL,
    position bigint NOT NULL,
    account  text NOT NULL,
    cents    bigint NOT NULL
);
CREATE INDEX IF NOT EXISTS postings_by_position ON postings (shard, position);

-- Each shard has its own rows, so workers never wait for each other. An account's balance is their sum.
CREATE TABLE IF NOT EXISTS balances (
    account text NOT NULL,
    shard   integer NOT NULL,
    cents   numeric NOT NULL,
    PRIMARY KEY (account, shard)
);
