//go:build extras

package deploy

// Each test puts a real cluster into the state that some alerts are for.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

var signer = api.NewSigner(api.Synthetic, [api.KeyBytes]byte{1})

// site is a lab with one gateway, and its recording.
type site struct {
	*cluster.Cluster
	*recording
	ctx context.Context
	// outbox is what its writes report, if anything.
	outbox string
	epoch  uint64 // that writes name; zero is the first
}

// healthy starts a site whose recording begins with two hours without an alert.
func healthy(t *testing.T, o cluster.Options) site {
	t.Parallel()
	o.Lab, o.Signatures = true, api.Synthetic
	c := clustertest.Start(t, o)
	s, key := site{Cluster: c, recording: newRecording(t, c), ctx: t.Context()}, signer.PublicKey()
	check(t, c.AddGateways(s.ctx, []api.NewGateway{{Name: "shop", PublicKey: key[:]}}))
	s.commit()
	s.hold(2*time.Hour, s.allCurrent)
	s.silent(".*")
	return s
}

func (s site) allCurrent(now, _ sample) bool {
	size := float64(s.Size())
	return now.sum("weir_peer_current") == size*size && now.sum("weir_ready") == size && now.sum("weir_backlog_writes") == 0
}

// leaderIn returns the label of the leader, whose view the rules use.
func (s site) leaderIn(now sample) string {
	for i := range s.Size() {
		if label := fmt.Sprintf("instance=%q", s.Name(i)); now.sum("weir_is_leader", label) == 1 {
			return label
		}
	}
	return "no leader"
}

func ready(validators float64) func(now, _ sample) bool {
	return func(now, _ sample) bool { return now.sum("weir_ready") == validators }
}

func rising(parts ...string) func(_, rise sample) bool {
	return func(_, rise sample) bool { return rise.sum(parts...) > 0 }
}

// write reports whether a new write to the first validator committed.
func (s site) write(ctx context.Context, gateway string, size int) bool {
	w := api.Write{Gateway: gateway, Payload: make([]byte, size)}
	rand.Read(w.ID[8:])
	rand.Read(w.Payload)
	signature := signer.Sign(api.AppendSigned(nil, s.LogID(), w.Gateway, w.ID, w.Payload))
	w.Signature = signature[:]
	body, _ := json.Marshal(w)
	return s.request(ctx, http.MethodPost, fmt.Sprint(s.URL(0), api.PathWrite, "?epoch=", cmp.Or(s.epoch, api.FirstEpoch)), body) == http.StatusOK
}

func (s site) request(ctx context.Context, method, url string, body []byte) (status int) {
	request, _ := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+s.Token())
	request.Header.Set(api.HeaderOutbox, s.outbox)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func (s site) commit() {
	for deadline := time.Now().Add(time.Minute); !s.write(s.ctx, "shop", 100); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("no write commits")
		}
		status, _ := s.Status(s.ctx, 0) // the next attempt fails too
		s.epoch = status.Epoch
	}
}

// keep has some clients do a thing over and over, until the test ends.
func (s site) keep(clients int, do func()) {
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	for range clients {
		running.Go(func() {
			for ; s.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				do()
			}
		})
	}
}

func (s site) keepWriting(clients, size int) {
	s.keep(clients, func() { s.write(s.ctx, "shop", size) })
}

func (s site) setDisks(disk cluster.Disk) {
	for i := range s.Size() {
		check(s.t, s.SetDisk(s.ctx, i, disk))
	}
}

func (s site) weir(args ...string) {
	s.t.Helper()
	if output, err := exec.Command(clustertest.Binary(s.t), args...).CombinedOutput(); err != nil {
		s.t.Fatalf("weir %q: %v\n%s", args, err, output)
	}
}

func TestAlertsForValidatorsCutOffAndDown(t *testing.T) {
	s := healthy(t, cluster.Options{})
	check(t, s.Isolate(s.ctx, []int{2}, false))
	s.hold(20*time.Minute, func(now, _ sample) bool {
		return now.sum("weir_ready") == 2 && now.sum("weir_peer_current", s.leaderIn(now)) == 2
	})
	s.fires("WeirValidatorNotReady", "WeirValidatorBehind", "WeirNoValidatorToSpare")
	s.silent("WeirNotTakingWrites|WeirValidatorDown")
	check(t, s.Kill(1))
	s.hold(5*time.Minute, ready(0))
	s.fires("WeirNotTakingWrites", "WeirValidatorDown")
}

