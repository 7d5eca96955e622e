//go:build extras

package operations

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// successor is whoever holds the token that a new epoch printed.
type successor struct {
	*client.Client
	config  client.Config
	profile string
}

// beginWithNoFlags begins an epoch at the first validator, and starts that if it had to be stopped.
func (s *site) beginWithNoFlags(args ...string) successor {
	s.t.Helper()
	output, err := exec.CommandContext(s.context(), clustertest.Binary(s.t), append(args, "--config", s.ConfigPath(0))...).CombinedOutput()
	cfg := s.config()
	if cfg.Token = string(regexp.MustCompile(`weir_\w{26}`).Find(output)); err != nil || cfg.Token == "" {
		s.t.Fatalf("weir %v gave %v:\n%s", args, err, output)
	}
	if args[0] != "vouch" {
		s.must(s.Restart(0))
	}
	s.awaitPage(cfg)
	info, err := s.connect(cfg).Info(s.context())
	s.must(err)
	cfg.Epoch = info.Epoch
	next := successor{s.connect(cfg), cfg, filepath.Join(s.t.TempDir(), "profile.yaml")}
	s.must(os.WriteFile(next.profile, fmt.Appendf(nil, "endpoints: [%s]\ntoken: %s\nlog_id: %s\n", s.URL(0), cfg.Token, s.LogID()), 0o600))
	return next
}

// checkSuspended requires each key to get the same answer as one that was never registered.
func (s *site) checkSuspended(next successor, keys ...client.Key) {
	s.t.Helper()
	if status, err := next.Status(s.context()); err != nil || !status.KeysSuspended {
		s.t.Fatalf("the status is %+v, %v", status, err)
	}
	for _, key := range append(keys, seededKey("nobody", 1)) {
		g, err := next.Gateway(key)
		s.must(err)
		e := s.newEntries(1)[0]
		if err := g.TryWrite(s.context(), e); e.Result.Outcome != api.Refused || e.Result.Reason != api.CatchingUp {
			s.t.Fatalf("a write of %s got %+v, %v", key.Gateway, e.Result, err)
		}
		if status := s.lookUpOnce(key); status != api.CatchingUp.HTTPStatus() {
			s.t.Fatalf("a lookup by %s got HTTP %d", key.Gateway, status)
		}
	}
}

func (s *site) lookUpOnce(key client.Key) (httpStatus int) {
	lookup := api.OwnLookup{Gateway: key.Gateway, KeyVersion: key.Version, ID: s.at(1).ID}
	lookup.Signature = new(api.NewSigner(api.Ed25519, key.Secret).Sign(lookup.Signed(s.LogID())))[:]
	body, err := json.Marshal(lookup)
	s.must(err)
	response, err := http.Post(s.URL(0)+api.PathOwnLookup, "application/json", bytes.NewReader(body))
	s.must(err)
	s.must(response.Body.Close())
	return response.StatusCode
}

// checkWrite wants no reason for a write that must commit.
func (s *site) checkWrite(next successor, key client.Key, want api.Reason) {
	s.t.Helper()
	g, err := next.Gateway(key)
	s.must(err)
	if err := g.Write(s.context(), s.newEntries(1)...); want == "" && err != nil || want != "" && !client.HasReason(err, want) {
		s.t.Fatalf("key %d of %s got %v, and not %q", key.Version, key.Gateway, err, want)
	}
}

func (s *site) register(name string) client.Key {
	key := seededKey(name, 1)
	s.must(s.AddGateways(s.context(), []api.NewGateway{{Name: name, PublicKey: key.PublicKey()}}))
	return key
}

