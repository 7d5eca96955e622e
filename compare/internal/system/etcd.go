package system

import (
	"context"
	"errors"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/weirlog/weir/compare/internal/load"
	"github.com/weirlog/weir/compare/internal/plan"
	"github.com/weirlog/weir/internal/operator/layout"
)

type etcdSystem struct{ setup }

func (s etcdSystem) Command(m layout.Member, dir string) (Command, error) {
	var peers []string
	for _, peer := range s.members {
		peers = append(peers, peer.Name+"=http://"+peer.PeerAddress())
	}
	listen := s.cluster.Config(m).Listen
	args := []string{
		"--name", m.Name, "--data-dir", filepath.Join(dir, "data"),
		"--listen-client-urls", etcdListenURL(listen.HTTP), "--advertise-client-urls", "http://" + m.HTTPAddress(),
		"--listen-peer-urls", etcdListenURL(listen.Peer), "--initial-advertise-peer-urls", "http://" + m.PeerAddress(),
		"--initial-cluster", strings.Join(peers, ","),
		// The defaults would stop a run at 2 GiB, cap a batch at 128 and log every slow request.
		"--quota-backend-bytes", "8589934592", "--max-txn-ops", "4096", "--log-level", "error",
	}
	return Command{Program: "etcd", Args: append(args, s.Settings...)}, nil
}

// etcdListenURL spells out "every interface", which etcd will not take as an empty host.
func etcdListenURL(address string) string {
	if strings.HasPrefix(address, ":") {
		address = "0.0.0.0" + address
	}
	return "http://" + address
}

func dialEtcd(ctx context.Context, m layout.Member) (c *etcd.Client, err error) {
	// A new client each time, as one that has failed to connect backs off for seconds.
	err = await(ctx, "reach etcd at "+m.HTTPAddress(), func(ctx context.Context) error {
		if c, err = etcd.New(etcd.Config{Endpoints: []string{m.HTTPAddress()}, Logger: zap.NewNop()}); err != nil {
			return err
		}
		if _, err = c.Get(ctx, "ready"); err != nil {
			c.Close()
		}
		return err
	})
	return c, err
}

func (s etcdSystem) Connect(ctx context.Context) (load.Target, error) {
	t := &etcdTarget{mode: s.Mode}
	if err := t.connect(ctx, s.setup); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

type etcdTarget struct {
	mode    plan.Mode
	readers []*etcd.Client // one for each member
	writers []*etcd.Client
}

func (t *etcdTarget) connect(ctx context.Context, s setup) error {
	leader := ""
	for _, m := range s.members {
		c, err := dialEtcd(ctx, m)
		if err != nil {
			return err
		}
		t.readers = append(t.readers, c)
		status, err := c.Status(ctx, m.HTTPAddress())
		if err != nil {
			return err
		}
		if status.Leader == status.Header.MemberId {
			leader = m.Name
		}
	}
	if leader == "" {
		return errors.New("etcd has no leader")
	}
	for _, m := range s.entries(leader) {
		c, err := dialEtcd(ctx, m)
		if err != nil {
			return err
		}
		t.writers = append(t.writers, c)
	}
	return nil
}

func (t *etcdTarget) Write(ctx context.Context, writes []load.Write) error {
	revision, err := t.store(ctx, writes)
	switch {
	case err == nil:
		settle(writes, load.Committed, uint64(revision))
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		settle(writes, load.Refused, 0)
	}
	return err
}

func (t *etcdTarget) store(ctx context.Context, writes []load.Write) (revision int64, err error) {
	c := anyOf(t.writers)
	if t.mode != plan.Txn {
		answer, err := c.Put(ctx, string(writes[0].ID[:]), string(pack(writes)))
		if err != nil {
			return 0, err
		}
		return answer.Header.Revision, nil
	}
	puts := make([]etcd.Op, len(writes))
	for i, w := range writes {
		body := w.ID.Body()
		puts[i] = etcd.OpPut(string(w.ID[:]), string(body[:]))
	}
	answer, err := c.Txn(ctx).Then(puts...).Commit()
	if err != nil {
		return 0, err
	}
	return answer.Header.Revision, nil
}

// ReadBack asks for closed ranges of keys: etcd counts every key in a range,
// whatever the limit, so paging through an open one takes quadratic time.
func (t *etcdTarget) ReadBack(ctx context.Context, last load.ID, visit load.Visitor) error {
	const rangeRecords = 20_000
	return inStripes(ctx, t.readers, 0, last.Number(), rangeRecords, func(ctx context.Context, c *etcd.Client, from, to uint64) error {
		low, high := last.WithNumber(from), last.WithNumber(to)
		page, err := c.Get(ctx, string(low[:]), etcd.WithRange(string(high[:])))
		if err != nil {
			return err
		}
		for _, kv := range page.Kvs {
			if err := unpack(kv.Key, kv.Value, uint64(kv.ModRevision), visit); err != nil {
				return err
			}
		}
		return nil
	})
}

func (*etcdTarget) BodyBytes() int { return load.BodyBytes }

func (t *etcdTarget) Close() {
	for _, c := range append(t.readers, t.writers...) {
		c.Close()
	}
}
