package outbox_test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

var writeSample = flag.Bool("write-sample", false, "save a sample of the store, for a version that has none yet")

// Each transfer of the sample has its state for a reference. Some are only in its journal, as after a kill.
const sampleFolder = "../test/formats/testdata/v5/outbox-names"

var allStates = []outbox.State{outbox.Waiting, outbox.Committed, outbox.Cancelling, outbox.Cancelled, outbox.Conflict, outbox.Lost, outbox.TooOld}

// sampleAnswers is what the outbox that wrote the sample said.
type sampleAnswers struct {
	Status    outbox.Status
	Transfers []outbox.Transfer
}

func saveSample(t *testing.T) {
	s := newShop(t, forgetful)
	s.commitAndForget("lost")
	s.undoAll()
	s.cfg.Keep = day
	other := s.another()
	_, err := other.Put(named("conflict"), []byte("another"))
	must(t, err)
	other.drain()
	s.put("conflict")
	s.cancel("cancelled")
	s.drain()
	s.restart()
	s.commit("committed")
	s.log.Judge(always(api.Result{Outcome: api.Invalid, Reason: api.TooOld}))
	s.put("too_old")
	s.drain()
	s.log.SetDown(true)
	s.put("waiting", "cancelling")
	s.cancel("cancelling")
	answers := sampleAnswers{Status: s.Status()}
	for _, state := range allStates {
		transfer, err := s.Get(named(string(state)))
		must(t, err)
		answers.Transfers = append(answers.Transfers, transfer)
	}
	must(t, s.Still(func() { err = os.CopyFS(sampleFolder, os.DirFS(s.cfg.Dir)) }))
	must(t, err)
	text, err := json.MarshalIndent(answers, "", "  ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(sampleFolder, "answers.json"), text, 0o600))
}

func TestTheSampleOfVersion3StillOpens(t *testing.T) {
	if *writeSample {
		saveSample(t)
	}
	var answers sampleAnswers
	text, err := os.ReadFile(filepath.Join(sampleFolder, "answers.json"))
	must(t, err)
	must(t, json.Unmarshal(text, &answers))
	s := &shop{t: t, log: fakelog.NewAs(answers.Status.LogID, answers.Status.Epoch)}
	s.cfg = outbox.Config{Dir: t.TempDir(), Cluster: s.log.Cluster(), Key: fakelog.Key}
	must(t, os.CopyFS(s.cfg.Dir, os.DirFS(sampleFolder)))
	s.log.SetDown(true)
	s.open()
	defer s.Close()
	for i, state := range allStates {
		if got, err := s.Get(answers.Transfers[i].Name); err != nil || got != answers.Transfers[i] || got.State != state {
			t.Errorf("%+v is now %+v, %v", answers.Transfers[i], got, err)
		}
	}
	s.log.SetDown(false)
	if s.drain(); len(s.log.Records()) != 2 || s.log.Payloads()[0] != "waiting" {
		t.Errorf("it has written %+v", s.log.Records())
	}
}
