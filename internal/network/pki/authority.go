// Package pki issues a cluster's certificates and turns them into TLS
// configurations that follow changes to their files.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/weirlog/weir/api"

	"github.com/weirlog/weir/internal/config"
)

const (
	year = 365 * 24 * time.Hour
	// AuthorityLife is how long a new CA is valid.
	AuthorityLife = 20 * year
	// CertificateLife is the default life of a validator's certificates. It is
	// under the 825 days that Apple's systems allow a server certificate.
	CertificateLife = 2 * year
	// clockSlack backdates certificates for hosts whose clocks are behind.
	clockSlack = 24 * time.Hour

	// A peer certificate holds its validator's name as the URI urn:weir:peer:NAME.
	// A client-port certificate has none, so it cannot join the cluster.
	peerScheme = "urn"
	peerPrefix = "weir:peer:"
)

// ServerName is in every client-port certificate that `weir init` issues,
// because nginx checks all the servers of an upstream against one name.
const ServerName = "weir.internal"

// Pair is a certificate and its private key, in PEM.
type Pair struct {
	Cert, Key []byte
}

// Authority is a CA that can sign.
type Authority struct {
	Pair
	cert *x509.Certificate
	key  crypto.PrivateKey
}

// NewAuthority makes a CA with a fresh key.
func NewAuthority() (*Authority, error) {
	pair, err := issue(&x509.Certificate{
		// The suffix tells CAs apart while a bundle holds two.
		Subject:               pkix.Name{CommonName: "Weir CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		// With no limit on the length of a path, so that it can endorse its successors.
		IsCA: true,
	}, AuthorityLife, nil)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(pair)
}

// ParseAuthority reads a CA that NewAuthority, or another tool, made.
func ParseAuthority(pair Pair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.Cert, pair.Key)
	if err != nil {
		return nil, err
	}
	if !parsed.Leaf.IsCA {
		return nil, errors.New("the certificate is not a CA's")
	}
	return &Authority{Pair: pair, cert: parsed.Leaf, key: parsed.PrivateKey}, nil
}

// Signed reports whether a issued cert.
func (a *Authority) Signed(cert *x509.Certificate) bool {
	return cert.CheckSignatureFrom(a.cert) == nil
}

// IssuePeer makes the certificate with which a validator proves its name to the others.
func (a *Authority) IssuePeer(name string, life time.Duration) (Pair, error) {
	if !api.ValidName(name) {
		return Pair{}, fmt.Errorf("validator name %q is not %s", name, api.NameRule)
	}
	return issue(&x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{"peer"}},
		URIs:        []*url.URL{{Scheme: peerScheme, Opaque: peerPrefix + name}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, life, a)
}

// IssueServer makes the certificate for a validator's client ports, valid for
// the given host names and IP addresses.
func (a *Authority) IssueServer(name string, hosts []string, life time.Duration) (Pair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{"client port"}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return issue(template, life, a)
}

// issue signs template for a fresh key. With no signer it signs itself.
// The keys are P-256 because browsers refuse Ed25519 certificates.
func issue(template *x509.Certificate, life time.Duration, signer *Authority) (Pair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Pair{}, err
	}
	if signer == nil {
		signer = &Authority{cert: template, key: key}
	}
	cert, err := sign(template, key.Public(), time.Now().Add(life), signer)
	if err != nil {
		return Pair{}, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return Pair{}, err
	}
	return Pair{Cert: cert, Key: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})}, nil
}

// sign returns a certificate in PEM.
func sign(template *x509.Certificate, key crypto.PublicKey, expires time.Time, signer *Authority) ([]byte, error) {
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSlack), expires
	cert, err := x509.CreateCertificate(rand.Reader, template, signer.cert, key, signer.key)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), nil
}

// Dated is the second from which the peer certificate in some files is valid, or zero if they cannot be used.
func Dated(files config.PeerTLS) int64 {
	pair, err := watch(parsePair, files.Cert, files.Key)
	if err != nil {
		return 0
	}
	return pair.value.Leaf.NotBefore.Unix()
}

// IssuedAt is when an Authority made a certificate, to the second.
func IssuedAt(cert *x509.Certificate) time.Time { return cert.NotBefore.Add(clockSlack) }

// PeerName returns the validator that a peer certificate names.
func PeerName(cert *x509.Certificate) (string, error) {
	for _, uri := range cert.URIs {
		if name, ok := strings.CutPrefix(uri.Opaque, peerPrefix); ok && uri.Scheme == peerScheme && api.ValidName(name) {
			return name, nil
		}
	}
	return "", fmt.Errorf("%q is not a peer certificate: it lacks the URI %s:%sNAME", cert.Subject, peerScheme, peerPrefix)
}
