package layout

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/internal/network/pki"
)

// authority is a CA as the state file holds it.
type authority struct {
	Cert string `yaml:"cert"`
	Key  string `yaml:"key"`
	// Endorsements lead from this CA back through its predecessors. Client ports
	// show them, so that a client that started with an earlier bundle keeps working.
	Endorsements string `yaml:"endorsements,omitempty"`
}

func (a authority) parse() (*pki.Authority, error) {
	return pki.ParseAuthority(pki.Pair{Cert: []byte(a.Cert), Key: []byte(a.Key)})
}

// maxEndorsements keeps a client port's chain short. Java refuses one of over ten
// certificates, even if it trusts the newest CA. deploy/nginx.conf repeats the number.
const maxEndorsements = 4

// successor makes the CA that replaces a.
func (a authority) successor() (authority, error) {
	old, err := a.parse()
	if err != nil {
		return authority{}, err
	}
	next, err := pki.NewAuthority()
	if err != nil {
		return authority{}, err
	}
	made := authority{Cert: string(next.Cert), Key: string(next.Key)}
	if !old.CanEndorse() {
		return made, nil
	}
	endorsement, err := old.Endorse(next)
	earlier := strings.SplitAfter(a.Endorsements, "-----END CERTIFICATE-----\n")
	made.Endorsements = string(endorsement) + strings.Join(earlier[:min(len(earlier), maxEndorsements-1)], "")
	return made, err
}

func newAuthority() (authority, error) {
	ca, err := pki.NewAuthority()
	if err != nil {
		return authority{}, err
	}
	return authority{Cert: string(ca.Cert), Key: string(ca.Key)}, nil
}

// pairFiles names a certificate and its key in a validator's folder.
type pairFiles struct{ cert, key string }

var (
	peerPair   = pairFiles{"peer.crt", "peer.key"}
	clientPair = pairFiles{"client.crt", "client.key"}
)

func (f *Folder) pairs() []pairFiles {
	if f.state.Plan.NoClientTLS {
		return []pairFiles{peerPair}
	}
	return []pairFiles{peerPair, clientPair}
}

// Certificate describes one certificate in the folder.
type Certificate struct {
	Path    string
	Expires time.Time
	// Current is whether the newest CA signed it.
	Current bool
}

// Certificates lists every validator's certificates.
func (f *Folder) Certificates() ([]Certificate, error) {
	ca, err := f.signer()
	if err != nil {
		return nil, err
	}
	var all []Certificate
	for _, m := range f.Members() {
		for _, files := range f.pairs() {
			leaf, err := files.load(f.ValidatorDir(m.Name))
			if err != nil {
				return nil, fmt.Errorf("validator %q: %w", m.Name, err)
			}
			all = append(all, Certificate{filepath.Join(f.ValidatorDir(m.Name), files.cert), leaf.NotAfter, ca.Signed(leaf)})
		}
	}
	return all, nil
}

func (p pairFiles) load(dir string) (*x509.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, p.cert), filepath.Join(dir, p.key))
	return pair.Leaf, err
}

// Renew gives the named validators, or all if none is named, new keys and
// certificates from the newest CA. It returns whom it renewed.
func (f *Folder) Renew(names []string, life time.Duration) ([]Member, error) {
	if life <= 0 || life > pki.AuthorityLife {
		return nil, fmt.Errorf("a certificate's life must be above zero and at most %.0f days", pki.AuthorityLife.Hours()/24)
	}
	for _, name := range names {
		if !f.Has(name) {
			return nil, fmt.Errorf("%s holds no validator %q", f.dir, name)
		}
	}
	f.noteMoves()
	members := f.Members()
	if len(names) > 0 { // which may be about to return
		members = slices.DeleteFunc(f.EveryMember(), func(m Member) bool { return !slices.Contains(names, m.Name) })
	}
	for _, m := range members {
		if err := f.prepareReturn(m); err != nil {
			return nil, err
		}
		for _, files := range f.pairs() {
			if err := f.issue(m, files, life); err != nil {
				return nil, err
			}
		}
	}
	return members, cmp.Or(f.save(), f.writeBrowserCA()) // a move is then known even without its weir.yaml
}

// ErrReplacing means that AddCA made no CA, so a key that has leaked is still the newest.
var ErrReplacing = errors.New("no new CA was made, because a replacement is under way; install the bundles, and finish it with " +
	"`weir certs renew` and `weir certs drop-old-ca`. If this folder has leaked since it began, then replace the CA once more")

