package api

import "bytes"

// drillPrefix begins the ID under which a drill serves its copy of a log.
const drillPrefix = "drill\x00"

// DrillID is the ID that a restore drill gives for its log. To a client that knows
// the real one, the drill is a stranger, and not that log after a recovery.
func DrillID(log LogID) LogID {
	copy(log[:], drillPrefix)
	return log
}

// IsDrill reports whether an ID is a DrillID. A drill takes no writes.
func IsDrill(log LogID) bool { return bytes.HasPrefix(log[:], []byte(drillPrefix)) }
