package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/load"
)

const (
	// patience is how long the cluster gets to recover, as it promises to.
	patience = 60 * time.Second
	// answerTimeout is how long one validator gets to answer one question.
	answerTimeout = 2 * time.Second
)

// validator asks one validator and no other. Package client will not do here:
// it fails over and retries, and so would hide what the bench must see.
type validator struct {
	endpoint.Endpoint
	http, grpc load.Endpoint
	conn       *grpc.ClientConn // nil unless readers use gRPC
}

func parseEndpoint(address string, security *tls.Config) (load.Endpoint, error) {
	u, err := url.Parse(address)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return load.Endpoint{}, fmt.Errorf("%q is no URL such as http://host:port", address)
	}
	if u.Scheme == "http" {
		return load.Endpoint{Address: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "80"))}, nil
	}
	security = cmp.Or(security.Clone(), &tls.Config{})
	security.ServerName = u.Hostname()
	return load.Endpoint{Address: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443")), TLS: security}, nil
}

func (v *validator) get(ctx context.Context, path string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	_, err := v.Call(ctx, path, nil, into)
	return err
}

// fleet is a list of validators or proxies, which a fault may add to. It is safe for concurrent use.
type fleet struct {
	mu   sync.Mutex
	list []*validator
}

func (f *fleet) add(url, grpcAddress string, security *tls.Config, token string) error {
	address, err := parseEndpoint(url, security)
	if err != nil {
		return err
	}
	v := &validator{http: address, Endpoint: endpoint.Endpoint{URL: strings.TrimSuffix(url, "/"), Token: token, Transport: &http.Transport{
		DialContext:     (&net.Dialer{Timeout: answerTimeout}).DialContext,
		TLSClientConfig: address.TLS, TLSHandshakeTimeout: answerTimeout,
		MaxIdleConnsPerHost: expiryWorkers, IdleConnTimeout: 20 * time.Second, DisableCompression: true,
	}}}
	if grpcAddress != "" {
		v.grpc.Address = grpcAddress
		if address.TLS != nil { // one setting secures both client ports
			v.grpc.TLS = cmp.Or(security, &tls.Config{})
		}
		if v.conn, err = load.DialGRPC(v.grpc); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.list = append(f.list, v)
	return nil
}

func (f *fleet) all() []*validator {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clip(f.list)
}

// watchEach runs watch for every validator, with its number from 1, and for each that joins before ctx ends.
func (f *fleet) watchEach(ctx context.Context, watch func(v *validator, number int)) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	for watched := 0; ctx.Err() == nil; pause.For(ctx, samplePeriod) {
		for _, v := range f.all()[watched:] {
			watched++
			number := watched
			watchers.Go(func() { watch(v, number) })
		}
	}
}

// at returns a validator for any turn from 0.
func (f *fleet) at(turn int) *validator {
	all := f.all()
	return all[turn%len(all)]
}

func (f *fleet) close() {
	for _, v := range f.all() {
		v.Close()
		if v.conn != nil {
			v.conn.Close()
		}
	}
}

// lastPosition makes a linearizable read at whichever validator can.
func (f *fleet) lastPosition(ctx context.Context) (uint64, error) {
	_, last, err := f.positions(ctx)
	return last, err
}

// positions returns the oldest that the log holds, and the newest.
func (f *fleet) positions(ctx context.Context) (first, last uint64, err error) {
	var page api.Page
	turn := 0
	await(ctx, patience, func() bool {
		err = f.at(turn).get(ctx, api.PathRecords+"?limit=1", &page)
		turn++
		return err == nil || cluster.IsFinal(err)
	})
	if err != nil {
		return 0, 0, fmt.Errorf("no validator would read the log's end: %w", err)
	}
	return page.Next - uint64(len(page.Records)), page.Last, nil
}
