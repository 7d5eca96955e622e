package archive_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/protocol/state"
)

// thin carries all its records over one line.
type thin struct {
	*memory
	line *line
}

func (b thin) carry(name string, bytes int) {
	if strings.HasPrefix(name, "records/") {
		time.Sleep(time.Until(b.line.take(bytes)))
	}
}

func (b thin) Put(ctx context.Context, name string, data []byte) error {
	b.carry(name, len(data))
	return b.memory.Put(ctx, name, data)
}

func (b thin) Get(ctx context.Context, name string, w io.Writer) error {
	var data bytes.Buffer
	err := b.memory.Get(ctx, name, io.MultiWriter(w, &data))
	b.carry(name, data.Len())
	return err
}

func TestOnASlowLinkAllRoundsButTheFirstEndBeforeOthersTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, u := newWorld(t, 0), &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
		u.ObjectBytes = 16 << 10
		b := thin{w.bucket, &line{perSecond: 8 << 10}}
		w.setPlainArchive("s3://vault")
		w.write(6000)
		for round := 0; state.Checked(w.cluster()) < w.last(); round++ {
			w.keeps = state.Archived(w.cluster()).GetPosition() < w.last() // and then all is read for a trim
			began := time.Now()
			report, _ := u.Step(t.Context(), b, w.source())
			if w.report(report); report.Problem != nil || round > 0 && time.Since(began) >= 15*time.Second {
				t.Fatalf("round %d took %v, and gave %v", round, time.Since(began), report)
			}
		}
	})
}

// distant has any bandwidth, but is slow to acknowledge an upload.
type distant struct{ *memory }

func (b distant) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(4 * time.Second)
	return b.memory.Put(ctx, name, data)
}

func TestLatencyAloneDoesNotKeepObjectsSmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, u := newWorld(t, 0), &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
		u.ObjectBytes, w.keeps = 4<<10, true
		w.setPlainArchive("s3://vault")
		w.stepBy(u, w.source())
		u = &archive.Uploader{Name: "v1", Sizes: u.Sizes} // which has measured nothing
		w.write(6000)
		moved := make([]uint64, 4)
		for round := range moved {
			before := state.Archived(w.cluster()).GetPosition()
			report, _ := u.Step(t.Context(), distant{w.bucket}, w.source())
			w.report(report)
			moved[round] = report.Progress.GetPosition() - before
		}
		if moved[0] == 0 || moved[3] < moved[0]*3/4 {
			t.Fatalf("the rounds moved %v records", moved)
		}
	})
}
