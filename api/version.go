package api

// A command's sender says in HeaderVersion how it spells commands. Before Version, a limit
// that set_retention left out was removed, and now it is kept. So such a command is
// refused without the header.
const (
	HeaderVersion = "Weir-Version"
	Version       = "2"
)
