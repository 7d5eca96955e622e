//go:build extras

package operations

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
)

func TestWritersThatShareANameDrainPastTheHorizon(t *testing.T) {
	t.Parallel()
	const transfers = 300
	s := start(t, cluster.Options{Validators: 1})
	named := func(writer string) (payloads []string) {
		for i := range transfers {
			payloads = append(payloads, fmt.Sprintf("%s-%03d", writer, i))
		}
		return payloads
	}

	// Two outboxes take transfers while they are cut off, and a pipe opens its run.
	outboxes := map[string]outbox.Config{"ordered": {}, "unordered": {Unordered: true}}
	// They drain as they were made, since an unused folder doubts itself if another outbox has sent later transfers.
	writers := []string{"ordered", "unordered"}
	for _, writer := range writers {
		cfg := outboxes[writer]
		time.Sleep(2 * time.Millisecond) // IDs are dated to the millisecond
		cfg.Dir, cfg.Key, cfg.Cluster = s.newOutbox(), s.key, s.config()
		outboxes[writer] = cfg
		cfg.Cluster.Endpoints = []string{s.URL(0) + "/nowhere"}
		box, err := outbox.Open(cfg)
		s.must(err)
		for _, payload := range named(writer) {
			_, err := box.Put(payload, []byte(payload))
			s.must(err)
		}
		s.must(box.Close())
	}
	key := filepath.Join(t.TempDir(), "key")
	s.must(client.SaveKey(key, s.key))
	cmd := exec.CommandContext(s.context(), clustertest.Binary(t), "write", "--ordered", "--key", key, "--profile", s.ProfilePath())
	cmd.Env, cmd.Stderr = append(os.Environ(), "XDG_STATE_HOME="+t.TempDir()), t.Output()
	pipe, err := cmd.StdinPipe()
	s.must(err)
	s.must(cmd.Start())
	_, err = io.WriteString(pipe, "first\n")
	s.must(err)
	s.await(0, "the pipe's first line", func(status api.Status) bool { return status.LastPosition == 1 })

	time.Sleep(2 * time.Millisecond) // IDs are dated to the millisecond
	later := datedID(0)
	s.expectAt(2, later)
	s.weir("trim", "--through", "2", "--yes")
	s.awaitTooOld(2, later)

	_, err = io.WriteString(pipe, strings.Join(named("pipe"), "\n")+"\n")
	s.must(errors.Join(err, pipe.Close(), cmd.Wait()))
	for _, writer := range writers {
		box, err := outbox.Open(outboxes[writer])
		s.must(err)
		for _, reference := range named(writer) {
			if transfer, err := box.Wait(s.context(), reference); err != nil || transfer.State != outbox.Committed || transfer.ID.Version() != 4 {
				t.Fatalf("got %+v, %v", transfer, err)
			}
		}
		s.must(box.Close())
	}

	page, err := s.client().Read(s.context(), client.Query{From: 3, Limit: 4 * transfers})
	s.must(err)
	written := map[string][]string{}
	for _, record := range page.Records {
		writer, _, _ := strings.Cut(string(record.Payload), "-")
		written[writer] = append(written[writer], string(record.Payload))
	}
	slices.Sort(written["unordered"])
	for _, writer := range []string{"pipe", "ordered", "unordered"} {
		if !slices.Equal(written[writer], named(writer)) {
			t.Errorf("of the %s writer, the log holds %q", writer, written[writer])
		}
	}
}
