package httpapi

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// withVersions returns a write for each version of UUID. Only version 7 holds a time.
func withVersions(versions ...byte) []api.Write {
	writes := servicetest.Writes(len(versions), 1)
	for i, version := range versions {
		writes[i].ID = api.ID{0: 2, 6: version << 4, 8: 0x80, 15: byte(i)}
	}
	return writes
}

func TestAPageWhoseRecordsAreTakenBackFails(t *testing.T) {
	d := open(t, config.Limits{})
	d.fake.Commit(withVersions(7, 7, 4, 7))
	if a := d.get(api.PathRecords+"?created_since=2020-01-01", readToken); a.status != http.StatusBadRequest || decode[api.Error](t, a.body).Field != "undated" {
		t.Errorf("got %d %s", a.status, a.body)
	}
}

func TestATailCountsAnUndatedRecordBeforeAnyCursorPassesIt(t *testing.T) {
	d := open(t, config.Limits{})
	c := d.dial("GET " + api.PathTail + "?created_since=2020-01-01&undated=count HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer " + readToken + "\r\n\r\n")
	defer c.Close()
	response, err := http.ReadResponse(bufio.NewReader(c), nil) //nolint:bodyclose // a tail's never ends
	check(t, err)
	d.fake.Commit(withVersions(4, 7))
	lines := bufio.NewScanner(response.Body)
	for !strings.Contains(lines.Text(), `"undated":1`) {
		if !lines.Scan() || strings.Contains(lines.Text(), `"position"`) {
			t.Fatalf("before the count came %q, with %v", lines.Text(), lines.Err())
		}
	}
}
