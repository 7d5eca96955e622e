package scenario

import (
	"cmp"
	"strconv"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/internal/config"
)

// Fault is one thing that goes wrong. With For zero it lasts until the load ends.
type Fault struct {
	At     time.Duration `yaml:"at"`
	Do     Action        `yaml:"do"`
	Nodes  []Node        `yaml:"nodes"`
	Region string        `yaml:"region"`
	For    time.Duration `yaml:"for"`

	OneWay         bool           `yaml:"one_way"`
	Sync           time.Duration  `yaml:"sync"`
	MiBPerSecond   float64        `yaml:"mib_per_s"`
	SyncsPerSecond float64        `yaml:"syncs_per_s"`
	RoundTrip      time.Duration  `yaml:"round_trip"`
	MbitPerSecond  float64        `yaml:"mbit_per_s"`
	CopiedAt       *time.Duration `yaml:"copied_at"`
	InPlace        bool           `yaml:"in_place"`
	Proxies        []int          `yaml:"proxies"`
	// Part of the time is withheld, in pauses that last from the first of Pauses to the second.
	Part   float64         `yaml:"part"`
	Pauses []time.Duration `yaml:"pauses"`
}

// Action is a kind of fault.
type Action string

// The actions.
const (
	Kill            Action = "kill"
	PowerLoss       Action = "power_loss"
	Pause           Action = "pause"
	Withhold        Action = "withhold"
	Isolate         Action = "isolate"
	SlowDisk        Action = "disk"
	Delay           Action = "delay"
	CapLinks        Action = "link"
	DiskFull        Action = "disk_full"
	Wipe            Action = "wipe"
	OldDisk         Action = "old_disk"
	Corrupt         Action = "corrupt"
	KillProxy       Action = "kill_proxy"
	Restart         Action = "restart"
	RestartInTurn   Action = "restart_in_turn"
	MoveLeader      Action = "move_leader"
	AddValidator    Action = "add_validator"
	RemoveValidator Action = "remove_validator"
)

// keys lists what an action needs and what else it takes, besides at and do.
type keys struct{ required, optional []string }

var (
	onNodes    = keys{[]string{"nodes"}, []string{"for"}}
	actionKeys = map[Action]keys{
		Kill: onNodes, PowerLoss: onNodes, Pause: onNodes, DiskFull: onNodes,
		Wipe: onNodes, Corrupt: onNodes, Restart: onNodes,
		Withhold:        {[]string{"nodes", "part", "pauses"}, []string{"for"}},
		Isolate:         {[]string{"nodes"}, []string{"for", "one_way"}},
		SlowDisk:        {[]string{"nodes"}, []string{"for", "sync", "mib_per_s", "syncs_per_s"}},
		Delay:           {[]string{"nodes", "round_trip"}, []string{"for"}},
		CapLinks:        {[]string{"nodes", "mbit_per_s"}, []string{"for"}},
		OldDisk:         {[]string{"nodes", "copied_at"}, []string{"for", "in_place"}},
		KillProxy:       {[]string{"proxies"}, []string{"for"}},
		RestartInTurn:   {[]string{"nodes"}, nil},
		MoveLeader:      {nil, []string{"nodes"}},
		AddValidator:    {},
		RemoveValidator: {[]string{"nodes"}, nil},
	}
)

// Node picks validators: one by its number from 1, or by one of the roles below.
type Node int

// The roles that a Node can name.
const (
	Leader Node = -1 - iota
	Follower
	All
)

var roles = map[string]Node{"leader": Leader, "follower": Follower, "all": All}

// UnmarshalYAML reads a role or a number.
func (n *Node) UnmarshalYAML(node *yaml.Node) error {
	if role, ok := roles[node.Value]; ok {
		*n = role
		return nil
	}
	number, err := strconv.Atoi(node.Value)
	if err != nil || number < 1 {
		return lineError(node, "nodes: %q is not leader, follower, all or a validator's number from 1", node.Value)
	}
	*n = Node(number)
	return nil
}

// Disk is the disk that a SlowDisk fault gives. What it leaves out stays as usual.
func (f *Fault) Disk(usual config.Disk) config.Disk {
	return config.Disk{
		Sync: cmp.Or(f.Sync, usual.Sync), MiBPerSecond: cmp.Or(f.MiBPerSecond, usual.MiBPerSecond),
		SyncsPerSecond: cmp.Or(f.SyncsPerSecond, usual.SyncsPerSecond), CapMiBPerSecond: usual.CapMiBPerSecond, SyncBytes: usual.SyncBytes,
	}
}
