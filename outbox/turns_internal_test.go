package outbox

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func TestAPassThatHasYieldedTakesNothingLater(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	noLog, key := httptest.NewServer(http.NotFoundHandler()), client.GenerateKey()
	defer noLog.Close()
	key.Gateway = "shop"
	o, err := Open(Config{
		Dir: t.TempDir(), Init: true, Key: key, Log: slog.New(slog.DiscardHandler),
		Cluster: client.Config{LogID: api.LogID{1}, Endpoints: []string{noLog.URL}},
	})
	check(err)
	defer o.Close()
	p, taken := &pass{sender: o.sender}, new(batch)
	for i, change := range []func(*tx){(*tx).awaitTurns, func(t *tx) { t.Yielding = rowKey{} }} {
		_, err := o.Put(Name{Reference: []string{"first", "second"}[i], Created: time.Now().Truncate(time.Millisecond)}, []byte("pay"))
		check(err)
		check(o.store.do(change))
		if check(p.take(t.Context(), taken.through, taken)); len(taken.takenRows) > 0 {
			t.Error("the second transfer would be sent before the first")
		}
	}
}
