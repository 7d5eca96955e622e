// Package api holds what travels between Weir and its clients: the JSON
// bodies, the routes, the limits and the bytes that a gateway signs.
package api

// Routes of the HTTP API. Those marked "read" or "admin" need a bearer token
// of that role; an admin token may also read.
const (
	PathWrite  = "/v1/write"  // POST Write, answered by a Result under Result.HTTPStatus
	PathWrites = "/v1/writes" // POST Batch, answered by 200 and BatchResult

	PathOwnLookup = "/v1/lookup/own" // POST OwnLookup, answered by Record

	PathRecords = "/v1/records" // read: GET ?from=&limit=&min_position=, answered by Page
	PathLookup  = "/v1/lookup"  // read: GET ?gateway=&id=&min_position=, answered by Record
	PathTail    = "/v1/tail"    // read: GET ?from=&min_position=, one Record a line; an empty line is a keep-alive
	PathStatus  = "/v1/status"  // read: GET, answered by Status

	PathInfo    = "/v1/info" // GET ?confirm=, answered by Info
	PathHealth  = "/healthz" // GET: 200 while the process serves
	PathReady   = "/readyz"  // GET: 200 while the validator can take writes, full or not
	PathSpare   = "/sparez"  // GET: 200 while the validator is current, and any one voter may stop
	PathMetrics = "/metrics" // GET: Prometheus text

	PathAdmin    = "/v1/admin"                // admin: POST Command, answered by CommandResult
	PathGateways = "/v1/admin/gateways"       // admin: GET ?after=&limit=&name=, answered by GatewayPage
	PathMatch    = "/v1/admin/gateways/match" // admin: POST GatewayMatch, answered by GatewayPage
	PathFetch    = "/v1/admin/fetch"          // admin: POST, opaque bytes both ways, for backups
	PathLab      = "/v1/lab"                  // admin: POST Faults; only in a cluster founded as a lab
)

// HeaderEpoch is on every answer of a founded cluster. The epoch changes only when an operator
// does something that may lose acknowledged writes. On a request it names the epoch of the writes
// or of the positions, which is FirstEpoch if it is left out.
const HeaderEpoch = "Weir-Epoch"

// ParamEpoch is HeaderEpoch as a query parameter, which passes a proxy that drops headers.
const ParamEpoch = "epoch"

// ParamConfirm, set to true, asks for an Info that is Confirmed.
const ParamConfirm = "confirm"

// Limits on what a client may send or ask for.
const (
	MaxPayloadBytes  = 256 << 10
	MaxRequestBytes  = 4 << 20
	MaxRequestWrites = 4096
	MaxPageRecords   = 10_000
	MaxPageBytes     = 4 << 20
	MaxNameBytes     = 64
	MaxNewGateways   = 10_000 // in one command
)

// Info is what a client must know before it can sign.
type Info struct {
	LogID      LogID  `json:"log_id"`
	Epoch      uint64 `json:"epoch"`
	Signatures Scheme `json:"signatures"`
	Validator  string `json:"validator"`
	Version    string `json:"version"`
	// Region is the validator's, if it has one.
	Region string `json:"region,omitempty"`
	// Level says which formats the log may hold.
	Level uint32 `json:"level,omitempty"`
	// UpgradedAt is when a log that was founded below level 4 reached it. A transfer that was created
	// before then may have been paid under an ID that was not derived from its reference.
	UpgradedAt Time `json:"upgraded_at"`
	// Confirmed comes only when asked for. It says that, after the question came, the validator made sure that it was
	// current in a cluster that takes writes. Any other Info is one validator's own view, which may be old.
	Confirmed bool `json:"confirmed,omitempty"`
	// EpochUnconfirmed says that the validator is in no cluster that takes writes just now. Its epoch may then be one
	// that has ended, or one that a restore began by mistake, so no client should move to it.
	EpochUnconfirmed bool `json:"epoch_unconfirmed,omitempty"`
	// Behind says that it has a leader but is not current, so a client does better at another.
	Behind bool `json:"behind,omitempty"`
	// Leads says that it is the leader, so a heavy tail does better at another.
	Leads bool `json:"leads,omitempty"`
	// Recoveries say how this epoch and its ancestors began, oldest first. See KeptSince.
	Recoveries []Recovery `json:"recoveries,omitempty"`
	// Stretches are those of the ancestors, oldest first. See Rewind.
	Stretches []Stretch `json:"stretches,omitempty"`
}

// ValidName reports whether s can name a gateway, a validator or a token:
// 1 to 64 ASCII letters, digits, dots, hyphens and underscores.
func ValidName(s string) bool {
	for i := range len(s) {
		c := s[i]
		letter := c|0x20 >= 'a' && c|0x20 <= 'z'
		if !letter && (c < '0' || c > '9') && c != '.' && c != '-' && c != '_' {
			return false
		}
	}
	return len(s) > 0 && len(s) <= MaxNameBytes
}

// NameRule is ValidName in words, for error messages.
const NameRule = "1 to 64 letters, digits, dots, hyphens or underscores"
