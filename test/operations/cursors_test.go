//go:build extras

package operations

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/operator/cli"
)

// stored is a reader's cursor, and the IDs that it had read by then.
type stored struct {
	cursor api.Cursor
	read   []api.ID
}

// readEach returns what a reader would have stored after each record of the log.
func (s *site) readEach(c *client.Client) (all []stored) {
	s.t.Helper()
	page, err := c.Read(s.context(), client.Query{})
	s.must(err)
	var read []api.ID
	for _, r := range page.Records {
		read = append(read, r.ID)
		all = append(all, stored{r.Cursor, read})
	}
	return all
}

// checkResumes gives a cursor to a read and to a tail. The log must hold a record that no reader has read.
func (s *site) checkResumes(c *client.Client, reader stored, log []api.ID) (wentOn bool) {
	s.t.Helper()
	query := client.Query{Cursor: reader.cursor}
	judge := func(page api.Page, err error) bool {
		lost, failed := errors.AsType[*client.EpochError](err)
		if failed && !slices.Equal(reader.read[:lost.Resume.Position], log[:lost.Resume.Position]) {
			s.t.Fatalf("%v is sent back only to %v", reader.cursor, lost.Resume)
		} else if failed {
			return false
		}
		if s.must(err); len(page.Records) == 0 || !slices.Equal(append(slices.Clone(reader.read), page.Records[0].ID), log[:len(reader.read)+1]) {
			s.t.Fatalf("%v went on in another history, with %+v", reader.cursor, page)
		}
		return true
	}
	wentOn = judge(c.Read(s.context(), query))
	for page, err := range c.Follow(s.context(), query) {
		if judge(page, err) != wentOn {
			s.t.Fatalf("a read and a tail differ on %v", reader.cursor)
		}
		break
	}
	return wentOn
}

func TestInATreeOfRestoresEveryCursorContinuesItsOwnHistoryOrFails(t *testing.T) {
	t.Parallel()
	s, random := start(t, cluster.Options{Validators: 1, GRPC: true}), rand.New(rand.NewPCG(1, 0))
	overGRPC := s.config()
	transports, err := grpctransport.DialPlain(s.GRPCAddrs(), s.Token())
	s.must(err)
	overGRPC.Transports = transports
	clients := []*client.Client{s.client(), s.connect(overGRPC)} // which all readers share
	write := func() { s.must(s.gateway(s.key).Write(s.context(), s.newEntries(1+random.IntN(4))...)) }

	var backups []string
	var readers []stored
	outcomes := map[bool]int{}
	for range 8 {
		write()
		now := s.readEach(clients[0])
		log := now[len(now)-1].read
		for i, reader := range readers {
			wentOn := s.checkResumes(clients[i%2], reader, log)
			if outcomes[wentOn]++; i%10 > 0 {
				continue
			}
			if output, code := s.run("read", "--cursor", reader.cursor.String()); wentOn && code != 0 || !wentOn && code != cli.ExitRecovered {
				t.Fatalf("weir read exited with %d: %s", code, output)
			}
		}
		backups = append(backups, filepath.Join(t.TempDir(), "backup"))
		s.backUp(backups[len(backups)-1])
		write()
		readers = append(readers, s.readEach(clients[random.IntN(2)])...)
		s.restore(s.copyOf(backups[random.IntN(len(backups))]), s.ledger)
	}
	if t.Log(outcomes); outcomes[true] == 0 || outcomes[false] == 0 {
		t.Fatal("the tree is too tame")
	}
}

func TestAfterARestoreWhatNamesNoEpochMeansTheFirst(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	kept := s.last()
	s.backUp(dir)
	s.write(batchWrites)
	lost := s.at(kept + 1)
	held, err := json.Marshal(s.key.Sign(s.LogID(), client.NewID(), []byte("held by a proxy")))
	s.must(err)
	s.restore(dir, s.through(kept))
	epoch := s.status(0).Epoch

	for _, c := range []struct {
		target string
		body   []byte
		want   api.Reason
	}{
		{api.PathWrite, held, api.WrongEpoch},
		{api.PathWrite, held, api.WrongEpoch}, // on a connection that the rounds now serve
		{api.PathRecords, nil, ""},
		{fmt.Sprint(api.PathRecords, "?epoch=1&from=", kept+1), nil, ""},
		{fmt.Sprint(api.PathRecords, "?from=", kept+1), nil, api.Malformed},
		{fmt.Sprint(api.PathRecords, "?from=", kept+2), nil, api.WrongEpoch},
		{fmt.Sprint(api.PathTail, "?from=", kept+2), nil, api.WrongEpoch},
		{fmt.Sprint(api.PathRecords, "?min_position=", kept+1), nil, api.WrongEpoch},
		{fmt.Sprint(api.PathLookup, "?gateway=shop&id=", lost.ID, "&min_position=", kept+1), nil, api.WrongEpoch},
		{fmt.Sprint(api.PathLookup, "?gateway=shop&id=", lost.ID), nil, api.NotFound},
		{fmt.Sprint(api.PathRecords, "?epoch=", epoch, "&from=", kept+2), nil, ""},
		{api.PathRecords + "?cursor=", nil, api.Malformed},
		{fmt.Sprint(api.PathWrite, "?epoch=", epoch), held, ""},
	} {
		method := http.MethodGet
		if c.body != nil {
			method = http.MethodPost
		}
		request, err := http.NewRequestWithContext(s.context(), method, s.URL(0)+c.target, bytes.NewReader(c.body))
		s.must(err)
		request.Header.Set("Authorization", "Bearer "+s.Token())
		answer, err := http.DefaultClient.Do(request)
		s.must(err)
		var got api.Result
		if s.must(errors.Join(json.NewDecoder(answer.Body).Decode(&got), answer.Body.Close())); got.Reason != c.want || got.Duplicate {
			t.Errorf("%s gave %s, %+v; want %q", c.target, answer.Status, got, c.want)
		}
	}
}

