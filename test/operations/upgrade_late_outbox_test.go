//go:build extras

package operations

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
)

// sale puts a new transfer.
func (o *oldOutbox) sale(reference string) outbox.Name {
	name := outbox.Name{Reference: reference, Created: time.Now().Truncate(time.Millisecond)}
	if own, dated := api.ReferenceTime(reference); dated {
		name.Created = own
	}
	o.want(http.StatusAccepted, name)
	return name
}

func (o *oldOutbox) want(status int, names ...outbox.Name) {
	o.site.t.Helper()
	for _, name := range names {
		if got := o.insist(http.MethodPut, name); got != status {
			o.site.t.Fatalf("%s got the status %d, want %d", name.Reference, got, status)
		}
	}
}

// wantPaid lets the outbox settle. The log must then hold its first backlog and these, each once.
func (o *oldOutbox) wantPaid(names ...outbox.Name) outbox.Status {
	s, paid, want := o.site, map[string]int{}, map[string]int{}
	s.t.Helper()
	voids := map[api.ID]bool{}
	epoch := s.status(0).Epoch
	status := o.await("an empty outbox", func(status outbox.Status) bool { return status.Epoch == epoch && status.Waiting == 0 })
	for line := range strings.Lines(s.weir("read", "--json", "--gateway", o.config.Key.Gateway)) {
		var r api.Record
		if s.must(json.Unmarshal([]byte(line), &r)); !r.Void {
			paid[string(r.Payload)]++
		} else {
			voids[r.ID] = true
		}
	}
	for _, transfer := range o.transfers {
		paid[transfer.Reference]--
	}
	for _, name := range names {
		want[name.Reference] = 1
	}
	if delete(voids, o.turnedDown); len(voids) > 0 {
		s.t.Fatalf("the log holds voids that nobody has asked for: %v", voids)
	}
	if maps.DeleteFunc(paid, func(_ string, times int) bool { return times == 0 }); !maps.Equal(paid, want) {
		s.t.Fatalf("beside the backlog, the log holds %v, want %v; the status is %+v", paid, want, status)
	}
	return status
}

func TestUpgradedValidatorsTellAnOldCopyFromAnOutboxThatWasOffline(t *testing.T) {
	s, current := startOld(t), clustertest.Binary(t)
	offline, copied := s.newOldOutbox("offline", false), s.newOldOutbox("copied", false)
	offline.start()
	copied.start()
	offline.wantPaid()
	copied.wantPaid()
	goBack := copied.save()
	copied.start()
	repeat := copied.sale("repeat")
	copied.wantPaid(repeat)
	goBack()
	copied.start("--endpoint", copied.nowhere())
	copied.want(http.StatusAccepted, repeat)
	offline.kill()
	offline.start("--endpoint", offline.nowhere())
	offline.sale("unsent")
	folders := map[*oldOutbox]func(){offline: offline.save(), copied: copied.save()}
	s.upgradeValidators(current)
	s.write(5000)
	backup := t.TempDir()
	s.weir("backup", backup)

	for _, remember := range []string{"", "7d", "0"} {
		if remember != "" {
			s.restoreAll(backup)
			s.weir("retention", "--remember-ids", remember, "--only-backed-up=false", "--yes")
			s.weir("trim", "--through", fmt.Sprint(s.status(0).LastPosition), "--yes")
			for i := range s.Size() {
				s.await(i, "the trim", func(status api.Status) bool { return status.FirstPosition > 3000 })
			}
		}
		for o, goBack := range folders {
			goBack()
			o.startAs(current, "--check-every", "500ms")
			status := o.await("an empty outbox", func(status outbox.Status) bool { return status.Waiting == 0 })
			if o.kill(); (status.TooOld == 1) != (o == copied) || status.Committed+status.TooOld != int64(len(o.transfers)+1) {
				t.Fatalf("with IDs remembered for %q, the status is %+v", remember, status)
			}
		}
	}
}

// save stops the outbox, and returns what stops it and puts its present store back.
func (o *oldOutbox) save() (goBack func()) {
	s, store, saved := o.site, o.config.Dir+"/store", o.site.t.TempDir()
	o.kill()
	s.must(os.CopyFS(saved, os.DirFS(store)))
	return func() {
		o.kill()
		s.must(os.RemoveAll(store))
		s.must(os.CopyFS(store, os.DirFS(saved)))
	}
}

func (s *oldSite) restoreAll(backup string) {
	s.must(s.Wipe(upTo(s.Size())...))
	s.weir("restore", backup, "--config", s.ConfigPath(0))
	s.must(s.Restart(upTo(s.Size())...))
	s.awaitVoters(upTo(s.Size())...)
}

func TestAnOutboxThatRunsPastTheValidatorsUpgradePaysNothingTwice(t *testing.T) {
	s, current := startOld(t), clustertest.Binary(t)
	o := s.newOldOutbox("till", false)
	o.start()
	early, backup := o.sale("early"), t.TempDir()
	o.wantPaid(early)
	s.oldDoes("backup", backup)
	o.kill()
	o.start("--endpoint", o.nowhere())
	unsent := o.sale("unsent") // after the log's last write, but before its upgrade
	// A caller of that release had no cause to cut its times.
	early.Created, unsent.Created = early.Created.Add(time.Microsecond), unsent.Created.Add(time.Microsecond)

	s.upgradeValidators(current)
	dated, elsewhere, here := o.sale(client.NewID().String()), o.sale("elsewhere"), o.sale("here")
	o.repeatElsewhere([]outbox.Name{early, unsent, elsewhere})
	o.turnedDown, _ = api.DeriveID(unsent.Reference, unsent.Created) // since the log did not hold it yet
	o.kill()
	o.startAs(current, "--check-every", "500ms")
	if status := o.wantPaid(early, unsent, dated, elsewhere); status.Lost != 2 {
		t.Fatalf("the status is %+v", status)
	}
	o.want(http.StatusAccepted, elsewhere, here)
	names := []outbox.Name{early, unsent, dated, elsewhere, here}
	o.wantPaid(names...)
	o.want(http.StatusOK, names...)

	s.restoreAll(backup)
	o.repeatElsewhere(names) // at level 3
	o.wantPaid(names...)
	s.weir("upgrade", "finish")
	o.repeatElsewhere(names)
	o.wantPaid(names...)
}