func TestAlertsForFourOfNineRejoining(t *testing.T) {
	s := healthy(t, cluster.Options{Validators: 9})
	rejoin := func(nodes ...int) {
		check(t, s.Wipe(nodes...))
		for _, i := range nodes {
			// Slow enough that it takes a fresh Raft ID, and then does not catch up.
			check(t, s.SetDisk(s.ctx, i, cluster.Disk{MiBPerSecond: 0.01}))
		}
		check(t, s.Restart(nodes...))
	}
	rejoining := func(count float64) func(now, _ sample) bool {
		return func(now, _ sample) bool {
			leader := s.leaderIn(now)
			return now.sum("weir_peer_reachable", leader) == 9 &&
				now.sum("weir_peer_voter", leader) == 9-count && now.sum("weir_peer_current", leader) == 9-count
		}
	}
	for range 4 {
		for !s.write(s.ctx, "shop", 200<<10) {
			s.commit()
		}
	}
	rejoin(6, 7, 8)
	s.hold(10*time.Minute, rejoining(3))
	s.silent("WeirNoValidatorToSpare")
	rejoin(5)
	s.hold(10*time.Minute, rejoining(4))
	s.fires("WeirNoValidatorToSpare")
}

func TestAlertsForSuspendedKeys(t *testing.T) {
	s := healthy(t, cluster.Options{})
	check(t, s.Stop(s.ctx, 0))
	check(t, s.Wipe(1, 2))
	s.weir(slices.DeleteFunc(s.KeepingRights("recover", "--config", s.ConfigPath(0), "--yes"), func(word string) bool { return word == "--confirm-keys" })...)
	check(t, s.Restart(0, 1, 2))
	s.hold(2*time.Hour, s.allCurrent)
	s.fires("WeirKeysSuspended")
	s.weir("gateway", "confirm", "--yes", "--profile", s.ProfilePath())
	s.hold(time.Minute, func(now, _ sample) bool { return now.sum("weir_keys_suspended") == 0 })
	s.silent("WeirKeysSuspended")
}

func TestAlertsForARecoveryAfterALongOutage(t *testing.T) {
	s := healthy(t, cluster.Options{})
	check(t, s.Stop(s.ctx, 0))
	check(t, s.Wipe(1, 2))
	s.hold(3*time.Hour, ready(0))
	s.weir(s.KeepingRights("recover", "--config", s.ConfigPath(0), "--yes")...)
	check(t, s.Restart(0, 1, 2))
	s.hold(5*time.Minute, s.allCurrent)
	s.fires("WeirEpochRaised")
	s.hold(time.Hour, s.allCurrent)
	s.silent("WeirEpochRaised")
}

func TestAlertsForAGatewayThatFallsBehindByItself(t *testing.T) {
	s := healthy(t, cluster.Options{})
	s.outbox = "waiting=5000, oldest_ms=600000"
	s.keepWriting(1, 100)
	s.hold(20*time.Minute, func(now, _ sample) bool { return now.sum("weir_waiting_writes", `of="all"`) == 3*5000 })
	s.fires("WeirGatewayBehind")
}

func TestAlertsForFrequentElections(t *testing.T) {
	s := healthy(t, cluster.Options{})
	for range 4 {
		_, err := s.Admin(s.ctx, api.Command{MoveLeader: &api.Named{}})
		check(t, err)
		s.hold(2*time.Minute, ready(3))
	}
	s.fires("WeirFrequentElections")
}

func TestAlertsForWrongClocks(t *testing.T) {
	s := healthy(t, cluster.Options{})
	setAhead := func(i int, seconds float64) {
		body, err := json.Marshal(api.Faults{ClockOffsetSeconds: seconds})
		check(t, err)
		if status := s.request(s.ctx, http.MethodPost, s.URL(i)+api.PathLab, body); status != http.StatusOK {
			t.Fatalf("setting a clock got %d", status)
		}
	}
	setAhead(0, 3600)
	s.hold(15*time.Minute, s.allCurrent)
	s.silent("WeirClocksDisagree")
	setAhead(1, 7200)
	s.hold(15*time.Minute, func(now, _ sample) bool { return now.sum("weir_clock_agreed") == 0 && now.sum("weir_ready") == 3 })
	s.fires("WeirClocksDisagree")
}

