package validator

import (
	"context"
	"syscall"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/validator/spare"
)

var errDiskTaken = hint.Errorf(api.OverCapacity, hint.Election, "writes leave this validator's disk little time for old records; ask another, or later")

var errLinkTaken = hint.Errorf(api.OverCapacity, hint.Election, "writes leave this validator's links little room for old records; ask a replica, or later")

func (v *Service) rationQuestions() {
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

func (v *Service) usage() spare.Usage {
	records, bytes := v.Taken()
	rush, linksFull := v.Rush()
	return spare.Usage{Rush: rush, LinksFull: linksFull, Records: records, Bytes: bytes, Last: v.Committed(), RushRecords: v.RushRecords()}
}

// coldBytes counts what the process has read from outside the page cache.
func (v *Service) coldBytes() (bytes int64) {
	const blockBytes = 512
	if v.LabColdBytes != nil {
		bytes = v.LabColdBytes()
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // which fails only for a bad argument
	return bytes + blockBytes*usage.Inblock
}

// AwaitDisk is feed.Rationed's.
func (v *Service) AwaitDisk(ctx context.Context, position uint64) error {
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
func (v *Service) Sent(position uint64, bytes int) { v.spare.Sent(position, bytes) }

// AwaitLink is feed.Rationed's.
func (v *Service) AwaitLink(ctx context.Context, position uint64) error {
	if !v.spareLink.Wait(ctx, position, readWait) {
		return errLinkTaken
	}
	return nil
}

// SentOnLink is feed.Rationed's.
func (v *Service) SentOnLink(position uint64, bytes int) { v.spareLink.Sent(position, bytes) }
