package state

import (
	"fmt"
	"strings"
)

// shardNotes is what an answer says of single shards. Neighbours share a note that is the same.
type shardNotes []shardNote

type shardNote struct {
	from, through int
	text          string
}

func (n *shardNotes) add(shard int, text string) {
	if last := len(*n) - 1; last >= 0 && (*n)[last].text == text && (*n)[last].through == shard-1 {
		(*n)[last].through = shard
	} else if text != "" {
		*n = append(*n, shardNote{shard, shard, text})
	}
}

// String puts a semicolon before each note.
func (n shardNotes) String() string {
	var text strings.Builder
	for _, note := range n {
		if note.from == note.through {
			fmt.Fprintf(&text, "; shard %d: %s", note.from, note.text)
		} else {
			fmt.Fprintf(&text, "; shards %d to %d: %s", note.from, note.through, note.text)
		}
	}
	return text.String()
}
