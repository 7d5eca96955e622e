// Package layout writes the files that a cluster starts from:
//
//	profile.yaml, ca.crt   for the operator's commands
//	browser-ca.crt         for browsers that open the status page
//	NAME/                  one validator's weir.yaml, certificates and keys
//	authority/             the plan, the first admin token and the CA keys
//
// Every step can be run again after an interruption.
package layout

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/weirlog/weir/internal/base/atomicfile"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
)

// The names of the files.
const (
	ProfileFile = "profile.yaml"
	// MerchantProfileFile is the profile without its token.
	MerchantProfileFile = "merchant-profile.yaml"
	ConfigFile          = "weir.yaml"

	// DevDir is the folder of `weir dev`, where the other commands look first.
	// DevKeyFile is its gateway's key.
	DevDir     = "weir-dev"
	DevKeyFile = "demo.key"

	authorityDir  = "authority"
	stateFile     = "cluster.yaml"
	bundleFile    = "ca.crt"
	browserCAFile = "browser-ca.crt"
)

const stateVersion = 1

// Folder is a laid-out cluster.
type Folder struct {
	dir   string
	state state
}

// state is the file from which all the others can be made again.
type state struct {
	Version int  `yaml:"version"`
	Plan    Plan `yaml:"plan"`
	// Added replaces an earlier member of the same name, which has moved or returned.
	Added []Member `yaml:"added,omitempty"`
	// Removed names those that have left the cluster.
	Removed []string `yaml:"removed,omitempty"`
	Token   string   `yaml:"token"`
	// Authorities are all trusted, and the last one signs.
	Authorities []authority `yaml:"authorities"`
}

// Create lays out a cluster in dir. If dir already holds that very plan, it
// writes only the files that are missing.
func Create(dir string, plan Plan) (*Folder, error) {
	if err := plan.check(plan.Members); err != nil {
		return nil, err
	}
	f, err := Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = begin(dir, plan)
	}
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(encode("", f.state.Plan), encode("", plan)) {
		return nil, fmt.Errorf("%s already holds a cluster with other validators or options (see %s); use --add, or another --dir", dir, f.statePath())
	}
	return f, f.complete()
}

// begin starts a new cluster, unless dir has files of one whose state is gone:
// they would not work with a new CA and token.
func begin(dir string, plan Plan) (*Folder, error) {
	f := &Folder{dir: dir}
	paths := []string{f.ProfilePath(), filepath.Join(dir, bundleFile)}
	for _, m := range plan.Members {
		paths = append(paths, f.ConfigPath(m.Name))
	}
	if i := slices.IndexFunc(paths, exists); i >= 0 {
		return nil, fmt.Errorf("%s exists but %s does not; bring that back, or use another --dir", paths[i], f.statePath())
	}
	ca, err := newAuthority()
	if err != nil {
		return nil, err
	}
	f.state = state{Version: stateVersion, Plan: plan, Token: "weir_" + rand.Text(), Authorities: []authority{ca}}
	return f, f.save()
}

// Open reads the cluster laid out in dir, or returns fs.ErrNotExist.
func Open(dir string) (*Folder, error) {
	f := &Folder{dir: dir}
	if err := config.DecodeYAML(f.statePath(), &f.state); err != nil {
		return nil, err
	}
	if f.state.Version != stateVersion {
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", f.statePath(), f.state.Version, stateVersion)
	}
	if f.state.Token == "" || len(f.state.Authorities) == 0 {
		return nil, fmt.Errorf("%s lacks its token or its CA", f.statePath())
	}
	f.noteMoves()
	if len(f.Members()) == 0 {
		return nil, fmt.Errorf("%s lists no validator", f.statePath())
	}
	// Two may seem to share ports, until the folder has been told that one was removed.
	for _, m := range f.Members() {
		if err := f.state.Plan.check([]Member{m}); err != nil {
			return nil, fmt.Errorf("%s: %w", f.statePath(), err)
		}
	}
	return f, nil
}

// Move gives the founders new client ports, and replaces the profile to match.
// It is for local clusters, which write each weir.yaml as they start.
func (f *Folder) Move(founders []Member) error {
	f.state.Plan.Members = founders
	if err := f.save(); err != nil {
		return err
	}
	return f.writeProfile(f.newProfile(), f.Members())
}

// Plan is what the cluster was laid out with.
func (f *Folder) Plan() Plan { return f.state.Plan }

// Token founds the log, and is then its first admin token.
func (f *Folder) Token() string { return f.state.Token }

// ProfilePath is the operator's profile.
func (f *Folder) ProfilePath() string { return filepath.Join(f.dir, ProfileFile) }

// authorityPath holds the secrets that no validator needs.
func (f *Folder) authorityPath() string { return filepath.Join(f.dir, authorityDir) }

