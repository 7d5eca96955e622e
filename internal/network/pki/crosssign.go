package pki

// A CA is a name and a key, so more than one certificate can stand for it, and
// whatever it has issued is valid under each.

import (
	"crypto/x509"
	"net"
	"slices"
	"strings"
	"time"
)

// sameCATemplate is the template of another certificate for the same CA.
func (a *Authority) sameCATemplate() *x509.Certificate {
	return &x509.Certificate{
		RawSubject: a.cert.RawSubject, SubjectKeyId: a.cert.SubjectKeyId,
		KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
}

// CanEndorse is false for a CA that allows no other CA beneath it, as those of
// release 0.1.0 do.
func (a *Authority) CanEndorse() bool { return !a.cert.MaxPathLenZero }

// Endorse returns a certificate in PEM by which a vouches for its successor. A
// server that shows it after its own is accepted by clients that trust only a.
func (a *Authority) Endorse(successor *Authority) ([]byte, error) {
	return sign(successor.sameCATemplate(), successor.cert.PublicKey, a.cert.NotAfter, a)
}

// ForBrowsers returns a certificate in PEM for a that is good only for servers
// at the given hosts, and only until it expires. A browser lets any CA that it
// trusts speak for every site, unless the CA's certificate says otherwise.
func (a *Authority) ForBrowsers(hosts []string, expires time.Time) ([]byte, error) {
	template := a.sameCATemplate()
	template.MaxPathLenZero, template.PermittedDNSDomainsCritical = true, true
	// A kind of name with no entry would be unconstrained, so there is one of each.
	template.PermittedDNSDomains = []string{ServerName}
	template.PermittedIPRanges = []*net.IPNet{onlyAddress(net.IPv6loopback)}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.PermittedIPRanges = append(template.PermittedIPRanges, onlyAddress(ip))
		} else {
			template.PermittedDNSDomains = append(template.PermittedDNSDomains, strings.TrimPrefix(host, "*."))
		}
	}
	// A permitted name brings all those under it, which for a host called "app" is a
	// whole top-level domain. A leading dot means only those under it.
	for _, name := range template.PermittedDNSDomains {
		if !slices.ContainsFunc(hosts, func(host string) bool { return isUnder(host, name) }) {
			template.ExcludedDNSDomains = append(template.ExcludedDNSDomains, "."+name)
		}
	}
	return sign(template, a.cert.PublicKey, expires, &Authority{cert: template, key: a.key})
}

func onlyAddress(ip net.IP) *net.IPNet {
	if short := ip.To4(); short != nil {
		ip = short
	}
	return &net.IPNet{IP: ip, Mask: net.CIDRMask(8*len(ip), 8*len(ip))}
}

func isUnder(host, domain string) bool {
	return strings.HasSuffix(strings.ToLower(host), "."+strings.ToLower(domain))
}
