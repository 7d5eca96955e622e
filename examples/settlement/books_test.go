package main

import (
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestBalancesDoNotWrap(t *testing.T) {
	path := filepath.Join(t.TempDir(), "books.json")
	for _, want := range []string{"9223372036854775807", "18446744073709551614"} {
		books, err := loadBooks(path)
		if err != nil {
			t.Fatal(err)
		}
		books.apply(api.Record{Payload: []byte(`{"from": "ann", "to": "shop", "cents": 9223372036854775807}`)})
		if books.Balances["shop"].String() != want || books.Balances["ann"].String() != "-"+want {
			t.Fatalf("the balances are %v, want %s each way", books.Balances, want)
		}
		if err := books.save(path); err != nil {
			t.Fatal(err)
		}
	}
}
