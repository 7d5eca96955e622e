package main

import (
	"context"
	_ "embed"
	"encoding/json"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

//go:embed schema.sql
var schema string

const insertTransfers = `INSERT INTO transfers SELECT $1::integer, * FROM unnest($2::bigint[], $3::text[], $4::text[], $5::text[], $6::bigint[])`

// books is one shard's part of the database.
type books struct {
	db    *pgxpool.Pool
	shard uint32
	// stored is the cursor that this worker last read or wrote.
	stored string
	// shards is how many the books were begun with, or zero until that has been read.
	shards uint32
}

func (b *books) cursor(ctx context.Context) (api.Cursor, error) {
	_, err := b.db.Exec(ctx, `INSERT INTO shards VALUES ($1) ON CONFLICT DO NOTHING`, b.shard)
	if err == nil {
		err = b.db.QueryRow(ctx, `SELECT cursor FROM shards WHERE shard = $1`, b.shard).Scan(&b.stored)
	}
	if err == nil {
		err = b.settle(ctx) // the last worker may have died before it did
	}
	if err != nil {
		return api.Cursor{}, err
	}
	return api.ParseCursor(b.stored)
}

func (b *books) apply(ctx context.Context, lease api.Lease, page api.Page) error {
	if err := b.checkShards(ctx, lease); err != nil {
		return err
	}
	var (
		positions                    []uint64
		gateways, debtors, creditors []string
		cents                        []int64
	)
	for _, record := range page.Records {
		var transfer struct {
			From, To string
			Cents    int64
		}
		// A payload may hold anything, and a void has none.
		if json.Unmarshal(record.Payload, &transfer) == nil && api.ValidName(transfer.From) && api.ValidName(transfer.To) && transfer.Cents > 0 {
			positions, gateways = append(positions, record.Position), append(gateways, record.Gateway)
			debtors, creditors, cents = append(debtors, transfer.From), append(creditors, transfer.To), append(cents, transfer.Cents)
		}
	}
	return b.moveTo(ctx, page.Cursor, insertTransfers, b.shard, positions, gateways, debtors, creditors, cents)
}

func (b *books) checkShards(ctx context.Context, lease api.Lease) (err error) {
	if b.shards == 0 {
		err = b.db.QueryRow(ctx, `INSERT INTO consumers VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET name = $1 RETURNING shards`,
			lease.Consumer, lease.Shards).Scan(&b.shards)
	}
	if err == nil && b.shards != lease.Shards {
		return api.Errorf(api.Rejected, "these books were begun with %d shards, and the consumer now has %d", b.shards, lease.Shards)
	}
	return err
}

func (b *books) undo(ctx context.Context, kept api.Cursor) error {
	return b.moveTo(ctx, kept, `SELECT take_back($1, $2)`, b.shard, kept.Position)
}

// moveTo changes the cursor and the transfers together, unless another worker has moved the cursor.
func (b *books) moveTo(ctx context.Context, cursor api.Cursor, change string, arguments ...any) error {
	err := pgx.BeginFunc(ctx, b.db, func(tx pgx.Tx) error {
		moved, err := tx.Exec(ctx, `UPDATE shards SET cursor = $3, epoch = $4, position = $5 WHERE shard = $1 AND cursor = $2`,
			b.shard, b.stored, cursor.String(), cursor.Epoch, cursor.Position)
		if err != nil {
			return err
		} else if moved.RowsAffected() == 0 {
			return client.ErrFenced
		}
		_, err = tx.Exec(ctx, change, arguments...)
		return err
	})
	if err != nil {
		return err
	}
	b.stored = cursor.String()
	return b.settle(ctx)
}

// settle comes after a commit, so the last of several workers sees how far all have come.
func (b *books) settle(ctx context.Context) (err error) {
	for more := true; more && err == nil; {
		err = b.db.QueryRow(ctx, `SELECT settle_some()`).Scan(&more)
	}
	return err
}
