package edge

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/endpoint/congestion"
	"github.com/weirlog/weir/internal/endpoint/nearest"
)

const (
	// The members are asked for more often while no validator takes writes.
	findEvery, findSoon = 5 * time.Second, 250 * time.Millisecond
	// forgetAfter keeps a member that has been out of its peers' reach only for a restart.
	forgetAfter = time.Minute
	// readWindow is what a gRPC reader that has stopped can make an edge hold.
	readWindow = 256 << 10
)

// members keeps the sets of validators in step with the cluster.
type members struct {
	cfg    Config
	reads  reads
	writes *writes
	// listedAt has those that were found, and not configured.
	listedAt map[api.Member]time.Time
	warning  rate.Sometimes
}

// newMembers keeps its streams until ctx ends.
func newMembers(ctx context.Context, cfg Config, answers *forwarder) *members {
	const silence = checkEvery + checkWait
	reading := nearest.Options[reader]{
		Probe: func(ctx context.Context, r reader) error { return r.probe(ctx, cfg.LogID) }, Silence: silence, Timeout: readWait,
	}
	readers := nearest.New(reading)
	reading.HasFallback = true
	return &members{
		cfg: cfg, listedAt: map[api.Member]time.Time{}, warning: rate.Sometimes{Interval: time.Minute},
		reads: reads{readers, nearest.New(reading), cfg.LogID.String()},
		writes: &writes{
			validators: nearest.New(nearest.Options[*writer]{Probe: probeWriter, Silence: silence, Timeout: openWait}),
			readers:    readers, answers: answers, log: cfg.LogID, logger: cfg.Log, running: ctx,
		},
	}
}

func (m *members) close() {
	m.reads.validators.Close()
	m.reads.replicas.Close()
	m.writes.validators.Close()
}

// addSeeds relies on a profile's two lists being in the same order, if they are equally long.
func (m *members) addSeeds() error {
	for i, url := range m.cfg.Endpoints {
		var grpcAddress string
		if len(m.cfg.GRPC) == len(m.cfg.Endpoints) {
			grpcAddress = m.cfg.GRPC[i]
		}
		if err := m.add(url, grpcAddress, false); err != nil {
			return err
		}
	}
	return nil
}

func keyOf(url, grpcAddress string) string { return strings.TrimSpace(url + " " + grpcAddress) }

func (m *members) urlOf(member api.Member) string {
	if m.cfg.ValidatorTLS == nil {
		return "http://" + member.HTTP
	}
	return "https://" + member.HTTP
}

func (m *members) follow(ctx context.Context) {
	for askedAt, ok := (time.Time{}), true; ok; ok = pause.For(ctx, findSoon) {
		m.writes.validators.Pick(false) // which has names looked up, though no write comes
		m.writes.validators.ProbeFar()
		if m.cfg.OnlyListed || time.Since(askedAt) < findEvery && m.writes.answers.counts.Ready.Load() > 0 {
			continue
		}
		if listed, err := m.ask(ctx); err == nil {
			askedAt = time.Now()
			m.update(askedAt, listed)
		}
	}
}

func (m *members) ask(ctx context.Context) (_ []api.Member, err error) {
	err = errNoAnswer
	for turn := range m.reads.validators.Round(ctx, true) {
		var answer api.Members
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		_, err = turn.Endpoint.Call(attempt, api.PathMembers, nil, &answer)
		if cancel(); err == nil && answer.LogID == m.cfg.LogID {
			for _, replica := range answer.Replicas {
				replica.Replica = true
				answer.Members = append(answer.Members, replica)
			}
			return answer.Members, nil
		} else if err == nil {
			err = fmt.Errorf("%s holds log %s, and not %s", turn.Endpoint.URL, answer.LogID, m.cfg.LogID)
		}
	}
	if ctx.Err() == nil {
		m.warning.Do(func() { m.cfg.Log.Warn("no validator lists the members", "cause", err) })
	}
	return nil, err
}

