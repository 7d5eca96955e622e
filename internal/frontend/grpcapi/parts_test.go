package grpcapi

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestFailuresDoNotWaitForTheirRequestsCommits(t *testing.T) {
	d := open(t, setup{})
	stream, err := d.client().WriteInParts(t.Context())
	check(t, err)
	exchange := func(request *weirpb.StreamedWriteRequest) *weirpb.WritePart {
		if request != nil {
			check(t, stream.Send(request))
		}
		part, err := stream.Recv()
		check(t, err)
		return part
	}
	writes, order := weirpb.FromWrites(0, servicetest.Writes(6, 10)).GetWrites(), api.Order{Sequence: api.ID{1}, Offset: 9, Epoch: servicetest.Epoch}
	writes[3].Id, writes[4].Id = nil, nil
	release := d.fake.Hold()
	first := exchange(&weirpb.StreamedWriteRequest{Tag: 5, Writes: writes, Ordered: true, Sequence: order.Sequence[:], Offset: 9, Epoch: order.Epoch})
	if runs := first.GetRuns(); first.GetTag() != 5 || first.GetLast() || len(runs) != 1 || runs[0].GetFirst() != 3 || runs[0].GetCount() != 2 ||
		runs[0].GetResult().GetField() != "id" || *d.fake.Order.Load() != order {
		t.Errorf("the first part is %v, and the order %+v", first, d.fake.Order.Load())
	}
	if got := exchange(&weirpb.StreamedWriteRequest{Tag: 6}); !proto.Equal(got, &weirpb.WritePart{Tag: 6, Epoch: order.Epoch, Last: true}) {
		t.Errorf("an empty request got %v", got)
	}
	for reason, request := range map[api.Reason]*weirpb.StreamedWriteRequest{
		api.Malformed: {Writes: writes, Ordered: true, Sequence: []byte{1}}, api.WrongEpoch: {Writes: writes, Epoch: 99},
	} {
		if got := exchange(request); !got.GetLast() || got.GetRuns()[0].GetCount() != 6 || got.GetRuns()[0].GetResult().API().Reason != reason {
			t.Errorf("got %v, want %s for all", got, reason)
		}
	}
	release()
	committed := func(first, count uint32, position uint64) *weirpb.Run {
		return &weirpb.Run{First: first, Count: count, Result: &weirpb.Result{Outcome: weirpb.Outcome_OUTCOME_COMMITTED, Position: position}}
	}
	want := &weirpb.WritePart{Tag: 5, Epoch: order.Epoch, Last: true, Runs: []*weirpb.Run{committed(0, 3, 1), committed(5, 1, 4)}}
	if got := exchange(nil); !proto.Equal(got, want) {
		t.Errorf("the last part is %v", got)
	}
}
