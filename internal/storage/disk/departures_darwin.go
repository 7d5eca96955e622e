package disk

// departures knows of none on macOS, so each sync lists the folder.
type departures struct{}

func watchDepartures(string) *departures { return &departures{} }

func (*departures) take() (names []string, all bool) { return nil, false }

func (*departures) close() {}
