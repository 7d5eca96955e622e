package report

// Cell is a Tally with its Slot.
type Cell struct {
	Slot
	Tally
}

// Cells holds one Tally for each Slot. The zero value is empty.
type Cells struct {
	List  []*Cell `json:"list"`
	index map[Slot]*Cell
}

// At returns a slot's tally, which it makes if need be.
func (c *Cells) At(slot Slot) *Tally {
	if c.index == nil {
		c.index = map[Slot]*Cell{}
		for _, cell := range c.List {
			c.index[cell.Slot] = cell
		}
	}
	if c.index[slot] == nil {
		c.index[slot] = &Cell{Slot: slot}
		c.List = append(c.List, c.index[slot])
	}
	return &c.index[slot].Tally
}

func (c *Cells) merge(other *Cells) {
	for _, cell := range other.List {
		c.At(cell.Slot).Merge(&cell.Tally)
	}
}

// Count adds what gateways counted. Only phases keep regions apart.
func (r *Run) Count(slot Slot, t *Tally) {
	r.BySecond.At(Slot{Second: slot.Second, Phase: slot.Phase, Group: slot.Group}).Merge(t)
	r.ByPhase.At(Slot{Phase: slot.Phase, Group: slot.Group, Region: slot.Region}).Merge(t)
}

// fold sums the cells that fall within the load, by row and group.
func (r *Run) fold(cells *Cells, rows int, row func(Slot) int) [][]Tally {
	sums := make([][]Tally, rows)
	for i := range sums {
		sums[i] = make([]Tally, len(r.Groups))
	}
	for _, cell := range cells.List {
		if cell.Phase < len(r.Phases) && row(cell.Slot) < rows {
			sums[row(cell.Slot)][cell.Group].Merge(&cell.Tally)
		}
	}
	return sums
}
