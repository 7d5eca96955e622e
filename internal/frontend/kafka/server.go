// Package kafka lets Kafka's clients read the log. A topic's partitions are shards, and a group is a named consumer.
//
// It never answers OFFSET_OUT_OF_RANGE and gives no leader epochs, since most clients
// respond to those by skipping records in silence. See journal/consumers.md.
package kafka

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/protocol/node"
)

// Service is what the port needs of a validator.
type Service interface {
	service.Service
	feed.Archived
	// KafkaPorts and NoteKafkaReadFailed are node.Node's.
	KafkaPorts(ctx context.Context) (map[string]node.KafkaPort, error)
	NoteKafkaReadFailed(ctx context.Context)
	// OldestServed is the first position that can be read, in the log or its archive.
	OldestServed() (uint64, error)
	// WouldStart is the first position of a consumer that made itself now, or why it may not.
	WouldStart(consumer string, shards uint32) (uint64, error)
	// MayWork fails unless a token may move a consumer's cursors, as far as the validator has applied the log.
	MayWork(token, consumer string) error
	// CheckBrokersRead fails if a consumer's next records are in an archive that only others can read, and has it listed as trimmed.
	CheckBrokersRead(ctx context.Context, consumer string) error
	// First, PassTrimmed and PassOthers are reader.Reader's.
	First() uint64
	PassTrimmed(shard api.Shard, position uint64) (uint64, error)
	PassOthers(positions []uint64, stopped []bool) (more bool)
}

// Options configures a Server.
type Options struct {
	Budget *limits.Budget
	// TLS is nil for plain text.
	TLS *tls.Config
	Log *slog.Logger
}

// Server is one validator's Kafka port.
type Server struct {
	svc     Service
	options Options

	running context.Context
	stop    context.CancelFunc
	// working counts the goroutines of connections and groups.
	working  sync.WaitGroup
	warnings rate.Sometimes
	// failures paces the calls of NoteKafkaReadFailed.
	failures rate.Sometimes
	gaps     gaps

	mu     sync.Mutex
	groups map[string]*group
}

// New returns a Server that is yet to Serve.
func New(svc Service, options Options) *Server {
	s := &Server{svc: svc, options: options, groups: map[string]*group{}, warnings: rate.Sometimes{First: 10, Interval: 10 * time.Second}}
	s.failures.Interval = time.Second
	s.running, s.stop = context.WithCancel(context.Background())
	return s
}

// Serve returns nil after a Shutdown.
func (s *Server) Serve(l net.Listener) error {
	if s.options.TLS != nil {
		l = limits.ListenTLS(l, s.options.TLS)
	}
	l = s.options.Budget.Listen(l, 0) // the protocol has no way to say why a connection is turned away
	defer l.Close()
	defer context.AfterFunc(s.running, func() { l.Close() })()
	for {
		socket, err := l.Accept()
		if err != nil && s.running.Err() == nil {
			return err
		}
		if socket == nil {
			return nil
		}
		if !s.start(func() { s.serve(socket.(*limits.Conn)) }) {
			socket.Close()
		}
	}
}

// start runs work unless the server is shutting down.
func (s *Server) start(work func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running.Err() != nil {
		return false
	}
	s.working.Go(work)
	return true
}

// Shutdown closes every connection, and ends every group.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	done := make(chan struct{})
	go func() {
		s.working.Wait()
		close(done)
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// warn gives the operator the cause that an error code cannot carry.
func (s *Server) warn(message string, args ...any) {
	s.warnings.Do(func() { s.options.Log.Warn(message, args...) })
}

// mayHold leaves half of the buffered bytes to writes, whatever Kafka's clients do.
func (s *Server) mayHold(bytes int) bool {
	quota := &s.options.Budget.Bytes
	return quota.Used()+int64(bytes) <= quota.Limit()/2
}