// ValidatorDir is the folder to copy to the named validator's host.
func (f *Folder) ValidatorDir(name string) string { return filepath.Join(f.dir, name) }

// ConfigPath is the named validator's weir.yaml.
func (f *Folder) ConfigPath(name string) string { return filepath.Join(f.dir, name, ConfigFile) }

// URL is m's endpoint.
func (f *Folder) URL(m Member) string {
	if f.state.Plan.NoClientTLS {
		return "http://" + m.HTTPAddress()
	}
	return "https://" + m.HTTPAddress()
}

// Config is m's configuration.
func (f *Folder) Config(m Member) config.Validator {
	plan := f.state.Plan
	tokenHash := sha256.Sum256([]byte(f.state.Token))
	v := config.Validator{
		Name: m.Name, Data: "data", Listen: m.listen(), Peers: map[string]string{},
		PeerTLS:             config.PeerTLS{CA: bundleFile, Cert: peerPair.cert, Key: peerPair.key},
		ClientTLS:           config.ClientTLS{Cert: clientPair.cert, Key: clientPair.key},
		FoundingTokenSHA256: hex.EncodeToString(tokenHash[:]),
		Lab:                 plan.Lab,
		Drill:               plan.Drill,
	}
	if plan.Data != "" {
		v.Data = filepath.Join(plan.Data, m.Name)
	}
	if plan.NoClientTLS {
		v.ClientTLS = config.ClientTLS{Off: true}
	}
	for _, peer := range withMember(f.Members(), m) {
		v.Peers[peer.Name] = peer.PeerAddress()
		if peer.Region != "" {
			if v.Regions == nil {
				v.Regions = map[string]string{}
			}
			v.Regions[peer.Name] = peer.Region
		}
	}
	return v
}

// WriteConfig replaces a validator's weir.yaml.
func (f *Folder) WriteConfig(v config.Validator) error {
	return writeFile(f.ConfigPath(v.Name), encode("Read by `weir serve`. Relative paths start from this folder.", v))
}

// complete writes whatever is missing, and leaves the operator's edits alone.
func (f *Folder) complete() error {
	if err := f.writeBundles(writeIfMissing); err != nil {
		return err
	}
	for _, m := range f.Members() {
		for _, files := range f.pairs() {
			if dir := f.ValidatorDir(m.Name); exists(filepath.Join(dir, files.cert)) && exists(filepath.Join(dir, files.key)) {
				continue
			}
			if err := f.issue(m, files, pki.CertificateLife); err != nil {
				return err
			}
		}
		if !exists(f.ConfigPath(m.Name)) {
			if err := f.WriteConfig(f.Config(m)); err != nil {
				return err
			}
		}
	}
	if !exists(filepath.Join(f.dir, browserCAFile)) {
		if err := f.writeBrowserCA(); err != nil {
			return err
		}
	}
	if exists(f.ProfilePath()) {
		return nil
	}
	return f.writeProfile(f.newProfile(), f.Members())
}

func (f *Folder) newProfile() config.Profile {
	if f.state.Plan.NoClientTLS {
		return config.Profile{Token: f.state.Token}
	}
	return config.Profile{Token: f.state.Token, CA: bundleFile}
}

// writeProfile writes profile with those members' addresses that it lacks.
func (f *Folder) writeProfile(profile config.Profile, members []Member) error {
	for _, m := range members {
		profile.Endpoints = appendNew(profile.Endpoints, f.URL(m))
		profile.GRPC = appendNew(profile.GRPC, m.GRPCAddress())
	}
	merchant := profile
	merchant.Token = ""
	const note = "For merchants, and holds no secret. It is made anew whenever profile.yaml is, so edit only a copy."
	if err := writeFile(filepath.Join(f.dir, MerchantProfileFile), encode(note, merchant)); err != nil {
		return err
	}
	return writeFile(f.ProfilePath(), encode("Read by the weir commands. The token can administer the cluster: keep it private.", profile))
}

func appendNew(list []string, s string) []string {
	if s == "" || slices.Contains(list, s) {
		return list
	}
	return append(list, s)
}

func (f *Folder) statePath() string { return filepath.Join(f.authorityPath(), stateFile) }

func (f *Folder) save() error {
	return writeFile(f.statePath(), encode("Kept by `weir init` and `weir certs`. Whoever has this file can join and administer the cluster.", f.state))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func writeIfMissing(path string, contents []byte) error {
	if exists(path) {
		return nil
	}
	return writeFile(path, contents)
}

// writeFile replaces path at once with a private file, unless it already holds contents.
func writeFile(path string, contents []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, contents) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, contents, 0o600)
}

// encode renders one of this program's own types as YAML, under a comment.
func encode(comment string, value any) []byte {
	text, err := config.EncodeYAML(value)
	if err != nil {
		panic(err) // only a type that YAML cannot hold fails
	}
	return append([]byte("# "+comment+"\n"), text...)
}
