//go:build extras

package cli_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

// writeInTurn commits each payload for the gateway that its first word names, at a later
// time than the one before, and returns those times.
func (u *user) writeInTurn(payloads ...string) (times []string) {
	u.t.Helper()
	for _, payload := range payloads {
		time.Sleep(5 * time.Millisecond)
		u.ok("write", "--key", strings.Fields(payload)[0]+".key", payload)
		r := u.records("--last", "1")[0]
		if age := time.Since(r.Time.Time); age < 0 || age > time.Minute {
			u.t.Fatalf("%q is dated %v", payload, r.Time)
		}
		times = append(times, api.FormatTime(r.Time.Time))
	}
	return times
}

func newShops(t *testing.T) *user {
	u := newOperator(t, cluster.Options{Validators: 1, GRPC: true, Lab: true, SegmentBytes: 64 << 10})
	u.ok("gateway", "keygen", "cafe")
	u.ok("gateway", "add", "cafe", "--key", "cafe.key")
	return u
}

func (u *user) printsOnly(want string, args ...string) {
	u.t.Helper()
	if got := u.ok(append(slices.Clone(args), "--raw")...); strings.ReplaceAll(got, "\n", ",") != want {
		u.t.Errorf("weir %q printed %.200q, want %q", args, got, want)
	}
}

func TestReadsByTimeAndGatewayAgreeEverywhere(t *testing.T) {
	u := newShops(t)
	at := u.writeInTurn("shop 1", "cafe 2", "shop 3", "cafe 4", "shop 5")
	u.ok("backup", "saved")
	for _, read := range [][]string{{"read"}, {"read", "--grpc"}, {"read", "--backup", "saved"}} {
		with := func(args ...string) []string { return slices.Concat(read, args) }
		u.printsOnly("cafe 2,cafe 4,", with("--gateway", "cafe")...)
		u.printsOnly("cafe 2,shop 3,", with("--since", at[1], "--until", at[3])...)
		u.printsOnly("shop 3,", with("--since", at[1], "--gateway", "shop", "--limit", "1")...)
		u.printsOnly("shop 5,", with("--since", at[1], "--gateway", "shop", "--from", "4")...)
		u.printsOnly("", with("--since", "2999-01-01")...)
		u.printsOnly("shop 5,", with("--last", "1")...)
		last := u.records(with("--last", "1")[1:]...)[0]
		u.prints("5\t"+string(last.Time.AppendRFC3339(nil))+"\tshop\t", with("--gateway", "shop", "--id", last.ID.String())...)
		u.printsOnly("cafe 4,shop 5,", with("--since", at[3], "--until", "2999-01-01")...)
		u.fails(cli.ExitRejected, "unknown_gateway", with("--gateway", "cfae")...)
		u.fails(cli.ExitNotFound, "not_found", with("--gateway", "cafe", "--id", last.ID.String())...)
		u.fails(cli.ExitUsage, "no zone is UTC", with("--since", "January")...)
		u.fails(cli.ExitUsage, "--gateway is empty", with("--gateway", "")...)
	}
	for _, own := range [][]string{{"--key", "cafe.key"}, {"--key", "cafe.key", "--grpc"}} {
		merchant := u.with("WEIR_TOKEN=none")
		merchant.printsOnly("cafe 2,cafe 4,", slices.Concat([]string{"read"}, own)...)
		merchant.printsOnly("cafe 4,", slices.Concat([]string{"read", "--since", at[2]}, own)...)
		merchant.printsOnly("cafe 2,cafe 4,", slices.Concat([]string{"tail", "--from", "1", "--limit", "2"}, own)...)
		merchant.fails(cli.ExitDenied, "bad_signature", slices.Concat([]string{"tail", "--gateway", "shop"}, own)...)
		merchant.fails(cli.ExitUsage, "--last", slices.Concat([]string{"read", "--last", "1"}, own)...)
	}
	for query, want := range map[string]string{
		"gateway=": `"field":"gateway"`, "since=2030-01-31T17:00:00+01:00": "%2B", "since=2030-01-31&until=2030-01-31": `"field":"until"`,
		"until=1999-01-01": `{"records":[],"next":6,"last":5`,
	} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, u.cluster.URL(0)+api.PathRecords+"?"+query, nil)
		request.Header.Set("Authorization", "Bearer "+u.cluster.Token())
		response, err := http.DefaultClient.Do(request)
		u.must(err)
		body, err := io.ReadAll(response.Body)
		u.must(err, response.Body.Close())
		wantText(t, string(body), want)
	}
}

