package api

// Command is one act of administration. Exactly one field is set. Any
// validator takes it, and repeating a command that took effect is harmless.
type Command struct {
	Found *Found `json:"found,omitempty"`

	// AddGateways is all or nothing. A name already registered with the same
	// key is skipped.
	AddGateways   []NewGateway   `json:"add_gateways,omitempty"`
	RotateGateway *RotateGateway `json:"rotate_gateway,omitempty"`
	// RetireKeys retires all but the named gateway's newest key.
	RetireKeys *Named `json:"retire_keys,omitempty"`
	// RevokeGateway retires every key. A rotation lets the gateway back in.
	RevokeGateway *Named     `json:"revoke_gateway,omitempty"`
	SetWeight     *SetWeight `json:"set_weight,omitempty"`
	// SetSpelling needs level 6.
	SetSpelling *SetSpelling `json:"set_spelling,omitempty"`
	// SetBundles needs level 6.
	SetBundles *SetBundles `json:"set_bundles,omitempty"`
	// SetDeadline needs level 6.
	SetDeadline *SetDeadline `json:"set_deadline,omitempty"`
	// Grow begins a lossless epoch, if the listed validators need one to get their votes.
	Grow bool `json:"grow,omitempty"`
	// ConfirmKeys ends the suspension with which an epoch begins.
	ConfirmKeys bool `json:"confirm_keys,omitempty"`

	AddToken    *AddToken `json:"add_token,omitempty"`
	RemoveToken *Named    `json:"remove_token,omitempty"`

	// AddValidator lists a validator, or gives a listed one a new address.
	AddValidator    *AddValidator `json:"add_validator,omitempty"`
	RemoveValidator *Named        `json:"remove_validator,omitempty"`
	SetValidator    *SetValidator `json:"set_validator,omitempty"`
	PreferLeader    *PreferLeader `json:"prefer_leader,omitempty"`
	// MoveLeader hands over to the named voter, or to any if the name is empty.
	MoveLeader *Named `json:"move_leader,omitempty"`

	SetBound     *Bound           `json:"set_bound,omitempty"`
	SetRetention *RetentionChange `json:"set_retention,omitempty"`
	// PreviewRetention changes nothing. It counts the records that SetRetention would delete at once.
	PreviewRetention *RetentionChange `json:"preview_retention,omitempty"`
	// Trim lets go of the records up to a position, rounded down to a batch.
	Trim         *Through      `json:"trim,omitempty"`
	ReportBackup *BackupReport `json:"report_backup,omitempty"`
	SetArchive   *SetArchive   `json:"set_archive,omitempty"`

	AddConsumer    *AddConsumer    `json:"add_consumer,omitempty"`
	SetConsumer    *SetConsumer    `json:"set_consumer,omitempty"`
	ResumeConsumer *ResumeConsumer `json:"resume_consumer,omitempty"`
	RemoveConsumer *Named          `json:"remove_consumer,omitempty"`

	// RaiseLevel takes the log to a level that every validator reads, without waiting for them to have run for a minute.
	RaiseLevel uint32 `json:"raise_level,omitempty"`
}

// CommandResult answers a Command that took effect.
type CommandResult struct {
	Message string `json:"message"`
	// KeyVersion is the new key's version, after a rotation.
	KeyVersion uint32 `json:"key_version,omitempty"`
	// Deletes and Forgets answer PreviewRetention. Forgets counts the IDs of records that are already trimmed.
	Deletes uint64 `json:"deletes,omitempty"`
	Forgets uint64 `json:"forgets,omitempty"`
}

// Found creates the log. It goes to the validator whose name sorts first,
// while all those in its configuration are running with empty folders.
type Found struct {
	Lab        bool   `json:"lab,omitempty"`
	Signatures Scheme `json:"signatures,omitempty"` // default Ed25519
	Bound      Bound  `json:"bound,omitzero"`
}

// Named picks a gateway, a token or a validator.
type Named struct {
	Name string `json:"name"`
}

// Through is a position, itself included.
type Through struct {
	Position uint64 `json:"position"`
}

// NewGateway registers a gateway's first key.
type NewGateway struct {
	Name      string  `json:"name"`
	PublicKey []byte  `json:"public_key"`
	Weight    float64 `json:"weight,omitempty"` // default 1
}

// RotateGateway adds a key, and retires the older ones unless KeepOld is set.
type RotateGateway struct {
	Name      string `json:"name"`
	PublicKey []byte `json:"public_key"`
	KeepOld   bool   `json:"keep_old,omitempty"`
}

// SetWeight scales a gateway's fair share.
type SetWeight struct {
	Name   string  `json:"name"`
	Weight float64 `json:"weight"`
}

// SetSpelling declares the one spelling that a gateway's outboxes take.
type SetSpelling struct {
	Name     string         `json:"name"`
	Spelling StatedSpelling `json:"spelling"`
}

// SetBundles allows a gateway to sign bundles, or stops that.
type SetBundles struct {
	Name    string `json:"name"`
	Allowed bool   `json:"allowed"`
}

// Role is what a token may do.
type Role string

// The roles.
const (
	RoleRead   Role = "read"
	RoleBackup Role = "backup" // may also fetch the log, and send ReportBackup
	RoleAdmin  Role = "admin"
)

