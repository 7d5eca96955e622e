package server

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/protocol/outboxes"
	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	reportsFile      = "reports"
	saveReportsEvery = 5 * time.Second
	// A large table is saved less often, so as to take this many bytes a second of the disk.
	reportsRate    = 64 << 10
	recallStep     = 2048
	mayRecallEvery = 100 * time.Millisecond
)

// keepReports carries the outboxes' reports over a restart of all validators. It saves them
// for the last time when ctx ends, which must be after the loop has.
func (l *loop) keepReports(ctx context.Context, folder disk.FS, log *slog.Logger) {
	var epoch uint64
	// The others' tables come first, so that a report which they have replaced never shows.
	for ready := false; !ready; {
		if !pause.For(ctx, mayRecallEvery) {
			return
		}
		l.withTable(ctx, func(now time.Time, table *outboxes.Table) { ready, epoch = table.HasMemory(now), table.Epoch() })
		ready = ready && epoch != 0 && l.ready()
	}
	failed := false
	last, err := l.recallReports(ctx, folder, epoch)
	if errors.Is(err, fs.ErrNotExist) {
		last = outboxes.SavedHeader(l.node.Info().LogID, epoch)
	} else if err != nil {
		log.Warn("passed over the saved reports of outboxes", "error", err)
	}
	for running := true; running; {
		running = pause.For(ctx, max(saveReportsEvery, time.Duration(len(last)/reportsRate)*time.Second))
		file := l.listReports(ctx)
		if bytes.Equal(file, last) {
			continue
		}
		err := disk.WriteChecked(folder, reportsFile, file)
		if err == nil {
			last = file
		} else if _ = folder.Remove(reportsFile + disk.TempSuffix); !failed { // a full disk needs its room
			log.Warn("cannot save the reports of outboxes", "error", err)
		}
		failed = err != nil
	}
}

// withTable calls use on the loop, or by itself once ctx says that the loop has ended.
func (l *loop) withTable(ctx context.Context, use func(now time.Time, table *outboxes.Table)) {
	used := false
	if call.Do(ctx, l.Queue, func() { use(l.node.Reports()); used = true }) {
		return
	}
	if <-ctx.Done(); !used {
		use(l.node.Reports())
	}
}

func (l *loop) recallReports(ctx context.Context, folder disk.FS, epoch uint64) (file []byte, err error) {
	if file, err = disk.ReadChecked(folder, reportsFile); err != nil {
		return nil, err
	}
	saved, err := outboxes.ParseSaved(file, l.node.Info().LogID, epoch)
	for step := range slices.Chunk(saved, recallStep) {
		l.withTable(ctx, func(now time.Time, table *outboxes.Table) {
			for _, report := range step {
				if g := l.node.State.Gateways.ByName(report.Gateway); g != nil {
					table.Recall(now, g.Number, report)
				}
			}
		})
	}
	return file, err
}

func (l *loop) listReports(ctx context.Context) (file []byte) {
	for next := uint32(0); ; {
		var step []outboxes.Saved
		l.withTable(ctx, func(now time.Time, table *outboxes.Table) {
			if next == 0 {
				file = outboxes.SavedHeader(l.node.Info().LogID, table.Epoch())
			}
			step, next = table.Save(now, next, l.node.State.Gateways.View().Name)
		})
		for i := range step {
			file = step[i].Append(file)
		}
		if next == 0 {
			return file
		}
	}
}
