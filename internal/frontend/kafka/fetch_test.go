package kafka

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestAnAnswerKeepsWithinTheClientsLimitUnlessItHasOneRecord(t *testing.T) {
	const records = 2000
	withPort(t, records, func(p *port) {
		c, r := p.logIn(), fetchOf("weir-2", 2)
		next := &r.Topics[0].Partitions[busy].FetchOffset
		*next = 1
		for i := 0; *next <= records; i++ {
			r.MaxBytes = []int32{300_000, 300_000, 50_000, 10}[i%4]
			answer, from := c.ask(r).(*kmsg.FetchResponse), *next
			for _, batch := range batchesIn(t, answer.Topics[0].Partitions[busy].RecordBatches) {
				if batch.FirstOffset != *next {
					p.t.Fatalf("offset %d came in place of %d", batch.FirstOffset, *next)
				}
				*next += int64(batch.NumRecords)
			}
			if size := len(answer.AppendTo(nil)); *next == from || size > int(r.MaxBytes) && *next > from+1 {
				p.t.Fatalf("a limit of %d bytes got %d records in %d", r.MaxBytes, *next-from, size)
			}
		}
	})
}

func TestAClientThatStopsFetchingHoldsNoMemory(t *testing.T) {
	withPort(t, 1000, func(p *port) {
		c := p.logIn()
		first := p.fetch(c, newFetch, busy, 1)
		time.Sleep(2 * time.Second)
		if synctest.Wait(); p.Bytes.Used() != 0 {
			t.Errorf("it holds %d bytes", p.Bytes.Used())
		}
		if got := p.fetch(c, newFetch, busy, first.next); got.records == 0 || got.next != first.next+int64(got.records) {
			t.Errorf("after %+v it got %+v", first, got)
		}
	})
}

func TestASearchOfTheArchiveHoldsNoLivePartition(t *testing.T) {
	withPort(t, 2000, func(p *port) {
		p.archiveAll()
		p.trim(1990)
		p.downloadTime = time.Second
		r := fetchOf("weir-2", 2)
		r.Topics[0].Partitions[busy].FetchOffset = 1995
		got := batchesIn(t, p.logIn().ask(r).(*kmsg.FetchResponse).Topics[0].Partitions[busy].RecordBatches)
		if len(got) != 1 || got[0].NumRecords != 6 {
			t.Errorf("the live partition got %d batches", len(got))
		}
	})
}

func TestARecordThatCommitsDuringADownloadIsInThatAnswer(t *testing.T) {
	withPort(t, 2000, func(p *port) {
		p.archiveAll()
		p.trim(1990)
		p.downloadTime = time.Second
		r := fetchOf("weir-2", 2)
		r.Topics[0].Partitions[busy].FetchOffset = 1995
		c, records := p.logIn(), int32(0)
		time.AfterFunc(p.downloadTime/2, func() { p.Commit(servicetest.Writes(3, 10)) })
		for _, batch := range batchesIn(t, c.ask(r).(*kmsg.FetchResponse).Topics[0].Partitions[busy].RecordBatches) {
			records += batch.NumRecords
		}
		if records != 9 {
			t.Errorf("the live partition got %d records", records)
		}
	})
}

// kafka-go gets no markers, and connects again after an empty answer that comes early, or any that comes late.
func TestAClientThatGetsNoMarkersCrossesASlowArchiveThatHasNothingForIt(t *testing.T) {
	const records = 8000
	withPort(t, records, func(p *port) {
		p.archiveAll()
		p.trim(records)
		p.downloadTime = 150 * time.Millisecond
		r := fetchOf("weir-2", 1)
		r.Version, r.Topics[0].Partitions[0].Partition, r.Topics[0].Partitions[0].FetchOffset = oldFetch, quiet, 1
		for range 20 {
			c, began := p.logIn(), time.Now()
			answer := c.ask(r).(*kmsg.FetchResponse).Topics[0].Partitions[0]
			if c.Close(); time.Since(began) < time.Duration(r.MaxWaitMillis)*time.Millisecond {
				t.Errorf("an empty answer came after %v", time.Since(began))
			}
			if answer.ErrorCode == noError && answer.HighWatermark == 1 { // it has caught up
				return
			}
		}
		t.Error("twenty connections did not reach the end")
	})
}
