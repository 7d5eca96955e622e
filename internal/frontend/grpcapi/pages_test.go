package grpcapi

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestPagesAreShortWhileMemoryIs(t *testing.T) {
	const records = 2000
	d := open(t, setup{})
	d.fake.Commit(servicetest.Writes(records, 1000))
	client := d.client()
	pages := func() (count int) {
		for next := uint64(1); next <= records; count++ {
			page, err := client.Read(d.withToken(servicetest.ReadToken), &weirpb.ReadRequest{Epoch: servicetest.Epoch, From: next, Limit: records})
			check(t, err)
			if len(page.GetRecords()) == 0 || page.GetRecords()[0].GetPosition() != next || page.GetNext() != next+uint64(len(page.GetRecords())) {
				t.Fatalf("the page from %d has %d records, and goes on at %d", next, len(page.GetRecords()), page.GetNext())
			}
			next = page.GetNext()
		}
		return count
	}
	if count := pages(); count != 1 {
		t.Errorf("with room, it took %d pages", count)
	}
	taken := d.Budget.Bytes.Limit() / 2
	d.Budget.Bytes.Take(taken)
	defer d.Budget.Bytes.Give(taken)
	if count := pages(); count < 10 {
		t.Errorf("with little room, it took only %d pages", count)
	}
}

func TestALargeLookupIsRefusedWhileMemoryIsShort(t *testing.T) {
	d := open(t, setup{})
	d.fake.Commit(servicetest.Writes(1, api.MaxPayloadBytes))
	client, record := d.client(), d.fake.Records()[0]
	lookUp := func() error {
		_, err := client.Lookup(d.withToken(servicetest.ReadToken), &weirpb.LookupRequest{Gateway: record.Gateway, Id: record.ID[:]})
		return err
	}
	for _, quota := range []*limits.Quota{&d.Budget.Bytes, &d.Budget.Transit} {
		quota.Take(quota.Limit())
		checkFailure(t, lookUp(), codes.ResourceExhausted, api.OverCapacity)
		quota.Give(quota.Limit())
	}
	check(t, lookUp())
}