func TestAMonthIsReadByTheTimesInItsIDs(t *testing.T) {
	u := newShops(t)
	pay := func(created string) {
		at, err := api.ParseTime(created)
		u.must(err)
		id, err := api.DeriveID("order", at)
		u.must(err)
		u.ok("write", "--id", id.String(), created)
	}
	for _, created := range []string{"2020-01-01", "2020-02-01", "2019-12-31", "2020-01-31 23:59:59.999"} {
		pay(created)
	}
	u.ok("write", "--key", "cafe.key", "--id", "3b241101-e2bb-4255-8caf-4136c566a962", "undated")
	u.ok("backup", "saved")
	const january = "2020-01-01,2020-01-31 23:59:59.999,"
	month := []string{"--created-since", "2020-01-01", "--created-until", "2020-02-01"}
	for _, read := range [][]string{{"read"}, {"read", "--grpc"}, {"read", "--backup", "saved"}} {
		with := func(args ...string) []string { return slices.Concat(read, month, args) }
		u.printsOnly(january, with("--gateway", "shop")...)
		u.fails(cli.ExitNotFound, "1 record", with()...)
		u.printsOnly(january, with("--undated", "skip")...)
		u.printsOnly(january+"undated,", with("--undated", "include")...)
		u.fails(cli.ExitUsage, "--undated", with("--undated", "yes")...)
	}
	_, err := u.cluster.Endpoint(0).Call(t.Context(), api.PathRecords+"?created_since=2021-01-01", nil, new(api.Page))
	if cause, _ := errors.AsType[*api.Error](err); cause == nil || cause.Field != "undated" {
		t.Errorf("a program that may not know of undated records got %v", err)
	}
	u.fails(cli.ExitUsage, "weir read", "tail", "--until", "2999-01-01")
	u.fails(cli.ExitRejected, "unknown_gateway", "tail", "--gateway", "cfae")
	for i, tail := range [][]string{{"tail"}, {"tail", "--grpc"}} {
		cmd := u.command(slices.Concat(tail, month, []string{"--raw", "--limit", fmt.Sprint(3 + i)})...)
		stdout, _ := cmd.StdoutPipe()
		u.start(cmd)
		lines, late := bufio.NewScanner(stdout), fmt.Sprint("2020-01-1", i)
		for range 2 + i {
			lines.Scan()
		}
		pay(fmt.Sprint("2020-02-1", i))
		if pay(late); !lines.Scan() || lines.Text() != late || cmd.Wait() != nil {
			t.Errorf("for a late transfer, weir %q printed %q and ended with %v", tail, lines.Text(), cmd.ProcessState)
		}
	}
}

func TestATrimmedRangeIsRefusedAndABackupStillHasIt(t *testing.T) {
	u := newShops(t)
	u.ok("retention", "--remember-ids", "forever") // or the lookup below would race with the forgetting
	u.ok("write", "--id", someID, "shop 1")
	early := u.writeInTurn("cafe 2")[0]
	u.expect(0, strings.Repeat(strings.Repeat("x", 8<<10)+"\n", 40), "write", "--new-job", "--ordered")
	u.ok("backup", "saved")
	u.ok("trim", "--through", "42", "--yes")
	u.eventually("(trimmed)", "read", "--id", someID)
	late := u.writeInTurn("shop 43", "cafe 44")[1]
	lateID := u.records("--last", "1")[0].ID.String()
	u.ok("backup", "saved")

	for _, args := range [][]string{{"read", "--since", early}, {"read", "--until", late}, {"read", "--grpc", "--since", early}, {"tail", "--since", early}, {"read", "--gateway", "cafe"}} {
		u.fails(cli.ExitNotFound, "weir read --backup", args...)
	}
	u.printsOnly("cafe 44,", "read", "--since", late)
	u.printsOnly("cafe 44,", "read", "--gateway", "cafe", "--from", "43")
	u.must(u.cluster.Stop(t.Context(), 0))
	u.printsOnly("cafe 2,cafe 44,", "read", "--backup", "saved", "--gateway", "cafe", "--since", early)
	u.printsOnly("shop 1,", "read", "--backup", "saved", "--gateway", "shop", "--id", someID)
	u.fails(cli.ExitFailure, "no backup", "read", "--backup", t.TempDir())

	// A backup that has lost its end must not pass for a shorter log.
	var newest string
	u.must(filepath.WalkDir(filepath.Join(u.dir, "saved", "records"), func(path string, _ os.DirEntry, err error) error {
		newest = path
		return err
	}))
	data, err := os.ReadFile(newest)
	u.must(err, os.Truncate(newest, int64(strings.Index(string(data), "cafe 44"))))
	for _, args := range [][]string{{}, {"--gateway", "cafe"}, {"--since", late}, {"--gateway", "cafe", "--id", lateID}, {"--gateway", "shop", "--id", lateID}} {
		u.fails(cli.ExitFailure, "the backup is damaged", append([]string{"read", "--backup", "saved"}, args...)...)
	}
}
