package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// serving returns a client of one validator, which answers reads by a script.
func serving(t *testing.T, script http.HandlerFunc) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set(api.HeaderEpoch, "1"); r.URL.Path == api.PathInfo {
			fmt.Fprintf(w, `{"log_id":%q,"epoch":1,"signatures":"ed25519"}`, testLog)
		} else {
			script(w, r)
		}
	}))
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{LogID: testLog, Endpoints: []string{server.URL}, Timeout: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAFilteredTailResumesWhereItHadLooked(t *testing.T) {
	starts := make(chan string, 10)
	c := serving(t, func(w http.ResponseWriter, r *http.Request) {
		switch starts <- r.URL.Query().Get("from"); len(starts) {
		case 1:
			fmt.Fprint(w, `{"position":7,"time":null}`+"\n"+`{"next":500,"last":900}`+"\n"+`{"next":6`)
		case 2:
			w.WriteHeader(http.StatusBadGateway)
		default:
			fmt.Fprint(w, `{"next":500,"last":900}`+"\n"+`{"position":800}`+"\n"+`{"next":801,"last":900,"undated":2}`+"\n")
		}
	})
	var got []string
	for page, err := range c.Follow(t.Context(), client.Query{Filter: api.Filter{Gateway: "shop", CountUndated: true}}) {
		if got = append(got, fmt.Sprint(len(page.Records), page.Next, page.Last, page.Undated, err)); len(got) == 2 {
			break
		}
	}
	if want := []string{"1 500 900 0 <nil>", "1 801 900 2 <nil>"}; !slices.Equal(got, want) {
		t.Errorf("it gave %q", got)
	}
	if asked := []string{<-starts, <-starts, <-starts}; !slices.Equal(asked, []string{"", "500", "500"}) {
		t.Errorf("it asked from %q", asked)
	}
}
