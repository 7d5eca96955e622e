package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/weirlog/weir/internal/config"
)

// Check reports what is wrong with a validator's TLS files, if anything.
func Check(v *config.Validator) error {
	if _, err := PeerConfig(v.Name, v.PeerTLS); err != nil {
		return fmt.Errorf("peer_tls: %w", err)
	}
	if v.ClientTLS.Cert == "" {
		return nil
	}
	if _, err := ServerConfig(v.ClientTLS.Cert, v.ClientTLS.Key); err != nil {
		return fmt.Errorf("client_tls: %w", err)
	}
	return nil
}

// ServerConfig secures a client port. Each handshake uses the files as they
// are then, so a certificate is renewed with no restart.
func ServerConfig(certFile, keyFile string) (*tls.Config, error) {
	pair, err := awaitPair(func() (*watched[*tls.Certificate], error) { return watch(parsePair, certFile, keyFile) })
	if err != nil {
		return nil, err
	}
	tickets := new(tls.Config) // holds their keys, whoever clones the other
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.current(), nil },
		WrapSession: func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
			if state.DidResume && state.Version == tls.VersionTLS12 {
				// OpenSSL takes a new ticket to end the old session, and does not give nginx the new one.
				// An empty ticket (RFC 5077, 3.3) lets a proxy resume the same session thousands of times.
				return nil, nil
			}
			return tickets.EncryptTicket(state, session)
		},
		UnwrapSession: tickets.DecryptTicket,
	}, nil
}

// PeerConfig secures both ends of the named validator's links. It admits any
// peer certificate signed by a CA in the bundle; PeerName says whose it is.
// Each handshake uses the files as they are then.
func PeerConfig(name string, files config.PeerTLS) (*tls.Config, error) {
	return awaitPair(func() (*tls.Config, error) { return peerConfigNow(name, files) })
}

func peerConfigNow(name string, files config.PeerTLS) (*tls.Config, error) {
	roots, err := watch(parseBundle, files.CA)
	if err != nil {
		return nil, err
	}
	pair, err := watchPeerPair(name, files)
	if err != nil {
		return nil, err
	}
	if _, err := verifyOwn(pair.current(), roots.current()); err != nil {
		return nil, fmt.Errorf("%s is not valid under %s: %w", files.Cert, files.CA, err)
	}
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.current(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair.current(), nil },
		// The built-in checks want a host name and a fixed pool of CAs.
		// VerifyConnection takes their place, in both directions.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := verifyPeer(state.PeerCertificates, roots.current())
			return err
		},
		SessionTicketsDisabled: true,
	}, nil
}

// LoadBundle reads a PEM file of CAs, once.
func LoadBundle(path string) (*x509.CertPool, error) {
	roots, err := watch(parseBundle, path)
	if err != nil {
		return nil, err
	}
	return roots.value, nil
}

func parsePair(contents [][]byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(contents[0], contents[1])
	if err != nil {
		return nil, unpairedError{err}
	}
	return &pair, nil
}

// unpairedError is for a certificate and a key that make no pair.
type unpairedError struct{ error }

// awaitPair gives a renewal time to replace the second of its two files, since a start has no earlier pair to go on with.
func awaitPair[T any](load func() (T, error)) (T, error) {
	const patience, every = 2 * time.Second, 20 * time.Millisecond
	for end := time.Now().Add(patience); ; time.Sleep(every) {
		loaded, err := load()
		if !errors.As(err, new(unpairedError)) || time.Now().After(end) {
			return loaded, err
		}
	}
}

func watchPeerPair(name string, files config.PeerTLS) (*watched[*tls.Certificate], error) {
	return watch(func(contents [][]byte) (*tls.Certificate, error) { return parsePeerPair(name, contents) }, files.Cert, files.Key)
}

func parsePeerPair(name string, contents [][]byte) (*tls.Certificate, error) {
	pair, err := parsePair(contents)
	if err != nil {
		return nil, err
	}
	holder, err := PeerName(pair.Leaf)
	if err != nil {
		return nil, err
	}
	if holder != name {
		return nil, fmt.Errorf("the certificate belongs to validator %q, but this is %q", holder, name)
	}
	return pair, nil
}

func parseBundle(contents [][]byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(contents[0]) {
		return nil, errors.New("found no PEM certificate")
	}
	return pool, nil
}

// verifyOwn finds at start-up what every peer would otherwise refuse later.
func verifyOwn(pair *tls.Certificate, roots *x509.CertPool) ([][]*x509.Certificate, error) {
	chain := make([]*x509.Certificate, len(pair.Certificate))
	for i, der := range pair.Certificate {
		var err error
		if chain[i], err = x509.ParseCertificate(der); err != nil {
			return nil, err
		}
	}
	return verifyPeer(chain, roots)
}

// verifyPeer checks a chain, which crypto/tls never lets be empty, and returns its paths to the roots.
func verifyPeer(chain []*x509.Certificate, roots *x509.CertPool) ([][]*x509.Certificate, error) {
	if _, err := PeerName(chain[0]); err != nil {
		return nil, err
	}
	intermediates := x509.NewCertPool()
	for _, cert := range chain[1:] {
		intermediates.AddCert(cert)
	}
	return chain[0].Verify(x509.VerifyOptions{
		Roots:         roots,
		Intermediates: intermediates,
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
}
