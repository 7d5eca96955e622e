package logstore

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestAnEntryOfAnUnknownKindIsNotStored(t *testing.T) {
	l, _, err := Open(memdisk.New(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	err = l.Append([]*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: []byte("\x7fmay hold records")}}, State{Term: 1})
	if err == nil || !strings.Contains(err.Error(), "a newer release") || l.Last().Index != 0 {
		t.Errorf("appending gave %v, and the log ends at %d", err, l.Last().Index)
	}
}
