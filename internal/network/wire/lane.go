package wire

// Lane is one of a link's two ordered streams.
type Lane uint8

// Heartbeats, votes and credit travel apart from bulk data.
const (
	Control Lane = iota
	Bulk

	// Lanes is how many there are.
	Lanes
)
