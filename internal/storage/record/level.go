package record

// Level says what a log may hold: which kinds of entry, which commands and which
// replicated state. A log's level only rises, and only once every member has said
// that it reads the new one. So validators of two releases can work together.
type Level uint32

const (
	// Level1 is all that release 0.1.0 reads.
	Level1 Level = 1
	// Level2 is what release 0.2.0 adds, packed and dated batches among it.
	Level2 Level = 2
	// Level3 is what release 0.3.0 adds.
	Level3 Level = 3
	// Level4 is what release 0.5.0 adds. docs/format-entries.md lists it.
	Level4 Level = 4
	// Level5 is what release 0.6.0 adds: corrected rules for the replicated state, and no kind of batch.
	Level5 Level = 5
	// Level6 is what release 0.7.0 adds. docs/format-entries.md lists it.
	Level6 Level = 6
	// OldestLevelInService is that of the oldest release that may run beside this one.
	// A stored log of a lower level is raised to it before it takes a write or a command.
	OldestLevelInService = Level5
	// NewestLevel is the highest that this release reads.
	NewestLevel = Level6
	// NewestBatchLevel is the highest that any batch needs.
	NewestBatchLevel = Level6
)