func TestAlertsForARush(t *testing.T) {
	s := healthy(t, cluster.Options{})
	s.setDisks(cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 0.5})
	s.keepWriting(64, 4<<10)
	rush := func(now, rise sample) bool {
		return now.sum("weir_over_capacity") == 3 && now.sum("weir_ready") == 3 && rise.sum("weir_writes_committed_total") > 0
	}
	s.hold(15*time.Minute, rush)
	s.fires("WeirOverCapacity")
	s.silent("WeirOverCapacityForHours|WeirCommitsStalled|WeirNotTakingWrites")
	s.hold(5*time.Hour, rush)
	s.fires("WeirOverCapacityForHours")
	s.silent("WeirScrubBehind")
	s.hold(70*time.Hour, rush) // in which the scrub has no time
	s.fires("WeirScrubBehind")
}

func TestAlertsForSlowAndStalledDisks(t *testing.T) {
	s := healthy(t, cluster.Options{Bound: api.Bound{MaxBacklog: 9}})
	s.setDisks(cluster.Disk{Sync: 600 * time.Millisecond})
	s.keepWriting(4, 100)
	s.hold(20*time.Minute, func(_, rise sample) bool {
		return rise.sum("weir_ack_seconds_count") > rise.sum("weir_ack_seconds_bucket", `le="0.5"`)
	})
	s.fires("WeirSlowAcknowledgements")
	s.silent("WeirCommitsStalled")
	s.setDisks(cluster.Disk{Sync: time.Minute})
	s.hold(10*time.Minute, func(now, rise sample) bool {
		return rise.sum("weir_writes_committed_total") == 0 && now.sum("weir_ingress_backlog_writes") == 3 && now.sum("weir_ready") == 3
	})
	s.fires("WeirCommitsStalled", "WeirBacklogNearCeiling")
}

func TestAlertsForBadClients(t *testing.T) {
	s := healthy(t, cluster.Options{Limits: config.Limits{Readers: 1}})
	s.keepWriting(1, 100)
	s.keep(1, func() { s.write(s.ctx, "nobody", 100) })
	s.keep(2, func() { s.request(s.ctx, http.MethodGet, s.URL(0)+api.PathTail, nil) })
	s.hold(25*time.Minute, func(_, rise sample) bool {
		return rise.sum("weir_limit_refusals_total") > 0 && rise.sum("weir_writes_failed_total", "invalid") > 0
	})
	s.fires("WeirManyInvalidWrites", "WeirClientLimitReached")
}

func TestAlertsForFullDisks(t *testing.T) {
	s := healthy(t, cluster.Options{})
	for i := range s.Size() {
		check(t, s.DiskFull(s.ctx, i, true))
	}
	s.keepWriting(1, 100)
	s.hold(40*time.Minute, rising("weir_writes_failed_total", "no_space"))
	s.fires("WeirOutOfSpace", "WeirDiskFilling")
}

func TestAlertsForDamage(t *testing.T) {
	s := healthy(t, cluster.Options{})
	for range 20 {
		s.commit()
	}
	check(t, s.Corrupt(0, 1))
	check(t, s.Restart(0))
	s.hold(5*time.Minute, func(now, _ sample) bool { return now.sum("weir_repairs_total")+now.sum("weir_damaged_entries") > 0 })
	s.fires("WeirDiskDamage")
}

func TestAlertsForAnAwaitedValidator(t *testing.T) {
	s := healthy(t, cluster.Options{})
	check(t, s.Reboot(0, 1, 2))
	check(t, s.Restart(0, 1))
	s.hold(5*time.Minute, func(now, _ sample) bool { return now.sum("weir_awaited") == 2 })
	s.fires("WeirNotTakingWrites", "WeirWaitsForValidator")
}

func TestAlertsForATrustedDisk(t *testing.T) {
	t.Parallel()
	r := newRecording(t, clustertest.Start(t, cluster.Options{Validators: 1, TrustOwnDisk: true}))
	r.hold(5*time.Minute, func(now, _ sample) bool { return now.sum("weir_ready") == 1 })
	r.fires("WeirTrustsOwnDisk")
}

