package validator

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/validator/confirm"
)

// longestCheckWait is how long a signed question may wait for its check. Light writes may wait longer.
const longestCheckWait = 50 * time.Millisecond

var errLookupsBusy = hint.Errorf(api.LookupsBusy, hint.Election, "this validator is spending all the time that it can spare on lookups")

var errRetiredKey = &api.Error{Reason: api.RetiredKey, Field: "key_version", Message: "this key has been retired or revoked; sign with the gateway's newest"}

var errNoSearch = api.FieldErrorf(api.UpgradeNeeded, "later_from", "validators no longer search for later IDs; upgrade this outbox or client")

// LookupOwn judges the key only on current knowledge, so a key opens nothing from
// the moment that its retirement is acknowledged. A live key opens all of its
// gateway's writes, whichever key signed them.
func (v *Service) LookupOwn(ctx context.Context, request *api.OwnLookup) (api.Record, error) {
	switch {
	case request.LaterFrom != 0: // NotFound would tell an outdated outbox that it may send
		return api.Record{}, errNoSearch
	case !api.ValidName(request.Gateway):
		return api.Record{}, &api.Error{Reason: api.Malformed, Field: "gateway", Message: "must be " + api.NameRule}
	case request.ID == api.ID{}:
		return api.Record{}, &api.Error{Reason: api.Malformed, Field: "id", Message: "must be a UUID other than all zeros"}
	case len(request.Signature) != api.SignatureBytes:
		return api.Record{}, &api.Error{Reason: api.BadSignature, Field: "signature", Message: fmt.Sprintf("must be %d bytes", api.SignatureBytes)}
	}
	s, err := v.gate.Log(ctx)
	if err != nil {
		return api.Record{}, err
	}
	g := s.Gateways.ByName(request.Gateway)
	if err := v.checkProof(s, g, request.KeyVersion, request.Signed, request.Signature); err != nil {
		return api.Record{}, err
	}
	turn := lookupTurn{g.Number, request.ID}
	if !v.ownLookups.begin(time.Now(), turn) {
		return api.Record{}, errLookupsBusy
	}
	endTurn := sync.OnceFunc(func() { v.ownLookups.end(time.Now(), turn) })
	defer endTurn()
	found, err := v.lookupCurrent(ctx, s, request.Gateway, request.ID, endTurn)
	if limit := state.BackupLimit(s.Cluster()); err == nil && limit != math.MaxUint64 {
		found.BackedUp = &limit
	}
	return found, err
}

func (v *Service) checkProof(s confirm.Log, g *state.Gateway, keyVersion uint32, signed func(api.LogID) []byte, proof []byte) error {
	_, err := v.provenVersion(s.Cluster(), g, keyVersion, signed, proof)
	return err
}

// provenVersion is that of the live key which made the proof. After a restore it may not be the one named.
func (v *Service) provenVersion(cluster *wire.Cluster, g *state.Gateway, keyVersion uint32, signed func(api.LogID) []byte, proof []byte) (uint32, error) {
	if cluster.GetKeysSuspended() {
		return 0, state.ErrKeysSuspended
	}
	if g == nil {
		return 0, reader.ErrUnknownGateway
	}
	version := max(keyVersion, 1)
	err := v.checkProofUnder(g, version, signed, proof)
	if reason := api.ReasonOf(err); reason != api.UnknownKey && reason != api.BadSignature {
		return version, err
	}
	if other := state.Renumbered(cluster, version, g.Versions(), g.Retired); other != 0 {
		if second := v.checkProofUnder(g, other, signed, proof); api.ReasonOf(second) != api.BadSignature {
			return other, second
		}
	}
	return version, err
}

func (v *Service) checkProofUnder(g *state.Gateway, version uint32, signed func(api.LogID) []byte, proof []byte) error {
	key := g.Key(version)
	if key == nil {
		return &api.Error{Reason: api.UnknownKey, Field: "key_version", Message: fmt.Sprintf("the gateway's newest key is version %d", g.Versions())}
	}
	info := v.Info()
	verification := signature.Verification{Key: key, Head: signed(info.LogID), Signature: proof}
	switch {
	case info.Signatures == api.Synthetic:
		verification.Genuine = api.Verify(api.Synthetic, key, verification.Head, verification.Signature)
	case v.Checks.Wait(1) > longestCheckWait:
		return errLookupsBusy
	default:
		v.Checks.Run([]*signature.Verification{&verification}, false)
	}
	switch {
	case !verification.Genuine:
		return &api.Error{Reason: api.BadSignature, Field: "signature",
			Message: "is not that of this request, by this gateway in this log, under that key version"}
	case version <= g.Retired:
		return errRetiredKey
	}
	return nil
}
