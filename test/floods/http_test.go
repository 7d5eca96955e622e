//go:build extras && linux

package floods

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// filled repeats a piece between two others, up to so many bytes.
func filled(size int, before, piece, after string) string {
	return before + strings.Repeat(piece, (size-len(before+after))/len(piece)) + after
}

func asJSON(value any) string {
	text, _ := json.Marshal(value) // of plain structs
	return string(text)
}

func (s *site) httpFloods() (floods []flood) {
	// A body of free bytes is not charged to the budget, so every caller's is taken.
	const most, free = api.MaxRequestBytes, 32 << 10
	entries, _ := proto.Marshal(&wire.Fetch{Piece: wire.Fetch_ENTRIES, At: 10})
	for _, r := range []struct{ name, target, body string }{
		{"write,large", api.PathWrite, asJSON(s.writes(1, api.MaxPayloadBytes)[0])},
		{"write,free", api.PathWrite, asJSON(s.writes(1, 10<<10)[0])},
		{"writes,large", api.PathWrites, asJSON(api.Batch{Writes: s.writes(11, api.MaxPayloadBytes)})},
		{"writes,many", api.PathWrites, asJSON(api.Batch{Writes: s.writes(api.MaxRequestWrites, 1)})},
		{"writes,empty", api.PathWrites, filled(3*api.MaxRequestWrites, `{"writes":[`, "{},", "{}]}")},
		{"writes,ordered", api.PathWrites, asJSON(api.Batch{Writes: s.writes(64, 100), Order: &api.Order{Sequence: s.large, Offset: 1}})},
		{"records", api.PathRecords + "?from=1", ""},
		{"records,filtered", api.PathRecords + "?gateway=" + gateway, ""},
		{"records,by-time", api.PathRecords + "?since=2020-01-01T00:00:00Z", ""},
		{"tail", api.PathTail + "?from=1", ""},
		{"tail,filtered", api.PathTail + "?gateway=" + gateway, ""},
		{"lookup", api.PathLookup + "?gateway=" + gateway + "&id=" + s.large.String(), ""},
		{"lookup-own", api.PathOwnLookup, asJSON(s.ownLookup(api.OwnLookup{ID: s.large}))},
		{"check-in", api.PathCheckIn, asJSON(s.checkIn())},
		{"lookup-own,large", api.PathOwnLookup, filled(most, `{"gateway":"`, "a", `"}`)},
		{"lookup-own,few", api.PathOwnLookup, filled(most, `{"gateway":"`, "a", `"}`)},
		{"lookup-own,free", api.PathOwnLookup, filled(free/2, `{"gateway":"`, "a", `"}`)},
		{"status", api.PathStatus, ""},
		{"status-outbox", api.PathOutbox + "?gateway=" + gateway, ""},
		{"info", api.PathInfo, ""},
		{"healthz", api.PathHealth, ""},
		{"readyz", api.PathReady, ""},
		{"metrics", api.PathMetrics, ""},
		{"ui", "/ui/", ""},
		{"ui,redirect", "/", ""},
		{"admin", api.PathAdmin, `{"preview_retention":{"max_bytes":1073741824}}`},
		{"admin,large", api.PathAdmin, filled(most, `{"add_gateways":[`, "{},", "{}]}")},
		{"admin,few", api.PathAdmin, filled(most, `{"add_gateways":[`, "{},", "{}]}")},
		{"admin,free", api.PathAdmin, filled(free/2, `{"add_gateways":[`, "{},", "{}]}")},
		{"gateways", api.PathGateways + "?limit=10000", ""},
		{"match,large", api.PathMatch, filled(most, `{"keys":[`, `"",`, `""]}`)},
		{"match,few", api.PathMatch, filled(most, `{"keys":[`, `"",`, `""]}`)},
		{"match,free", api.PathMatch, filled(free/2, `{"names":[`, `"shop-1",`, `""]}`)},
		{"fetch", api.PathFetch, string(entries)},
		{"lab,few", api.PathLab, filled(most, `{"mute":[`, `"",`, `""]}`)},
		{"pprof-heap", "/debug/pprof/heap", ""},
		{"pprof-goroutine", "/debug/pprof/goroutine?debug=2", ""},
		{"pprof-profile", "/debug/pprof/profile?seconds=2", ""},
		{"pprof-trace", "/debug/pprof/trace?seconds=2", ""},
		{"no-route", "/nowhere", filled(most, "", "a", "")},
	} {
		method := http.MethodPost
		if r.body == "" {
			method = http.MethodGet
		}
		request := fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
			method, r.target, s.Token(), len(r.body), r.body)
		floods = append(floods, flood{"http," + r.name, func(ctx context.Context, s *site) func(int) string {
			conns := make([]net.Conn, callers)
			return func(caller int) string { return s.exchange(ctx, &conns[caller], caller, request) }
		}})
	}
	return floods
}

// exchange makes one request on a caller's connection, which it opens if need be.
func (s *site) exchange(ctx context.Context, kept *net.Conn, caller int, request []byte) string {
	if *kept == nil {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", s.HTTPAddrs()[0])
		if err != nil {
			return "unreachable"
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		*kept = conn
	}
	_, _ = (*kept).Write(request) // the answer may have come before its end
	dawdleIfOdd(ctx, caller)
	ending := "cut"
	response, err := http.ReadResponse(bufio.NewReader(*kept), nil)
	if err == nil {
		ending = strconv.Itoa(response.StatusCode)
		_, err = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
	if err != nil || response.Close {
		(*kept).Close()
		*kept = nil
	}
	return ending
}