func TestAlertsForAPeerThatNeverJoined(t *testing.T) {
	s := healthy(t, cluster.Options{})
	givenUp, cancel := context.WithCancel(s.ctx)
	cancel()
	if _, err := s.AddValidator(givenUp, false); err == nil {
		t.Fatal("it was listed, and not only laid out")
	}
	check(t, s.Kill(0))
	check(t, s.Restart(0))
	s.hold(70*time.Minute, func(now, _ sample) bool { return now.sum("weir_strangers") == 3 })
	s.fires("WeirPeerNeverJoined")
}

func TestAlertsForARegionThatCannotBeSpared(t *testing.T) {
	s := healthy(t, cluster.Options{Regions: cluster.RegionsInTurn("fra", "ams", "lon")})
	check(t, s.Kill(2))
	s.hold(10*time.Minute, func(now, _ sample) bool { return now.sum("weir_region_spare") == 2 && now.sum("weir_is_leader") == 1 })
	s.fires("WeirRegionNotSpare")
}

func TestAlertsForAFork(t *testing.T) {
	s := healthy(t, cluster.Options{})
	clustertest.Fork(t, s.Cluster, func() {
		for range 10 {
			s.commit()
		}
	})
	s.hold(5*time.Minute, func(now, _ sample) bool { return now.sum("weir_forked_members") > 0 })
	s.fires("WeirLogForked")
}

func TestAlertsForAStoppedBackup(t *testing.T) {
	s := healthy(t, cluster.Options{Validators: 3})
	archive := filepath.Join(t.TempDir(), "archive")
	backUp := func() {
		s.weir("backup", "--profile", s.ProfilePath(), archive)
	}
	backUp()
	s.commit()
	s.hold(27*time.Hour, s.allCurrent)
	s.fires("WeirBackupStopped")
	backUp()
	s.hold(2*time.Minute, s.allCurrent)
	s.silent("WeirBackupStopped")
}

func TestAlertsForAnArchiveOutOfReach(t *testing.T) {
	vault := filepath.Join(t.TempDir(), "vault")
	s := healthy(t, cluster.Options{})
	_, err := s.Admin(s.ctx, api.Command{SetArchive: &api.SetArchive{Location: "file://" + vault, NoEncryption: true}})
	check(t, err)
	s.hold(10*time.Minute, func(now, _ sample) bool { return now.sum("weir_archive_problem") > 0 })
	s.fires("WeirArchiveBehind")
	check(t, os.Mkdir(vault, 0o700))
	s.hold(2*time.Minute, func(now, _ sample) bool {
		return now.sum("weir_archive_problem") == 0 && now.sum("weir_archive_position") > 0
	})
	s.silent("WeirArchiveBehind")
}

func TestAlertsForAConsumerThatATrimHasPassed(t *testing.T) {
	s := healthy(t, cluster.Options{})
	s.weir("consumer", "add", "fraud", "--profile", s.ProfilePath())
	s.hold(10*time.Minute, func(now, _ sample) bool { return now.sum("weir_consumer_lag_records") > 0 })
	s.silent("WeirConsumerBehind|WeirConsumerStopped") // its record is seconds old
	s.weir("trim", "--through", "1", "--yes", "--profile", s.ProfilePath())
	trimmed := func(now sample) float64 { return now.sum("weir_consumer_shards", `state="trimmed"`) }
	s.hold(5*time.Minute, func(now, _ sample) bool { return trimmed(now) > 0 })
	s.fires("WeirConsumerStopped")
	s.weir("consumer", "resume", "fraud", "--skip-trimmed", "--profile", s.ProfilePath())
	s.hold(2*time.Minute, func(now, _ sample) bool { return trimmed(now) == 0 })
	s.silent("WeirConsumerStopped")
}

func TestAlertsForAnExpiringCertificate(t *testing.T) {
	s := healthy(t, cluster.Options{})
	dir := filepath.Dir(s.ProfilePath())
	s.weir("certs", "renew", "v2", "--days", "29", "--dir", dir)
	s.hold(15*time.Minute, s.allCurrent)
	s.fires("WeirCertificateExpiring")
	s.weir("certs", "renew", "--dir", dir)
	s.hold(2*time.Minute, s.allCurrent)
	s.silent("WeirCertificateExpiring")
}
