package archive

// An idle cluster uploads nothing, so a restore that cannot dial it calls it through the archive.
// The call is an object with a random text, and a cluster that works stores that text as its answer.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/bucket"
)

const (
	// watchFor outlasts a change of uploader.
	watchFor     = takeOverAfter + RoundEvery
	maxCallBytes = 100
)

func callOf(log api.LogID) string   { return fmt.Sprintf("calls/%s-call", log) }
func answerOf(log api.LogID) string { return fmt.Sprintf("calls/%s-answer", log) }

// InUse reports whether a cluster uploads to a location, or answers a call there. None is seen if the
// location is out of reach, and only one that uploads if this host may not store the call.
func InUse(ctx context.Context, location string, log api.LogID) bool {
	ctx, cancel := context.WithTimeout(ctx, watchFor)
	defer cancel()
	b, err := bucket.Open(location)
	if err != nil {
		return false
	}
	before, err := Manifests(ctx, b, 1)
	if err != nil {
		return false
	}
	if newest, err := Describe(ctx, b, before[0]); err == nil && (newest.isBackup() || newest.LogID != log) {
		return false // no cluster of this log uploads there, and the place must stay as it is
	}
	calling, stop := context.WithTimeout(ctx, RoundEvery)
	defer stop()
	called := b.Put(calling, callOf(log), []byte(rand.Text())) == nil
	for pause.For(ctx, time.Second) {
		if now, err := Manifests(ctx, b, 1); err == nil && now[0] != before[0] {
			return true
		}
		if called { // another restore may have called since, whose answer is as good
			if call, answered, _ := lastCall(ctx, b, log); call != "" && answered {
				return true
			}
		}
	}
	return false
}

// AnswerCall answers a call that waits, if there is one and the cluster works.
func AnswerCall(ctx context.Context, open bucket.Opener, cluster *wire.Cluster, works func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, watchFor)
	defer cancel()
	b, err := open(cluster.Archive.Location)
	if err != nil {
		return err
	}
	log := api.LogID(cluster.LogId)
	call, answered, err := lastCall(ctx, b, log)
	if err != nil || call == "" || answered || !works() {
		return err
	}
	return b.Put(ctx, answerOf(log), []byte(call))
}

// lastCall returns no text if nobody has called.
func lastCall(ctx context.Context, b bucket.Bucket, log api.LogID) (call string, answered bool, err error) {
	if call, err = readCallText(ctx, b, callOf(log)); call == "" {
		return "", false, err
	}
	answer, err := readCallText(ctx, b, answerOf(log))
	return call, answer == call, err
}

func readCallText(ctx context.Context, b bucket.Bucket, name string) (string, error) {
	var text callText
	if err := b.Get(ctx, name, &text); errors.Is(err, bucket.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return text.kept.String(), nil
}

// callText keeps only as much as a call can have.
type callText struct{ kept strings.Builder }

func (t *callText) Write(p []byte) (int, error) {
	t.kept.Write(p[:min(len(p), maxCallBytes-t.kept.Len())])
	return len(p), nil
}
