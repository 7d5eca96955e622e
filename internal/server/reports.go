package server

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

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
func (v *validator) keepReports(ctx context.Context, folder disk.FS, log *slog.Logger) {
	v.withTable(ctx, func(_ time.Time, table *outboxes.Table) { table.Recalling = true })
	// The others' tables come first, so that a report which they have replaced never shows.
	for ready := false; !ready; {
		if !pause.For(ctx, mayRecallEvery) {
			return
		}
		v.withTable(ctx, func(now time.Time, table *outboxes.Table) { ready = table.HasMemory(now) })
		ready = ready && v.Ready()
	}
	header, failed := outboxes.SavedHeader(v.Info().LogID), false
	last, err := v.recallReports(ctx, folder)
	v.withTable(ctx, func(_ time.Time, table *outboxes.Table) { table.Recalling = false })
	if errors.Is(err, fs.ErrNotExist) {
		last = header
	} else if err != nil {
		log.Warn("passed over the saved reports of outboxes", "error", err)
	}
	for running := true; running; {
		running = pause.For(ctx, max(saveReportsEvery, time.Duration(len(last)/reportsRate)*time.Second))
		file := v.listReports(ctx, slices.Clone(header))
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
func (v *validator) withTable(ctx context.Context, use func(now time.Time, table *outboxes.Table)) {
	used := false
	if _, ok := ask(ctx, v.loop, func(answer func(bool)) { use(v.node.Reports()); used = true; answer(true) }); ok {
		return
	}
	if <-ctx.Done(); !used {
		use(v.node.Reports())
	}
}

func (v *validator) recallReports(ctx context.Context, folder disk.FS) (file []byte, err error) {
	if file, err = disk.ReadChecked(folder, reportsFile); err != nil {
		return nil, err
	}
	saved, err := outboxes.ParseSaved(file, v.Info().LogID)
	for step := range slices.Chunk(saved, recallStep) {
		v.withTable(ctx, func(now time.Time, table *outboxes.Table) {
			for _, report := range step {
				if g := v.node.State.Gateways.ByName(report.Gateway); g != nil {
					table.Recall(now, g.Number, report)
				}
			}
		})
	}
	return file, err
}

func (v *validator) listReports(ctx context.Context, file []byte) []byte {
	for next := uint32(0); ; {
		var step []outboxes.Saved
		v.withTable(ctx, func(now time.Time, table *outboxes.Table) {
			step, next = table.Save(now, next, v.node.State.Gateways.View().Name)
		})
		for i := range step {
			file = step[i].Append(file)
		}
		if next == 0 {
			return file
		}
	}
}
