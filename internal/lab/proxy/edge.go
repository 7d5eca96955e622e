package proxy

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/network/pki"
)

// prepareEdge writes an edge's profile and certificate, and returns its arguments.
func (p *Process) prepareEdge(dir string, o Options) ([]string, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	pair, err := authority.IssueServer("edge", []string{ports.Host}, 7*24*time.Hour)
	profile, encodeErr := config.EncodeYAML(o.Profile)
	args := []string{"edge", "--listen", p.address}
	for flag, content := range map[string][]byte{"profile": profile, "cert": pair.Cert, "key": pair.Key} {
		path := filepath.Join(dir, flag)
		args, err = append(args, "--"+flag, path), errors.Join(err, os.WriteFile(path, content, 0o600))
	}
	if o.OnlyListed {
		args = append(args, "--only-listed")
	}
	p.trust = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: ports.Host}
	p.trust.RootCAs.AppendCertsFromPEM(authority.Cert)
	return args, errors.Join(err, encodeErr)
}

// URL is the base of the proxy's routes.
func (p *Process) URL() string {
	if p.trust != nil {
		return "https://" + p.address
	}
	return "http://" + p.address
}

// TLS is what a client needs for that URL. It is nil for plain text.
func (p *Process) TLS() *tls.Config { return p.trust }