// AddCA puts a new CA into every bundle, and signs with it from now on. While an
// earlier one is still trusted it only writes the bundles again, and returns ErrReplacing.
func (f *Folder) AddCA() error {
	if len(f.state.Authorities) > 1 {
		return cmp.Or(f.writeBundles(writeFile), ErrReplacing)
	}
	ca, err := f.newest().successor()
	if err != nil {
		return err
	}
	f.state.Authorities = append(f.state.Authorities, ca)
	if err := f.save(); err != nil {
		return err
	}
	return f.writeBundles(writeFile)
}

// DropOldCA leaves only the newest CA in every bundle, once it has signed every certificate.
func (f *Folder) DropOldCA() error {
	certificates, err := f.Certificates()
	if err != nil {
		return err
	}
	for _, c := range certificates {
		if !c.Current {
			return errors.New(c.Path + " still depends on the old CA; run `weir certs renew` and install the results first")
		}
	}
	f.state.Authorities = f.state.Authorities[len(f.state.Authorities)-1:]
	if err := f.save(); err != nil {
		return err
	}
	return f.writeBundles(writeFile)
}

// ClientsNeedNewBundle reports whether a CA is being replaced that could not
// endorse its successor, so that clients must load the new bundle before a renewal.
func (f *Folder) ClientsNeedNewBundle() bool {
	return len(f.state.Authorities) > 1 && f.newest().Endorsements == "" && !f.state.Plan.NoClientTLS
}

func (f *Folder) newest() authority { return f.state.Authorities[len(f.state.Authorities)-1] }

func (f *Folder) signer() (*pki.Authority, error) {
	ca, err := f.newest().parse()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.statePath(), err)
	}
	return ca, nil
}

func (f *Folder) issue(m Member, files pairFiles, life time.Duration) error {
	ca, err := f.signer()
	if err != nil {
		return err
	}
	var pair pki.Pair
	if files == peerPair {
		pair, err = ca.IssuePeer(m.Name, life)
	} else {
		pair, err = ca.IssueServer(m.Name, f.hosts(m), life)
		pair.Cert = append(pair.Cert, f.newest().Endorsements...)
	}
	if err != nil {
		return err
	}
	if err := writeFile(filepath.Join(f.ValidatorDir(m.Name), files.key), pair.Key); err != nil {
		return err
	}
	return writeFile(filepath.Join(f.ValidatorDir(m.Name), files.cert), pair.Cert)
}

// hosts lists the names in the members' client-port certificates.
func (f *Folder) hosts(members ...Member) []string {
	// Loopback is for health checks on the host itself.
	hosts := append([]string{pki.ServerName, "localhost", "127.0.0.1", "::1"}, f.state.Plan.AlsoHosts...)
	for _, m := range members {
		hosts = append(hosts, m.Host)
	}
	return slices.Compact(slices.Sorted(slices.Values(hosts)))
}

// writeBrowserCA writes the newest CA in the form that is safe to give a
// browser. It lasts as long as the certificates that it is for.
func (f *Folder) writeBrowserCA() error {
	if f.state.Plan.NoClientTLS {
		return nil
	}
	ca, err := f.signer()
	if err != nil {
		return err
	}
	var expires time.Time
	for _, m := range f.Members() {
		// A validator's folder may have been moved to its host.
		if leaf, err := clientPair.load(f.ValidatorDir(m.Name)); err == nil && leaf.NotAfter.After(expires) {
			expires = leaf.NotAfter
		}
	}
	cert, err := ca.ForBrowsers(f.hosts(f.Members()...), expires)
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(f.dir, browserCAFile), cert)
}

// prepareReturn comes before a removed name returns, or gets new certificates. It has missed every change of the CA since.
// The log knows a certificate by its second, so the new one must not share that with the void one.
func (f *Folder) prepareReturn(m Member) error {
	if !slices.Contains(f.state.Removed, m.Name) {
		return nil
	}
	dir := f.ValidatorDir(m.Name)
	if old, err := peerPair.load(dir); err == nil {
		time.Sleep(min(time.Second, time.Until(pki.IssuedAt(old).Add(time.Second))))
	}
	return writeFile(filepath.Join(dir, bundleFile), f.bundle())
}

func (f *Folder) bundle() (bundle []byte) {
	for _, ca := range f.state.Authorities {
		bundle = append(bundle, ca.Cert...)
	}
	return bundle
}

func (f *Folder) writeBundles(write func(path string, contents []byte) error) error {
	bundle := f.bundle()
	for _, m := range f.Members() {
		if err := write(filepath.Join(f.ValidatorDir(m.Name), bundleFile), bundle); err != nil {
			return err
		}
	}
	return write(filepath.Join(f.dir, bundleFile), bundle)
}
