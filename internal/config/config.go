// Package config reads a validator's configuration file.
package config

import (
	"cmp"
	"time"

	"github.com/weirlog/weir/api"
)

// Validator is the file that `weir serve` reads. Relative paths in it start
// from the file's own folder. What all validators must agree on, such as the
// bound, lives in the log instead.
type Validator struct {
	// File is where Load found it.
	File string `yaml:"-"`

	Name string `yaml:"name"`
	Data string `yaml:"data"`
	// RuntimeDir is a folder on tmpfs, for the marker that tells a restart from a reboot. Empty means the usual place.
	RuntimeDir string `yaml:"runtime_dir,omitempty"`
	// TrustOwnDisk takes the data folder for the newest after a reboot. Any majority then resumes
	// after a power cut, and a sole voter needs no operator. It is off because one snapshot can then erase
	// acknowledged writes. So only a trial on loopback may have it, as `weir dev` does. See journal/proved-disks.md.
	TrustOwnDisk bool `yaml:"trust_own_disk,omitempty"`

	Listen Listen `yaml:"listen"`
	// Peers maps names to peer addresses, this validator's included. It is the
	// founding list, and later only a way to find the cluster.
	Peers map[string]string `yaml:"peers"`
	// Regions maps some of those names to their regions. It is read only to found a log, or to restore one at new addresses.
	Regions map[string]string `yaml:"regions,omitempty"`
	// JoinEpoch, as `weir restore` or `weir recover` printed it, is the only epoch that an empty folder may take up.
	// It is needed only while that epoch takes no writes yet, and some of the Peers are away or in another.
	JoinEpoch uint64 `yaml:"join_epoch,omitempty"`
	// ArchiveIdentity is the file with an encrypted archive's secret key, with which the validator serves trimmed records.
	ArchiveIdentity string `yaml:"archive_identity,omitempty"`

	PeerTLS PeerTLS `yaml:"peer_tls"`
	// ClientTLS may be left out when the client ports are on loopback.
	ClientTLS ClientTLS `yaml:"client_tls,omitempty"`

	// FoundingTokenSHA256, in hex, admits the command that founds the log, and
	// becomes the log's first admin token.
	FoundingTokenSHA256 string `yaml:"founding_token_sha256"`

	// TargetDelay is how much work flow control keeps in flight, in time.
	// Zero means the default.
	TargetDelay time.Duration `yaml:"target_delay,omitempty"`
	Limits      Limits        `yaml:"limits,omitempty"`
	LogLevel    string        `yaml:"log_level,omitempty"`

	// Drill marks a rehearsal of a restore, which takes no writes and passes for no other log.
	Drill bool `yaml:"drill,omitempty"`
	// Lab turns on the fault hooks. It must agree with how the log was founded.
	Lab *Lab `yaml:"lab,omitempty"`
}

// Listen holds the addresses to listen on. An empty GRPC or Kafka turns that port off.
type Listen struct {
	HTTP  string `yaml:"http"`
	GRPC  string `yaml:"grpc,omitempty"`
	Kafka string `yaml:"kafka,omitempty"`
	Peer  string `yaml:"peer"`
}

// PeerTLS names PEM files, which are read again when they change.
type PeerTLS struct {
	CA   string `yaml:"ca"`
	Cert string `yaml:"cert"`
	Key  string `yaml:"key"`
}

// ClientTLS secures the client ports. Off serves plain text behind a proxy.
type ClientTLS struct {
	Cert string `yaml:"cert,omitempty"`
	Key  string `yaml:"key,omitempty"`
	Off  bool   `yaml:"off,omitempty"`
}

// Limits bounds what clients can make a validator hold. Load fills in defaults.
type Limits struct {
	Connections   int   `yaml:"connections,omitempty"`
	BufferedBytes int64 `yaml:"buffered_bytes,omitempty"`
	Readers       int   `yaml:"readers,omitempty"`
}

// Disk is a modelled disk, with the meanings of labdisk.Condition. The zero value is the bare disk.
type Disk struct {
	Sync            time.Duration `yaml:"sync,omitempty"`
	MiBPerSecond    float64       `yaml:"mib_per_s,omitempty"`
	SyncsPerSecond  float64       `yaml:"syncs_per_s,omitempty"`
	CapMiBPerSecond float64       `yaml:"cap_mib_per_s,omitempty"`
	SyncBytes       int64         `yaml:"sync_bytes,omitempty"`
}

// BytesPerSecond is zero for a disk with no set rate.
func (d Disk) BytesPerSecond() float64 {
	return cmp.Or(min(d.MiBPerSecond, d.CapMiBPerSecond), d.MiBPerSecond, d.CapMiBPerSecond) * (1 << 20)
}

// Lab is the state of the fault hooks at start-up.
type Lab struct {
	Disk      `yaml:",inline"`
	DiskFull  bool          `yaml:"disk_full,omitempty"`
	FailSyncs bool          `yaml:"fail_syncs,omitempty"`
	Delay     time.Duration `yaml:"delay,omitempty"`
	// PeerDelays replaces Delay for the peers that it names.
	PeerDelays map[string]time.Duration `yaml:"peer_delays,omitempty"`
	// MbitPerSecond caps the links to all peers together, each way.
	MbitPerSecond float64 `yaml:"mbit_per_s,omitempty"`
	// Mute lists the peers that hear nothing from this validator.
	Mute []string `yaml:"mute,omitempty"`
	// MuteBulk lists the peers that get its heartbeats but not its data.
	MuteBulk []string `yaml:"mute_bulk,omitempty"`
	// Journal is a file outside the data folder that tracks unsynced bytes, so
	// that a power loss can be applied after the process is killed.
	Journal string `yaml:"journal,omitempty"`
	// SegmentBytes and IndexSpan shrink the storage units, so that short tests
	// reach trims and index flushes.
	SegmentBytes int64 `yaml:"segment_bytes,omitempty"`
	IndexSpan    int   `yaml:"index_span,omitempty"`
	// OutboxTurn replaces api.TurnLength, so that outboxes do not wait a minute after each restore.
	OutboxTurn time.Duration `yaml:"outbox_turn,omitempty"`
}

// Faults is the part of l that can also change while the validator runs.
func (l *Lab) Faults() api.Faults {
	peerDelays := map[string]int64{}
	for peer, delay := range l.PeerDelays {
		peerDelays[peer] = delay.Microseconds()
	}
	return api.Faults{
		SyncMicros: l.Sync.Microseconds(), MiBPerSecond: l.MiBPerSecond, DiskFull: l.DiskFull, FailSyncs: l.FailSyncs,
		DelayMicros: l.Delay.Microseconds(), Mute: l.Mute, MuteBulk: l.MuteBulk,
		CapMiBPerSecond: l.CapMiBPerSecond, SyncBytes: l.SyncBytes,
		SyncsPerSecond: l.SyncsPerSecond, PeerDelayMicros: peerDelays, MbitPerSecond: l.MbitPerSecond,
	}
}