// restartAndVouch starts a sole voter that cannot prove its disk.
func (s *site) restartAndVouch() {
	s.t.Helper()
	s.must(s.Restart(0))
	s.await(0, "its start", func(status api.Status) bool { return status.Phase == api.PhaseUnproved })
	s.weir("vouch", "--config", s.ConfigPath(0), "--yes")
}

func TestAReaderAndABackupGoOnThroughAnEpochThatKeptAll(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.write(batchWrites)
	before := s.readEach(s.client())
	s.fails("read", "--backup", dir, "--cursor", before[len(before)-1].cursor.String())
	s.must(s.Reboot(0))
	snapshot, err := s.CopyDisk(0)
	s.must(err)
	s.restartAndVouch()
	s.awaitVoters(0)
	s.write(batchWrites)
	after := s.readEach(s.client())
	reader, later := before[len(before)-1], after[len(after)-1]
	if later.cursor.Epoch == reader.cursor.Epoch || !s.checkResumes(s.client(), reader, later.read) {
		t.Fatalf("%v did not go on into another epoch, to %v", reader.cursor, later.cursor)
	}
	if result := s.backUp(dir); result.Last != s.last() || !result.Relied {
		t.Fatalf("the backup gave %+v", result)
	}
	s.weir("verify", dir)

	// The snapshot begins a sibling of that epoch, which neither may follow.
	s.must(s.Kill(0))
	s.must(s.RestoreDisk(snapshot, false))
	s.weir("vouch", "--config", s.ConfigPath(0), "--yes") // for the move
	s.ledger = s.through(reader.cursor.Position)
	s.restartAndVouch()
	s.awaitVoters(0)
	s.write(2 * batchWrites)
	again := s.readEach(s.client())
	if s.checkResumes(s.client(), later, again[len(again)-1].read) {
		t.Fatal("a cursor of the lost epoch went on")
	}
	s.refused("another log or epoch", "backup", dir)
}

func TestAWriterFollowsRestoresOfTheLastRelease(t *testing.T) {
	t.Parallel()
	s, dir, all := startSmallOld(t), filepath.Join(t.TempDir(), "backup"), upTo(3)
	s.write(batchWrites)
	s.oldDoes("backup", dir)
	c, entry := s.client(), s.newEntries(1)[0]
	g, err := c.Gateway(s.key)
	s.must(err)
	s.must(g.Write(s.context(), entry))
	for _, want := range []uint64{s.last(), 0} {
		s.must(s.Wipe(all...))
		if restore := []string{"restore", dir, "--config", s.ConfigPath(0)}; want > 0 {
			s.oldDoes(s.KeepingRights(restore...)...)
		} else { // This does not descend from the first, and only this release's program dates an epoch.
			s.install(clustertest.Binary(t)) // the last release cannot open such a log
			s.weir(restore...)
		}
		s.must(s.Restart(all...))
		s.awaitVoters(all...)
		_, lookup := g.Lookup(s.context(), entry.ID)
		moved, ok := errors.AsType[*client.EpochError](g.Write(s.context(), entry))
		if !ok || !errors.As(lookup, new(*client.EpochError)) {
			t.Fatalf("after a restore, a write gave %+v and a lookup %v", entry.Result, lookup)
		}
		kept, err := c.KeptThrough(s.context(), moved.Known)
		c.AcceptEpoch(moved.Now)
		if s.must(errors.Join(err, g.Write(s.context(), entry))); kept != want || entry.Result.Duplicate || entry.Epoch != s.status(0).Epoch {
			t.Fatalf("it kept %d, want %d, and the write gave %+v in epoch %d", kept, want, entry.Result, entry.Epoch)
		}
	}

	s.must(s.Stop(s.context(), all...))
	s.must(s.Restart(all...))
	s.awaitVoters(all...)
	bare := client.Query{From: entry.Result.Position + 1}
	if _, err := s.client(0).Read(s.context(), bare); !errors.As(err, new(*client.EpochError)) {
		t.Fatalf("a position with no epoch gave %v", err)
	}
}
