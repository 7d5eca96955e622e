package transport

// Incumbent decides which process a peer's name stands for, when a clone of a
// validator runs beside it. The one that answers at the listed address always does.
// Another is let in only while nothing answers there and no process holds the link,
// as when a validator has moved, or cannot be dialled.
//
// A process is known by its run, which is never zero. The zero value has yet to
// try the address.
type Incumbent struct {
	listed uint64 // the run that last answered at the address
	vacant bool
}

// Answered records the run that a dial of the listed address found, or zero for none.
func (i *Incumbent) Answered(run uint64) {
	if i.vacant = run == 0; !i.vacant {
		i.listed = run
	}
}

// Listed reports whether a run is the last to have answered at the listed address.
func (i *Incumbent) Listed(run uint64) bool { return run == i.listed }

// Admits reports whether a run may make a link, while linked holds one, or is zero.
func (i *Incumbent) Admits(run, linked uint64) bool {
	return i.Listed(run) || run == linked || linked == 0 && i.vacant
}
