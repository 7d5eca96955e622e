package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"math/big"
	"os"

	"github.com/weirlog/weir/api"
)

// books is the balances after exactly the records up to Cursor.
type books struct {
	Cursor api.Cursor `json:"cursor"`
	// Skipped counts the records that were not transfers. Weir checks who signed
	// a payload, and not what it says.
	Skipped uint64 `json:"skipped"`
	// Balances have no limit, since any fixed width would wrap at some sum.
	Balances map[string]*big.Int `json:"balances"`
}

func loadBooks(path string) (*books, error) {
	b := &books{Balances: map[string]*big.Int{}}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	} else if err != nil {
		return nil, err
	}
	// Books from before there were cursors have its parts.
	var old struct {
		Log             api.LogID `json:"log_id"`
		Epoch, Position uint64
	}
	err = errors.Join(json.Unmarshal(text, b), json.Unmarshal(text, &old))
	b.Cursor = cmp.Or(b.Cursor, api.Cursor{Log: old.Log, Epoch: old.Epoch, Position: old.Position})
	return b, err
}

func (b *books) apply(record api.Record) {
	b.Cursor = record.Cursor
	var transfer struct {
		From, To string
		Cents    int64
	}
	if json.Unmarshal(record.Payload, &transfer) != nil || transfer.From == "" || transfer.To == "" || transfer.Cents <= 0 {
		b.Skipped++
		return
	}
	b.add(transfer.From, -transfer.Cents)
	b.add(transfer.To, transfer.Cents)
}

func (b *books) add(account string, cents int64) {
	sum := big.NewInt(cents)
	if balance := b.Balances[account]; balance != nil {
		sum.Add(sum, balance)
	}
	b.Balances[account] = sum
}

// save replaces the file in one step. If a power cut undoes the rename, the
// older books are just as consistent.
func (b *books) save(path string) error {
	draft, err := os.Create(path + ".draft")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(draft).Encode(b), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
