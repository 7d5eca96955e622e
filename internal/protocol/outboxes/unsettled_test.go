package outboxes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func shopName(gateway uint32) string { return fmt.Sprint("shop-", gateway) }

func tableAt(now time.Time) *Table { return New(now, func(at time.Time) time.Time { return at }) }

func TestEveryGatewayThatMayHoldATransferFromBeforeADeadlineIsListed(t *testing.T) {
	const gateways = 35_000
	deadline := time.Date(2030, 2, 1, 0, 0, 0, 0, time.UTC)
	table, now := tableAt(deadline.Add(-2*time.Hour)), deadline.Add(10*time.Minute)
	var want, got []string
	for gateway := uint32(1); gateway <= gateways; gateway++ {
		report := func(source uint32, sinceDeadline time.Duration, waiting uint32, oldest time.Duration) {
			table.Take(deadline.Add(sinceDeadline), gateway, api.OutboxReport{Source: source, Waiting: waiting, OldestMS: uint32(oldest.Milliseconds())})
		}
		switch gateway % 50 {
		case 0: // it has never reported
		case 1:
			report(7, -time.Hour, 0, 0)
		case 2:
			report(7, 59*time.Second, 0, 0)
		case 3:
			report(7, 9*time.Minute, 1, 10*time.Minute)
		case 4:
			report(7, 9*time.Minute, 0, 0)
			report(9, -time.Second, 0, 0)
		case 5:
			report(0, 9*time.Minute, 0, 0)
		case 8:
			report(7, 9*time.Minute, 0, 10*time.Minute)
		case 9:
			table.Take(now, gateway, api.OutboxReport{Source: 7, AtLeast: true})
		case 6:
			report(7, 9*time.Minute, 500, 8*time.Minute)
		case 7:
			report(9, -time.Hour, 3, 0)
			table.Forget(gateway, 9)
			fallthrough
		default:
			report(7, 61*time.Second, 0, 0)
		}
		if kind := gateway % 50; kind <= 5 || kind == 8 || kind == 9 {
			want = append(want, shopName(gateway))
		}
	}
	for after := uint32(0); ; {
		page := table.Unsettled(now, deadline, after, gateways, shopName)
		for _, g := range page.Gateways {
			got = append(got, g.Name)
		}
		if len(page.Gateways) > unsettledRows {
			t.Fatalf("a page has %d gateways", len(page.Gateways))
		}
		if after = page.Next; after == 0 {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%d are listed, from %v on; want %d, from %v on", len(got), got[:min(len(got), 8)], len(want), want[:8])
	}
}

func TestAWithdrawalHidesNeitherALaterReportNorAnOutboxThatIsCutOff(t *testing.T) {
	began := time.Date(2030, 2, 1, 0, 0, 0, 0, time.UTC)
	table, now := tableAt(began), began.Add(time.Hour)
	table.Take(began, 1, api.OutboxReport{Source: 7, Waiting: 5, TimeUS: 100})
	wantWaiting := func(want int64) {
		t.Helper()
		page := table.Unsettled(now, began.Add(time.Minute), 0, 1, shopName)
		if len(page.Gateways) != 1 || len(page.Gateways[0].Outboxes) != 1 || page.Gateways[0].Outboxes[0].Waiting != want {
			t.Fatalf("the list is %+v, want one outbox with %d waiting", page.Gateways, want)
		}
	}
	table.Withdraw(1, 7, 99)
	wantWaiting(5)
	table.Withdraw(1, 7, 100)
	wantWaiting(0)
	table.Take(began, 1, api.OutboxReport{Source: 7, Waiting: 6, TimeUS: 101})
	wantWaiting(6)
}
