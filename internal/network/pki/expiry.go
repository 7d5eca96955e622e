package pki

import (
	"context"
	"crypto/x509"
	"log/slog"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/config"
)

const (
	expiryNotice   = 30 * 24 * time.Hour
	expiryInterval = 6 * time.Hour
)

// Expiries says when a validator's "peer" and "client" certificates expire, as
// their files are now. The time is zero for files that would fail its next start.
func Expiries(v *config.Validator) map[string]time.Time {
	expiries := map[string]time.Time{"peer": peerExpiry(v.Name, v.PeerTLS)}
	if v.ClientTLS.Cert != "" {
		expiries["client"] = time.Time{}
		if pair, err := watch(parsePair, v.ClientTLS.Cert, v.ClientTLS.Key); err == nil {
			expiries["client"] = pair.value.Leaf.NotAfter
		}
	}
	return expiries
}

// peerExpiry is when the certificate's last path to a CA ends, since a CA may end before what it has signed.
func peerExpiry(name string, files config.PeerTLS) (last time.Time) {
	pair, err := watchPeerPair(name, files)
	if err != nil {
		return time.Time{}
	}
	if ended := pair.value.Leaf.NotAfter; !time.Now().Before(ended) {
		return ended
	}
	roots, err := LoadBundle(files.CA)
	if err != nil {
		return time.Time{}
	}
	paths, _ := verifyOwn(pair.value, roots) // an error comes with none
	for _, path := range paths {
		first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(last) {
			last = first.NotAfter
		}
	}
	return last
}

// WarnOfExpiry logs a warning every few hours in the last month of each of a
// validator's certificates, until ctx ends. Links outlive their certificates, so
// without it the first sign would be a validator that cannot reconnect.
func WarnOfExpiry(ctx context.Context, log *slog.Logger, v *config.Validator) {
	for {
		for name, expires := range Expiries(v) {
			// Files that cannot be used are reported by whatever uses them.
			if !expires.IsZero() && time.Until(expires) < expiryNotice {
				log.Warn("a certificate is near or past its end; run `weir certs renew`, or replace its CA if that is what ends", "certificate", name, "expires", expires)
			}
		}
		if !pause.For(ctx, expiryInterval) {
			return
		}
	}
}
