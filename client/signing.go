package client

import (
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
)

// sign returns a request's writes. A bundle is signed anew for each attempt, whose entries may be others.
func (g *Gateway) sign(r request) []api.Write {
	writes := make([]api.Write, 0, r.writes)
	for _, o := range r.group {
		writes = append(writes, g.key.unsigned(o.ID, o.payload(), o.Void))
		for i, leg := range o.legs() {
			writes = append(writes, g.key.unsigned(api.LegID(o.ID, i+1, 1+len(o.Legs)), leg, false))
		}
	}
	if r.runs == nil {
		g.signEach(r.group, writes)
	}
	group, rest := r.group, writes
	for _, entries := range r.runs {
		n := writesIn(group[:entries])
		switch {
		case r.signed != nil:
			g.signer.SignBundle(g.client.log, r.signed.SeedAt(len(writes)-len(rest)), rest[:n])
		case n == 1:
			g.signEach(group[:1], rest)
		default:
			g.signer.SignBundle(g.client.log, group[0].kept.bundleSeed(), rest[:n])
		}
		group, rest = group[entries:], rest[n:]
	}
	return writes
}

// bundleSeed is that of each bundle which the entry begins. The leader finds an exact repeat of one with a single lookup.
func (k *kept) bundleSeed() api.Seed {
	k.seeding.Do(func() { k.seed = api.NewSeed() })
	return k.seed
}

// signEach uses a core for each pace.SpreadFrom writes.
func (g *Gateway) signEach(group []outgoing, writes []api.Write) {
	sign := func(from int) {
		for i := from; i < min(from+pace.SpreadFrom, len(group)); i++ {
			s := group[i].kept
			s.signing.Do(func() { s.signature = signatureOf(g.signer, g.client.log, &writes[i]) })
			writes[i].Signature = s.signature
		}
	}
	var others sync.WaitGroup
	for from := pace.SpreadFrom; from < len(group); from += pace.SpreadFrom {
		others.Go(func() { sign(from) })
	}
	sign(0)
	others.Wait()
}

func signatureOf(signer api.Signer, log api.LogID, w *api.Write) []byte {
	signature := signer.Sign(w.AppendSigned(nil, log))
	return signature[:]
}
