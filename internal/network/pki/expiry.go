package pki

import (
	"context"
	"log/slog"
	"time"

	"github.com/weirlog/weir/internal/config"
)

const (
	expiryNotice   = 30 * 24 * time.Hour
	expiryInterval = 6 * time.Hour
)

// WarnOfExpiry logs a warning every few hours in the last month of each of a
// validator's certificates, until ctx ends. Links outlive their certificates, so
// without it the first sign would be a validator that cannot reconnect.
func WarnOfExpiry(ctx context.Context, log *slog.Logger, v *config.Validator) {
	for {
		for _, files := range [][]string{{v.PeerTLS.Cert, v.PeerTLS.Key}, {v.ClientTLS.Cert, v.ClientTLS.Key}} {
			// Files that are absent or unusable are reported by whatever uses them.
			if pair, err := watch(parsePair, files...); err == nil && time.Until(pair.value.Leaf.NotAfter) < expiryNotice {
				log.Warn("a certificate is near or past its end; run `weir certs renew`", "file", files[0], "expires", pair.value.Leaf.NotAfter)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(expiryInterval):
		}
	}
}
