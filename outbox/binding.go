package outbox

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// IDs are scoped to a gateway and a log, so under another of either, a transfer
// could commit a second time. A folder changes its gateway only if none can have committed.

// binding is what the store knows of the key that has signed its transfers.
type binding struct {
	Key string `json:"key,omitempty"`
	// Fixed means that a transfer has committed, or that an earlier key may have signed some.
	Fixed bool `json:"mixed,omitempty"`
	// Disowned means that the log has said, since rows were last taken, that Key is not the gateway's.
	Disowned bool `json:"disowned,omitempty"`
}

func disowns(err error) bool {
	return slices.ContainsFunc([]api.Reason{api.UnknownGateway, api.UnknownKey, api.BadSignature},
		func(reason api.Reason) bool { return client.HasReason(err, reason) })
}

// adopt checks that the folder is this gateway's and this log's, and makes the sender.
func (o *Outbox) adopt() error {
	var refusal error
	if err := o.store.do(func(t *tx) { refusal = t.bind(o.cfg.Key, o.cfg.Cluster.LogID) }); err != nil || refusal != nil {
		return cmp.Or(err, refusal)
	}
	stored, cluster := o.store.summary(), o.cfg.Cluster
	cluster.LogID, cluster.Epoch = cmp.Or(cluster.LogID, stored.LogID), stored.Epoch
	o.sender, refusal = newSender(o.store, cluster, &o.cfg)
	return refusal
}

func (t *tx) bind(key client.Key, log api.LogID) error {
	if t.Taken == 0 && !t.Binding.Fixed { // it has never taken a transfer, so a wrong first start binds nobody
		t.LogID, t.Epoch, t.Upgrade, t.Spelling = api.LogID{}, 0, upgrade{Since: t.now}, spelling{}
	}
	if t.FineUntil.IsZero() {
		if t.FineUntil = time.Unix(0, 0).UTC(); t.Gateway != "" {
			t.FineUntil = t.now
		}
	}
	if t.LogID != (api.LogID{}) && log != (api.LogID{}) && t.LogID != log {
		return fmt.Errorf("it belongs to log %s, not to %s", t.LogID, log)
	}
	signer := fmt.Sprintf("%d:%x", max(key.Version, 1), digestOf(key.PublicKey()))
	switch {
	case t.Gateway == key.Gateway && cmp.Or(t.Binding.Key, signer) == signer:
		t.Binding.Key = signer
	case !t.Binding.Fixed && (t.Binding.Disowned || t.Taken == 0):
		t.Upgrade.Checked, t.Spelling = false, spelling{}
		t.Gateway, t.Binding = key.Gateway, binding{Key: signer, Disowned: true} // no attempt counts so far
	case t.Gateway == key.Gateway:
		t.Binding = binding{Key: signer, Fixed: true}
	default:
		return fmt.Errorf("it belongs to gateway %q, under whose name its transfers may have committed, but the key is for %q", t.Gateway, key.Gateway)
	}
	return nil
}
