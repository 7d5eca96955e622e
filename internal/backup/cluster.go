package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/folder"
	"github.com/weirlog/weir/internal/state"
	"github.com/weirlog/weir/internal/wire"
)

const (
	// maxAnswerBytes holds a page of gateways that have each had all their keys.
	maxAnswerBytes = 64 << 20
	roundPause     = 200 * time.Millisecond
)

// ErrOtherLog reports a cluster that the backup is not of.
var ErrOtherLog = errors.New("the folder is a backup of another log or epoch")

// cluster fetches pieces of one epoch of one log. It stays with a validator
// until that fails, and then moves to the next.
type cluster struct {
	endpoints []string
	token     string
	timeout   time.Duration
	http      *http.Transport

	// logID is zero until the first answer, for a new backup.
	logID api.LogID
	epoch uint64

	current int
	// base is where the current validator's log started. It is nil until that
	// validator has shown which log it holds.
	base *wire.Mark
}

func newCluster(cfg client.Config, label folder.Label) *cluster {
	return &cluster{
		endpoints: cfg.Endpoints, token: cfg.Token, timeout: cmp.Or(cfg.Timeout, client.DefaultTimeout),
		http:  &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: cfg.TLS, DisableCompression: true},
		logID: label.LogID, epoch: label.Epoch,
	}
}

func (c *cluster) close() { c.http.CloseIdleConnections() }

func (c *cluster) Entries(ctx context.Context, from uint64) ([]*raftpb.Entry, error) {
	answer, err := c.fetch(ctx, &wire.Fetch{Piece: wire.Fetch_ENTRIES, At: from})
	return answer.GetEntries(), err
}

func (c *cluster) IDs(ctx context.Context, request []byte) ([]byte, error) {
	answer, err := c.fetch(ctx, &wire.Fetch{Piece: wire.Fetch_IDS, Ids: request})
	return answer.GetIds(), err
}

func (c *cluster) SealedThrough() uint64 { return c.base.GetPosition() }

// fetch tries every validator, and goes on doing so for as long as one gets to
// answer, unless waiting cannot help.
func (c *cluster) fetch(ctx context.Context, request *wire.Fetch) (*wire.Fetched, error) {
	for deadline := time.Now().Add(c.timeout); ; {
		var failures []error
		for range c.endpoints {
			answer, err := c.ask(ctx, request)
			if err == nil || ctx.Err() != nil {
				return answer, ctx.Err()
			}
			failures = append(failures, fmt.Errorf("%s: %w", c.endpoints[c.current], err))
			c.current, c.base = (c.current+1)%len(c.endpoints), nil
		}
		if err := final(failures); err != nil {
			return nil, err
		}
		if time.Now().After(deadline) {
			return nil, errors.Join(failures...)
		}
		select {
		case <-time.After(roundPause):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// final returns the error to give up with, if every validator in reach has said
// something that will stay true.
func final(failures []error) (verdict error) {
	var best *GapError
	for _, err := range failures {
		gap, isGap := errors.AsType[*GapError](err)
		switch {
		case isGap && (best == nil || gap.Oldest.Index < best.Oldest.Index):
			best = gap
		case isGap || errors.Is(err, client.ErrUnreachable):
		case errors.Is(err, ErrOtherLog) || client.HasReason(err, api.Unauthorized) || client.HasReason(err, api.Forbidden):
			verdict = err
		default:
			return nil
		}
	}
	if best != nil {
		return best
	}
	return verdict
}

// ask asks the current validator.
func (c *cluster) ask(ctx context.Context, request *wire.Fetch) (*wire.Fetched, error) {
	if request.Piece == wire.Fetch_CHECKPOINT || c.base == nil {
		answer, err := c.checkpoint(ctx)
		if err != nil || request.Piece == wire.Fetch_CHECKPOINT {
			return answer, err
		}
	}
	answer, err := c.post(ctx, request)
	if request.Piece != wire.Fetch_ENTRIES {
		return answer, err
	}
	if err == nil && (len(answer.Entries) == 0 || answer.Entries[0].GetIndex() != request.At) {
		return nil, fmt.Errorf("its answer lacks entry %d", request.At)
	}
	if answer.GetError() != "" {
		if _, err := c.checkpoint(ctx); err == nil && c.base.Index >= request.At {
			return nil, &GapError{Next: request.At, Oldest: c.base}
		}
	}
	return answer, err
}

// checkpoint also checks which log the validator holds. It answers only once it is current.
func (c *cluster) checkpoint(ctx context.Context) (*wire.Fetched, error) {
	answer, err := c.post(ctx, &wire.Fetch{Piece: wire.Fetch_CHECKPOINT})
	if err != nil {
		return nil, err
	}
	if err := state.CheckFormat(answer.Checkpoint); err != nil {
		return nil, err
	}
	held := answer.Checkpoint.Cluster
	if len(held.GetLogId()) != len(c.logID) || answer.Base == nil || answer.Applied.GetIndex() != answer.Checkpoint.Index {
		return nil, errors.New("its checkpoint does not match its log")
	}
	logID := api.LogID(held.LogId)
	if c.logID == (api.LogID{}) {
		c.logID, c.epoch = logID, held.Epoch
	}
	if logID != c.logID {
		return nil, fmt.Errorf("%w: it is of log %s, but the cluster holds %s; back up into a new folder", ErrOtherLog, c.logID, logID)
	}
	if err := c.checkEpoch(held.Epoch); err != nil {
		return nil, err
	}
	c.base = answer.Base
	return answer, nil
}

func (c *cluster) checkEpoch(epoch uint64) error {
	if epoch == c.epoch {
		return nil
	}
	return fmt.Errorf("%w: it is of epoch %d, but the cluster is in epoch %d, and a recovery may have given positions to other records; "+
		"keep it, and back up into a new folder", ErrOtherLog, c.epoch, epoch)
}

// post returns the answer even with an error, if the validator gave that in it.
func (c *cluster) post(ctx context.Context, request *wire.Fetch) (*wire.Fetched, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	url := strings.TrimRight(c.endpoints[c.current], "/") + api.PathFetch
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	post.Header.Set("Authorization", "Bearer "+c.token)
	post.Header.Set("Content-Type", "application/octet-stream")
	response, err := c.http.RoundTrip(post) // which follows no redirect with the token
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrUnreachable, err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes)); err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		if failure := new(api.Error); json.Unmarshal(body, failure) == nil && failure.Reason != "" {
			return nil, failure
		}
		return nil, fmt.Errorf("it answered HTTP %d", response.StatusCode)
	}
	// Behind a proxy, each answer may be another validator's.
	if epoch, err := strconv.ParseUint(response.Header.Get(api.HeaderEpoch), 10, 64); err == nil && request.Piece != wire.Fetch_CHECKPOINT {
		if err := c.checkEpoch(epoch); err != nil {
			return nil, err
		}
	}
	answer := &wire.Fetched{}
	if err := proto.Unmarshal(body, answer); err != nil {
		return nil, err
	}
	if answer.Error != "" {
		return answer, errors.New(answer.Error)
	}
	return answer, nil
}