// Check fails unless a token of this role may do what needs another.
func (r Role) Check(need Role) error {
	switch {
	case r == need || r == RoleAdmin || need == RoleRead:
		return nil
	case need == RoleBackup:
		return Errorf(Forbidden, "this needs an admin token, or for a backup one with the role backup")
	}
	return Errorf(Forbidden, "this needs an admin token")
}

// Needs is the role that a valid command takes.
func (c *Command) Needs() Role {
	if c.ReportBackup != nil {
		return RoleBackup
	}
	return RoleAdmin
}

// AddToken registers a token by its hash, so the secret never reaches the log.
type AddToken struct {
	Name   string `json:"name"`
	Role   Role   `json:"role"`
	SHA256 []byte `json:"sha256"` // of the token's text
}

// AddValidator lists a validator.
type AddValidator struct {
	Name    string `json:"name"`
	Address string `json:"address"` // of its peer port
	// Replica is true for one that never votes. If nil, a listed one stays as it is, and a new one votes.
	Replica *bool `json:"replica,omitempty"`
	// Region, if empty, stays as it is.
	Region string `json:"region,omitempty"`
}

// Bound is the most accepted and uncommitted work in the whole cluster.
// In a command, a zero field keeps its present or default value.
type Bound struct {
	MaxBacklog      int64 `json:"max_backlog,omitempty"`
	MaxBacklogBytes int64 `json:"max_backlog_bytes,omitempty"`
}

// The bound of a log founded without one.
const (
	DefaultMaxBacklog      = 1_000_000
	DefaultMaxBacklogBytes = 128 << 20
)

// Retention trims the log by itself. A limit of zero is no limit, so the zero value keeps everything.
type Retention struct {
	MaxBytes   int64 `json:"max_bytes,omitempty"`
	MaxSeconds int64 `json:"max_seconds,omitempty"`
	// OnlyBackedUp stops every trim at the last backup. Until it is set, it is nil
	// in a log with no backup, and true from the first.
	OnlyBackedUp *bool `json:"only_backed_up,omitempty"`
	// RememberIDSeconds is how long an ID is remembered after its record is trimmed, or Forever.
	RememberIDSeconds *int64 `json:"remember_id_seconds,omitempty"`
}

// Forever is the RememberIDSeconds of a log that forgets no ID.
const Forever = -1

// RetentionChange changes a Retention. A nil field stays as it is, and zero removes a limit.
type RetentionChange struct {
	MaxBytes          *int64 `json:"max_bytes,omitempty"`
	MaxSeconds        *int64 `json:"max_seconds,omitempty"`
	OnlyBackedUp      *bool  `json:"only_backed_up,omitempty"`
	RememberIDSeconds *int64 `json:"remember_id_seconds,omitempty"`
}

// Change returns the change that sets both of r's limits.
func (r Retention) Change() *RetentionChange {
	return &RetentionChange{MaxBytes: &r.MaxBytes, MaxSeconds: &r.MaxSeconds, OnlyBackedUp: r.OnlyBackedUp, RememberIDSeconds: r.RememberIDSeconds}
}

// Gateway is a registered gateway.
type Gateway struct {
	Name   string  `json:"name"`
	Weight float64 `json:"weight"`
	// Keys holds every key that it has had; version n is Keys[n-1].
	Keys [][]byte `json:"keys"`
	// Retired counts the keys, oldest first, that sign no new writes.
	Retired uint32 `json:"retired"`
	// Spelling is zero until one is declared.
	Spelling StatedSpelling `json:"spelling,omitempty"`
	// Bundles says that it is allowed them.
	Bundles bool `json:"bundles,omitempty"`
	// DeadlineMS is zero if it has none.
	DeadlineMS uint32 `json:"deadline_ms,omitempty"`
}

// GatewayPage lists gateways in the order of their registration.
type GatewayPage struct {
	Gateways []Gateway `json:"gateways"`
	// Next is the "after" of the next page, or zero at the end.
	Next uint32 `json:"next,omitempty"`
}

// Faults replaces the whole set of faults on one validator of a lab.
type Faults struct {
	SyncMicros      int64   `json:"sync_micros,omitempty"` // with the three rates zero too, the bare disk
	MiBPerSecond    float64 `json:"mib_per_s,omitempty"`
	SyncsPerSecond  float64 `json:"syncs_per_s,omitempty"`
	CapMiBPerSecond float64 `json:"cap_mib_per_s,omitempty"`
	SyncBytes       int64   `json:"sync_bytes,omitempty"`
	DiskFull        bool    `json:"disk_full,omitempty"`
	StaysFull       bool    `json:"stays_full,omitempty"` // a full disk gains nothing from a file's removal
	FailSyncs       bool    `json:"fail_syncs,omitempty"`
	// DelayMicros holds back all that the validator sends to its peers.
	DelayMicros int64 `json:"delay_micros,omitempty"`
	// PeerDelayMicros replaces DelayMicros for the peers that it names.
	PeerDelayMicros map[string]int64 `json:"peer_delay_micros,omitempty"`
	// MbitPerSecond caps its links to all its peers together, each way.
	MbitPerSecond float64 `json:"mbit_per_s,omitempty"`
	// ClockOffsetSeconds sets its time of day ahead, or back if it is negative.
	ClockOffsetSeconds float64 `json:"clock_offset_seconds,omitempty"`
	// Mute lists the peers that hear nothing from it.
	Mute []string `json:"mute,omitempty"`
	// MuteBulk lists the peers that get its heartbeats but not its data.
	MuteBulk []string `json:"mute_bulk,omitempty"`
}
