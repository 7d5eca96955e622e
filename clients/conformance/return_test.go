//go:build extras

package conformance

import (
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestAWriterFollowsARestoreThatIsGivenUpOverGRPC(t *testing.T) {
	overGRPC(t, writerAfterAnAbandonedRestore)
}

// keepAside stops the validator and moves its folder away. It returns what starts it on that folder again, on a host that knows of no restore.
func (f *fixture) keepAside() (putBack func()) {
	data := f.cluster.DataDir(0)
	must(f.T, f.cluster.Stop(f.Context(), 0))
	must(f.T, os.Rename(data, data+".aside"))
	must(f.T, os.Mkdir(data, 0o700))
	return func() {
		must(f.T, f.cluster.Wipe(0))
		must(f.T, f.cluster.Reboot(0))
		must(f.T, os.RemoveAll(data+"-host"))
		must(f.T, os.Remove(data))
		must(f.T, os.Rename(data+".aside", data))
		must(f.T, f.cluster.Restart(0))
		must(f.T, f.cluster.WaitReady(f.Context()))
	}
}

func writerAfterAnAbandonedRestore(f *fixture, way request) {
	var written []entry
	for range 2 { // back to the first epoch, and then to a later one
		written = append(written, f.newcomer().write(transfers(2)...)...)
		restore, putBack := f.backUp(), f.keepAside()
		restore()
		way.Epoch = f.epoch()
		running := f.open(way)
		lost := running.write(transfers(1)...)
		putBack()
		for _, s := range []session{running, f.open(way)} {
			s.want(uncommitted, request{Op: opWrite, Entries: transfers(1), DeadlineMS: 1000})
		}
		clustertest.Weir(f.T, f.cluster, "vouch", "--config", f.cluster.ConfigPath(0), "--after", strconv.FormatUint(way.Epoch, 10), "--yes")

		for _, s := range []session{running, f.open(way)} {
			told := s.want(epochChanged, request{Op: opWrite, Entries: transfers(1), DeadlineMS: 20_000})
			if kept := s.want(none, request{Op: opKeptThrough, Epoch: told.Known}).Last; told.Known != way.Epoch || told.Epoch != f.epoch() || kept != 0 {
				f.Fatalf("the writer was told %+v, and that %d records were kept", told, kept)
			}
			s.want(none, request{Op: opAcceptEpoch, Epoch: told.Epoch})
			written, lost = append(written, s.write(append(lost, told.Entries...)...)...), nil
		}
		f.wantLog(written)
		f.backUp()()
	}
}

// The cluster that a restore has replaced may have been left running.
func writerWaitsForItsEpoch(f *fixture) {
	f.saveLog()()
	replaced := editInfo(func(info *api.Info) { info.Epoch, info.Recoveries = api.FirstEpoch, nil })
	describe := replaced.response
	replaced.request = func(r *http.Request) {
		if r.URL.Path == api.PathWrites {
			r.URL.RawQuery = ""
			r.Header.Set(api.HeaderEpoch, "1") // so that the answer is wrong_epoch
		}
	}
	replaced.response = func(response *http.Response) error {
		response.Header.Set(api.HeaderEpoch, "1")
		return describe(response)
	}
	old := f.tap(0, replaced)
	var away atomic.Pointer[edits]
	present := f.tap(0, edits{response: func(response *http.Response) error {
		if outage := away.Load(); outage != nil && response.Request.URL.Path == api.PathInfo {
			return outage.response(response)
		} else if outage != nil {
			return http.ErrAbortHandler
		}
		return nil
	}})
	s := f.open(request{Endpoints: []string{present.url, old.url}, CAFile: present.caFile, Epoch: f.epoch()})
	written := s.write(transfers(1)...)
	for _, outage := range []edits{
		editInfo(func(*api.Info) {}), // only writes fail
		editInfo(func(info *api.Info) { info.Confirmed, info.EpochUnconfirmed = false, true }),
		{response: func(*http.Response) error { return http.ErrAbortHandler }},
	} {
		away.Store(&outage)
		waiting := s.want(uncommitted, request{Op: opWrite, Entries: transfers(1), DeadlineMS: 3000}).Entries
		away.Store(nil)
		written = append(written, s.write(waiting...)...)
	}
	f.wantLog(written)
}
