//go:build extras

package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/outbox"
)

func TestWritersThatShareANameDrainBehindATrim(t *testing.T) {
	t.Parallel()
	const transfers = 300
	s := start(t, cluster.Options{Validators: 1})
	named := func(writer string) (payloads []string) {
		for i := range transfers {
			payloads = append(payloads, fmt.Sprintf("%s-%03d", writer, i))
		}
		return payloads
	}

	// Two outboxes take transfers while they are cut off.
	outboxes := map[string]outbox.Config{"ordered": {}, "unordered": {Unordered: true}}
	writers := []string{"ordered", "unordered"}
	for _, writer := range writers {
		cfg := outboxes[writer]
		cfg.Dir, cfg.Key, cfg.Cluster = s.newOutbox(), s.key, s.config()
		outboxes[writer] = cfg
		cfg.Cluster.Endpoints = []string{s.URL(0) + "/nowhere"}
		box, err := outbox.Open(cfg)
		s.must(err)
		for _, payload := range named(writer) {
			_, err := box.Put(transferNamed(payload), []byte(payload))
			s.must(err)
		}
		s.must(box.Close())
	}

	time.Sleep(2 * time.Millisecond) // IDs are dated to the millisecond
	later := datedID(0)
	s.expectAt(1, later)
	s.weir("trim", "--through", "1", "--yes")
	s.await(0, "the trim", func(status api.Status) bool { return status.FirstPosition == 2 })

	for _, writer := range writers {
		box, err := outbox.Open(outboxes[writer])
		s.must(err)
		for _, reference := range named(writer) {
			if transfer, err := box.Wait(s.context(), transferNamed(reference)); err != nil || transfer.State != outbox.Committed {
				t.Fatalf("got %+v, %v", transfer, err)
			}
		}
		s.must(box.Close())
	}

	page, err := s.client().Read(s.context(), client.Query{From: 2, Limit: 4 * transfers})
	s.must(err)
	written := map[string][]string{}
	for _, record := range page.Records {
		writer, _, _ := strings.Cut(string(record.Payload), "-")
		written[writer] = append(written[writer], string(record.Payload))
	}
	slices.Sort(written["unordered"])
	for _, writer := range writers {
		if !slices.Equal(written[writer], named(writer)) {
			t.Errorf("of the %s writer, the log holds %q", writer, written[writer])
		}
	}
}
