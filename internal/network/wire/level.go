package wire

import "github.com/weirlog/weir/internal/storage/record"

// Level is what the log may hold. Release 0.1.0 stored none, which means the first.
func (c *Cluster) Level() record.Level { return max(record.Level(c.GetRaisedLevel()), record.Level1) }

// Reads is the highest level that the sender reads.
func (p *Pulse) Reads() record.Level { return record.Level(p.GetReadsLevel()) }
