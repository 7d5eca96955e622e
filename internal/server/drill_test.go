package server

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestADrillRefusesAGroupOfWrites(t *testing.T) {
	log, answered := servicetest.New(), false
	request := service.Request{Writes: servicetest.Writes(1, 8), Results: make([]api.Result, 1), Done: func() { answered = true }}
	drill{log}.SubmitGroup([]service.Request{request})
	if !answered || request.Results[0].Reason != api.WrongLog || len(log.Records()) != 0 {
		t.Errorf("got %+v, and the log holds %d records", request.Results[0], len(log.Records()))
	}
}
