package main

import (
	"encoding/json"
	"errors"
	"io/fs"
	"math/big"
	"os"

	"github.com/weirlog/weir/api"
)

// books is the balances after exactly the records up to Position.
type books struct {
	LogID    api.LogID `json:"log_id"`
	Epoch    uint64    `json:"epoch"`
	Position uint64    `json:"position"`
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
	return b, json.Unmarshal(text, b)
}

func (b *books) apply(record api.Record) {
	b.Position = record.Position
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
