package pki

import (
	"context"
	"log/slog"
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
	expiry := func(cert, key string) time.Time {
		pair, err := watch(parsePair, cert, key)
		if err != nil {
			return time.Time{}
		}
		return pair.value.Leaf.NotAfter
	}
	expiries := map[string]time.Time{"peer": expiry(v.PeerTLS.Cert, v.PeerTLS.Key)}
	if _, err := peerConfigNow(v.Name, v.PeerTLS); err != nil && time.Now().Before(expiries["peer"]) {
		expiries["peer"] = time.Time{}
	}
	if v.ClientTLS.Cert != "" {
		expiries["client"] = expiry(v.ClientTLS.Cert, v.ClientTLS.Key)
	}
	return expiries
}

// WarnOfExpiry logs a warning every few hours in the last month of each of a
// validator's certificates, until ctx ends. Links outlive their certificates, so
// without it the first sign would be a validator that cannot reconnect.
func WarnOfExpiry(ctx context.Context, log *slog.Logger, v *config.Validator) {
	for {
		for name, expires := range Expiries(v) {
			// Files that cannot be used are reported by whatever uses them.
			if !expires.IsZero() && time.Until(expires) < expiryNotice {
				log.Warn("a certificate is near or past its end; run `weir certs renew`", "certificate", name, "expires", expires)
			}
		}
		if !pause.For(ctx, expiryInterval) {
			return
		}
	}
}