func (m *members) update(now time.Time, listed []api.Member) {
	for _, member := range listed {
		member.Name = "" // another validator may take the same address
		if _, found := m.listedAt[member]; found {
			m.listedAt[member] = now
		} else if url := m.urlOf(member); !slices.Contains(m.reads.setOf(member.Replica).Keys(), keyOf(url, member.GRPC)) {
			m.listedAt[member] = now
			if err := m.add(url, member.GRPC, member.Replica); err != nil || member.GRPC == "" && !member.Replica {
				m.cfg.Log.Warn("a member has no gRPC port that an edge can use, so it gets no writes", "address", url, "cause", err)
			}
		}
	}
	for member, at := range m.listedAt {
		if key := keyOf(m.urlOf(member), member.GRPC); now.Sub(at) > forgetAfter {
			delete(m.listedAt, member)
			if m.reads.setOf(member.Replica).Remove(key); !member.Replica {
				m.writes.validators.Remove(key)
			}
		}
	}
}

func (m *members) add(url, grpcAddress string, replica bool) error {
	endpoints, err := endpoint.New([]string{url}, endpoint.Options{TLS: m.cfg.ValidatorTLS, HandshakeTimeout: openWait, IdleConnections: 1 + m.cfg.Limits.Readers/16})
	if err != nil {
		return err
	}
	endpoints[0].Transport.ResponseHeaderTimeout = readWait
	key, host := keyOf(url, grpcAddress), endpoint.DirectHost(url)
	grpcHost := endpoint.DirectHost("https://" + grpcAddress)
	err = addTarget(m.reads.setOf(replica), key, host, func(at netip.Addr, among int) (r reader, err error) {
		if r.Endpoint = endpoints[0]; at.IsValid() {
			r.Endpoint = r.At(at, among)
		}
		if grpcHost != host {
			at = netip.Addr{}
		}
		if grpcAddress == "" {
			return r, nil
		}
		if r.grpc, err = dial(grpcAddress, at, m.cfg.ValidatorTLS); err == nil {
			r.ownGRPC, err = dial(grpcAddress, at, m.cfg.ValidatorTLS) // it connects when it is first used
		}
		return r, err
	})
	if err != nil || grpcAddress == "" || replica {
		return err
	}
	return addTarget(m.writes.validators, key, grpcHost, func(at netip.Addr, _ int) (*writer, error) {
		conn, err := dial(grpcAddress, at, m.cfg.ValidatorTLS)
		if err != nil {
			return nil, err
		}
		return m.writes.newWriter([]string{key, keyOf(url, "")}, conn), nil
	})
}

func addTarget[T io.Closer](set *nearest.Set[T], key, host string, at func(netip.Addr, int) (T, error)) error {
	byName, err := at(netip.Addr{}, 1)
	if err == nil {
		set.Add(nearest.Target[T]{Key: key, Endpoint: byName, Host: host, At: at})
	}
	return err
}

// dial connects to a validator's gRPC port, at one of its name's addresses unless that is zero.
func dial(address string, at netip.Addr, secure *tls.Config) (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if secure != nil {
		security = credentials.NewTLS(secure)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(congestion.Credentials{TransportCredentials: security}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: checkEvery, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second}, MinConnectTimeout: openWait,
		}),
		// A connection that has lost packets for long is made anew, since TCP would find a healed network late.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: openWait}),
		grpc.WithDisableServiceConfig(), grpc.WithDisableRetry(),
		// Windows that adapt cost a ping for each answer.
		grpc.WithStaticStreamWindowSize(readWindow), grpc.WithStaticConnWindowSize(64 * readWindow),
		grpc.WithWriteBufferSize(fullBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(weirpb.MaxResponseBytes)),
	}
	if at.IsValid() {
		options = append(options, grpc.WithContextDialer(func(ctx context.Context, hostPort string) (net.Conn, error) {
			return endpoint.DialAt(ctx, at, hostPort)
		}))
	}
	return grpc.NewClient("passthrough:///"+address, options...)
}
