package server

import (
	"context"
	"syscall"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/server/spare"
)

var errDiskTaken = hint.Errorf(api.OverCapacity, hint.Election, "writes leave this validator's disk little time for old records; ask another, or later")

var errLinkTaken = hint.Errorf(api.OverCapacity, hint.Election, "writes leave this validator's links little room for old records; ask a replica, or later")

// rationQuestions must come before the validator serves.
func (v *validator) rationQuestions() {
	v.spare = spare.NewDisk(func() spare.Usage {
		usage := v.usage()
		usage.QuickFor = v.QuickFor()
		return usage
	}, v.coldBytes)
	v.spareLink = spare.NewLink(func() spare.Usage {
		usage := v.usage()
		usage.Rush = usage.Rush && v.Ready() // or else what it knows of a rush is stale
		return usage
	})
	v.SetRation(v.spare.Try)
}

func (v *validator) usage() spare.Usage {
	records, bytes := v.Taken()
	rush, linksFull := v.Rush()
	return spare.Usage{Rush: rush, LinksFull: linksFull, Records: records, Bytes: bytes, Last: v.Committed(), RushRecords: v.RushRecords()}
}

// coldBytes counts what the process has read from outside the page cache.
func (v *validator) coldBytes() (bytes int64) {
	const blockBytes = 512
	if v.labColdBytes != nil {
		bytes = v.labColdBytes()
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // which fails only for a bad argument
	return bytes + blockBytes*usage.Inblock
}

// AwaitDisk is feed.Rationed's.
func (v *validator) AwaitDisk(ctx context.Context, position uint64) error {
	if !v.Ready() { // it takes no writes, and what it knows of a rush is stale
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if !v.spare.Wait(ctx, position) && v.Ready() {
		return errDiskTaken
	}
	return nil
}

// Sent is feed.Rationed's.
func (v *validator) Sent(position uint64, bytes int) { v.spare.Sent(position, bytes) }

// AwaitLink is feed.Rationed's.
func (v *validator) AwaitLink(ctx context.Context, position uint64) error {
	if !v.spareLink.Wait(ctx, position, readWait) {
		return errLinkTaken
	}
	return nil
}

// SentOnLink is feed.Rationed's.
func (v *validator) SentOnLink(position uint64, bytes int) { v.spareLink.Sent(position, bytes) }
