package peers

import (
	"cmp"
	"slices"

	"github.com/weirlog/weir/api"
)

// JoinOnly keeps a validator that has no log from taking up any epoch but one. Zero lets it choose.
func (t *Table) JoinOnly(epoch uint64) { t.joining = joining{epoch, epoch} }

// joining is the base epoch that a validator with no log may take up, or zero while it cannot tell.
type joining struct {
	epoch uint64
	// named is the operator's choice, which may be an epoch that began inside the log.
	named uint64
}

// Epoch is the base epoch whose validators this one works with, or zero for none.
func (t *Table) Epoch() uint64 { return cmp.Or(t.Self.Epoch, t.joining.epoch) }

// InOtherEpochs returns the peers that hold a log, and not in that epoch.
func (t *Table) InOtherEpochs() []*Peer {
	return slices.DeleteFunc(slices.Clone(t.linked), func(p *Peer) bool { return !t.inOtherEpoch(p) })
}

func (t *Table) inOtherEpoch(p *Peer) bool {
	return len(p.Pulse.GetLogId()) > 0 && p.Pulse.Epoch != t.Epoch()
}

// chooseEpoch decides anew which epoch a validator with no log may take up.
func (t *Table) chooseEpoch() {
	if len(t.Self.LogID) > 0 {
		return
	}
	epoch := t.undisputedEpoch()
	if t.joining.named != 0 {
		epoch = t.baseOfNamed()
	}
	if epoch == t.joining.epoch || epoch == 0 && len(t.InOtherEpochs()) == 0 {
		return
	}
	t.joining.epoch, t.roster = epoch, nil
	t.judgeAll()
}

func (t *Table) baseOfNamed() uint64 {
	for _, p := range t.linked {
		if slices.Contains(p.Pulse.GetEpochs(), t.joining.named) {
			return p.Pulse.Epoch
		}
	}
	return t.joining.epoch
}

// undisputedEpoch is the only epoch in sight that takes writes. Where none does, it is the only one in sight.
// But any one folder can be made to begin an epoch, even a removed validator's, so a restored epoch that takes
// no writes must also wait until every configured peer has had its say. So must a first epoch that has met another.
func (t *Table) undisputedEpoch() uint64 {
	var held, working []uint64
	for _, p := range t.linked {
		if len(p.Pulse.GetLogId()) > 0 {
			if held = append(held, p.Pulse.Epoch); p.Pulse.TakesWrites {
				working = append(working, p.Pulse.Epoch)
			}
		}
	}
	disputed := slices.ContainsFunc(t.linked, func(p *Peer) bool { return p.Pulse.GetDisputed() })
	switch held, working = slices.Compact(held), slices.Compact(working); {
	case len(working) == 1:
		return working[0]
	case len(held) == 1 && (held[0] == api.FirstEpoch && !disputed || len(t.Unheard()) == 0):
		return held[0]
	}
	return 0
}

// Unheard names the configured peers that have sent no pulse, and that no holder of a log excuses.
func (t *Table) Unheard() (names []string) {
	for name := range t.addresses.configured {
		excuses := func(p *Peer) bool { return len(p.Pulse.GetLogId()) > 0 && slices.Contains(p.Pulse.Excused, name) }
		if p := t.Named(name); name != t.Self.Name && (p == nil || p.Pulse == nil) && !slices.ContainsFunc(t.linked, excuses) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (t *Table) judgeAll() {
	for _, p := range t.linked {
		if p.Pulse != nil {
			t.judge(p)
		}
	}
}
