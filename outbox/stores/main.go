// Command stores gives the outbox's load to three embedded stores, to choose one.
//
//	CGO_ENABLED=0 go run . pebble|bbolt|sqlite DIR SECONDS
//
// Each synced transaction takes 128 transfers. Each looks up a random reference,
// and stores it with a rising ID and a payload of 250 random bytes.
package main

import (
	"crypto/rand"
	"database/sql"
	"encoding/binary"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"go.etcd.io/bbolt"
	_ "modernc.org/sqlite"
)

type transfer struct{ reference, id, payload []byte }

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func openPebble(dir string) func([]transfer) {
	o := &pebble.Options{CacheSize: 48 << 20, MemTableSize: 8 << 20}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db := must(pebble.Open(dir, o))
	return func(group []transfer) {
		b := db.NewIndexedBatch()
		for _, t := range group {
			key := append([]byte("r"), t.reference...)
			if _, _, err := b.Get(key); err != pebble.ErrNotFound {
				panic(err)
			}
			check(b.Set(key, t.id, nil))
			check(b.Set(append([]byte("p"), t.id...), t.payload, nil))
		}
		check(b.Commit(pebble.Sync))
		check(b.Close())
	}
}

func openBolt(dir string) func([]transfer) {
	db := must(bbolt.Open(dir+"/db", 0o600, &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType}))
	return func(group []transfer) {
		check(db.Update(func(tx *bbolt.Tx) error {
			references, payloads := must(tx.CreateBucketIfNotExists([]byte("r"))), must(tx.CreateBucketIfNotExists([]byte("p")))
			payloads.FillPercent = 1
			for _, t := range group {
				if references.Get(t.reference) == nil {
					check(references.Put(t.reference, t.id))
					check(payloads.Put(t.id, t.payload))
				}
			}
			return nil
		}))
	}
}

func openSQLite(dir string) func([]transfer) {
	db := must(sql.Open("sqlite", dir+"/db?_pragma=journal_mode(wal)&_pragma=synchronous(full)&_pragma=cache_size(-49152)"))
	db.SetMaxOpenConns(1)
	must(db.Exec("create table t (n integer primary key, reference blob unique, id blob, payload blob)"))
	insert := must(db.Prepare("insert or ignore into t (reference, id, payload) values (?, ?, ?)"))
	return func(group []transfer) {
		tx := must(db.Begin())
		statement := tx.Stmt(insert)
		for _, t := range group {
			must(statement.Exec(t.reference, t.id, t.payload))
		}
		check(tx.Commit())
	}
}

func own(file, field string) int {
	return must(strconv.Atoi(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/" + file)))[1])))
}

func main() {
	name, dir, seconds := os.Args[1], os.Args[2], must(strconv.Atoi(os.Args[3]))
	check(os.MkdirAll(dir, 0o700))
	defer os.RemoveAll(dir)
	add := map[string]func(string) func([]transfer){"pebble": openPebble, "bbolt": openBolt, "sqlite": openSQLite}[name](dir)
	n := 0
	for start := time.Now(); time.Since(start) < time.Duration(seconds)*time.Second; {
		group := make([]transfer, 128)
		for i := range group {
			n++
			group[i] = transfer{[]byte(rand.Text()), binary.BigEndian.AppendUint64(make([]byte, 8), uint64(n)), make([]byte, 250)}
			rand.Read(group[i].payload)
		}
		add(group)
	}
	fmt.Printf("%s: %d transfers, %d a second, %d bytes written for each, peak memory %d MiB\n",
		name, n, n/seconds, own("io", "wchar")/n, own("status", "VmHWM")>>10)
}
