package wire

import "cmp"

// BaseEpoch is the epoch of the founding, or of the last restore or forced recovery. Validators work together
// only if they share it. An epoch that began inside the log parts nobody, since each comes to it by applying an entry.
func (c *Cluster) BaseEpoch() uint64 { return cmp.Or(c.GetInLogFrom(), c.GetEpoch()) }
