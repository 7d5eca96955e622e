package peers

import (
	"maps"
	"time"
)

// addressTurn is how long each of a peer's two addresses is dialled. It outlasts an attempt to connect.
const addressTurn = 2 * time.Second

// addresses is where the host dials the members.
type addresses struct {
	// configured is the validator's own list, and dialled what the host was last told.
	configured, dialled map[string]string
	configuredTurn      bool
}

func (t *Table) takeTurnsAtAddresses(now time.Time) {
	t.addresses.configuredTurn = now.Sub(t.origin)/addressTurn%2 == 1
	t.dial()
}

// dial aims at the roster's addresses, which decide between two processes of one name. A member with
// no link is sought at its configured one by turns, since the roster cannot change while all have moved.
func (t *Table) dial() {
	if t.roster == nil {
		return
	}
	a, wanted := &t.addresses, map[string]string{}
	for _, m := range t.roster.Members {
		wanted[m.Name] = m.Address
		if other := a.configured[m.Name]; other != "" && a.configuredTurn && m.Name != t.Self.Name && t.Named(m.Name) == nil {
			wanted[m.Name] = other
		}
	}
	if !maps.Equal(wanted, a.dialled) {
		a.dialled = maps.Clone(wanted)
		t.host.SetPeers(a.dialled)
	}
}
