package ingress

import (
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
)

// misspells reports whether a write comes from an outbox that takes another spelling than its gateway's.
// Such an outbox could pay a repeat that a database has respelled.
func misspells(w *api.Write, gateway uint32, gateways *state.Registry) bool {
	return w.Outbox.Spelling != 0 && w.Outbox.Spelling.Spelling() != gateways.Spelling(gateway).Spelling()
}

func otherSpelling(w *api.Write, declared api.StatedSpelling) api.Result {
	return invalid(api.Rejected, "spelling", fmt.Sprintf("the outbox takes the spelling %[1]s, and the gateway's is %[2]s; "+
		"if that is wrong, as after a restore, run `weir gateway spelling %[3]s %[1]s`", w.Outbox.Spelling.Spelling(), declared.Spelling(), w.Gateway))
}
