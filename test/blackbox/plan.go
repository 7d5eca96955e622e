package main

// plan is how much of the check a run makes.
type plan struct {
	validators int
	// skipped names the faults that are left out, and excused the promises that may then go unexercised.
	skipped, excused []string
	// closing names faults that are played after the shuffled ones, each once every validator is current.
	closing []string
	// deploy is the folder of the proxies' files. With none, no proxy is started.
	deploy          string
	outboxes, edges bool
	// busyHost keeps the timed promises from failing the run.
	busyHost bool
}

// timed names the promises of rates, shares and waits, which a slow host can break.
var timed = []string{
	"commits go on without a minority", "a full majority refuses with no_space", "reads, commands and trims work on full disks",
	"refusals come at once", "every write is answered in 5 s", "light gateways are served", "heavy gateways share the rest",
	"tails are kept alive", "a validator out of service says so", "proxies route around faults",
}

var (
	fullPlan = plan{validators: 9, deploy: "deploy", outboxes: true, edges: true, closing: []string{believedClocks, noFault}}
	// quickPlan takes about a minute on two cores.
	quickPlan = plan{
		validators: 3,
		skipped: []string{
			"stop gracefully", "reboot", "cut outgoing", "cut incoming", "cut bulk traffic", "slow disks",
			"full disks", "fill a majority of disks, without reserves", "old copy in an empty folder",
			"delay", "delay everywhere", "thin links", "a follower's thin link", "clocks a day ahead", "clocks a day behind",
			"all clocks a year ahead", "stall disks", "stall a majority of disks", "stall all disks briefly", "a stall in a partition",
			believedClocks,
		},
		// With few faults, it is otherwise luck whether a write waits long enough to count
		// against the bound, and whether a minority fails while all the others are current.
		closing: []string{"slow a majority of disks", "pause", noFault},
		excused: []string{
			"a majority with no room acknowledges nothing", "full disks acknowledge only what they store", "a wrong clock deletes nothing",
			"proxies route around faults", "outboxes get each transfer in once, and in order", "filtered reads find wrongly dated records",
		},
	}
)
