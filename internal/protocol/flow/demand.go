package flow

import "github.com/weirlog/weir/internal/network/wire"

// Offer is what a Gate has made of a write.
type Offer struct {
	Verdict Verdict
	rank    int8
	// withinShare is set if its gateway's bucket had room. Only such writes are demand.
	withinShare bool
	// following is set if its gateway writes at about the fair rate.
	following bool
}

// Demand is the bytes that an ingress was offered since its last report, by gateways within their share.
type Demand struct {
	Wanted int64
	// Starved is the part that was refused, and Following the part from gateways that write at about the fair rate.
	Starved, Following int64
	// OverShare is what gateways offered beyond their shares.
	OverShare int64
	// ByRank also has what idle disks took beyond a share, or the leader would not see its heaviest gateway.
	ByRank, below []uint32
	// RefusedRequests had nothing accepted, whatever the reason, and took the cores' time all the same.
	RefusedRequests uint32
	// withdrawn has been reported already, so it comes off what is taken next.
	withdrawn int64
}

// Accept counts a write that was taken.
func (d *Demand) Accept(o Offer, bytes int) {
	if o.withinShare {
		d.Wanted += int64(bytes)
	} else if d.OverShare += int64(bytes); o.Verdict != Admit {
		return
	}
	if o.following {
		d.Following += int64(bytes)
	}
	if d.ByRank == nil {
		d.ByRank = make([]uint32, 0, ranks)
	}
	d.ByRank = addAt(d.ByRank, max(o.rank, 0), bytes)
	if o.rank < 0 {
		d.below = addAt(d.below, -1-o.rank, bytes)
	}
}

func addAt(counts []uint32, at int8, bytes int) []uint32 {
	if missing := int(at) + 1 - len(counts); missing > 0 {
		counts = append(counts, make([]uint32, missing)...)
	}
	counts[at] += uint32(bytes)
	return counts
}

// Refuse counts a write that was not.
func (d *Demand) Refuse(o Offer, bytes int) {
	if d.Accept(o, bytes); o.withinShare {
		d.Starved += int64(bytes)
	}
}

// Withdraw undoes Accept, for a write that proved to need no room on the disks, or to need a lookup that it could not have.
func (d *Demand) Withdraw(o Offer, bytes int) {
	if o.withinShare {
		d.withdrawn += int64(bytes)
	}
}

// Report moves the demand into a Forward.
func (d *Demand) Report(f *wire.Forward) {
	if less := min(d.withdrawn, d.Wanted-d.Starved); less > 0 {
		d.Following -= d.Following * less / d.Wanted
		d.Wanted, d.withdrawn = d.Wanted-less, d.withdrawn-less
	}
	f.WantedBytes, f.StarvedBytes, f.FollowingBytes, f.WantedByRank = d.Wanted, d.Starved, d.Following, d.ByRank
	f.WantedBelow, f.RefusedRequests, f.OverShareBytes = d.below, d.RefusedRequests, d.OverShare
	*d = Demand{withdrawn: d.withdrawn}
}