func (s *site) listOf(keys ...client.Key) string {
	path, text := filepath.Join(s.t.TempDir(), "keys.csv"), "name,public_key\n"
	for _, key := range keys {
		text += key.Gateway + "," + base64.StdEncoding.EncodeToString(key.PublicKey()) + "\n"
	}
	s.must(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestANewEpochLetsInNobodyWhoWasShutOutLater(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"restore", "recover"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s, dir := start(t, cluster.Options{Validators: 1}), t.TempDir()
			leaver := strings.TrimSpace(s.weir("token", "add", "leaver", "--role", "admin"))
			revoked, rotated, long := s.register("revoked"), s.register("rotated"), s.register("long-revoked")
			s.weir("gateway", "revoke", long.Gateway)
			s.write(batchWrites)
			s.backUp(dir)
			s.must(s.Stop(s.context(), 0))
			command := []string{"recover", "--yes"}
			if how == "restore" {
				s.wiped()
				command = []string{"restore", dir}
			}
			next := s.beginWithNoFlags(command...)
			for _, token := range []string{leaver, s.Token()} { // the second is also the configuration's
				cfg := s.config()
				cfg.Token = token
				if _, err := s.connect(cfg).Read(s.context(), client.Query{}); !client.HasReason(err, api.Unauthorized) {
					t.Errorf("an old token got %v", err)
				}
			}
			newer, later := seededKey("rotated", 2), seededKey("later", 1)
			present := s.listOf(s.key, newer, later)
			s.fails("gateway", "confirm", present, "--profile", next.profile)
			s.fails("gateway", "confirm", s.listOf(s.key, long), "--profile", next.profile, "--yes")
			s.must(s.Kill(0))
			s.must(s.Restart(0))
			s.awaitPage(next.config)
			s.checkSuspended(next, s.key, revoked, rotated, newer, later)

			s.weir("gateway", "confirm", present, "--profile", next.profile, "--yes")
			for key, want := range map[client.Key]api.Reason{s.key: "", newer: "", later: "", revoked: api.RetiredKey, rotated: api.RetiredKey, long: api.RetiredKey} {
				s.checkWrite(next, key, want)
			}
		})
	}
}

func TestNoRestoreFromAnArchiveRevivesAKey(t *testing.T) {
	t.Parallel()
	s, vault := start(t, cluster.Options{Validators: 1}), t.TempDir()
	location, leaked := "file://"+vault, s.register("leaked")
	s.write(batchWrites)
	s.weir("archive", "set", location, "--no-encryption")
	earlier, staleCopy := s.awaitArchived().Manifest, s.copyOf(vault)

	s.must(os.Rename(vault, vault+"-away"))
	s.fails("gateway", "revoke", leaked.Gateway)
	s.checkWrite(successor{Client: s.client()}, leaked, api.RetiredKey)
	s.must(os.Rename(vault+"-away", vault))
	s.weir("gateway", "revoke", leaked.Gateway)

	restore := func(args ...string) successor {
		s.wiped()
		return s.beginWithNoFlags(append([]string{"restore"}, args...)...)
	}
	next := restore(location)
	s.checkSuspended(next, leaked, s.key)
	s.weir("gateway", "confirm", "--yes", "--profile", next.profile) // the archive knows of the revocation
	s.checkWrite(next, leaked, api.RetiredKey)
	s.checkWrite(next, s.key, "")

	s.must(os.Rename(vault, vault+"-away")) // it is left while out of reach
	s.weir("archive", "off", "--yes", "--profile", next.profile)
	s.weir("gateway", "revoke", s.key.Gateway, "--profile", next.profile)
	s.must(os.Rename(vault+"-away", vault))
	s.checkSuspended(restore(location), s.key)
	s.checkSuspended(restore(location, "--manifest", earlier), leaked)

	s.wiped()
	s.must(os.RemoveAll(vault))
	s.must(os.Rename(staleCopy, vault)) // it is rolled back in place
	s.checkSuspended(restore(location), leaked)
}

func TestAVouchBringsBackNoKeyAndNoToken(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	leaked, leaver := s.register("leaked"), s.config(0)
	leaver.Token = regexp.MustCompile(`weir_\w{26}`).FindString(s.weir("token", "add", "leaver"))
	s.write(batchWrites)
	s.checkLog(0, 1, 2)
	s.must(s.Kill(2))
	s.must(s.Stop(s.context(), 0))
	rollBack := clustertest.Snapshot(t, s.DataDir(0))
	s.must(s.Restart(0))
	s.weir("gateway", "revoke", "leaked")
	s.weir("token", "remove", "leaver")
	s.must(s.Kill(0, 1))
	rollBack()
	s.must(s.Restart(0, 2))
	s.expectUnproved(0, "v2")

	next := s.beginWithNoFlags("vouch", "--without", "v2", "--members", "v1,v2,v3", "--yes")
	s.checkSuspended(next, leaked, s.key)
	if _, err := s.connect(leaver).Read(s.context(), client.Query{}); !client.HasReason(err, api.Unauthorized) {
		t.Errorf("the removed token got %v", err)
	}
	if copied := s.backUp(t.TempDir(), "--profile", next.profile); !copied.KeysSuspended || !copied.Finished.IsZero() {
		t.Errorf("a backup of the suspended keys gave %+v", copied)
	}
	s.weir("gateway", "confirm", s.listOf(s.key), "--yes", "--profile", next.profile)
	s.checkWrite(next, s.key, "")
	s.checkWrite(next, leaked, api.RetiredKey)
}
