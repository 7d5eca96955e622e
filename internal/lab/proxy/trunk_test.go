//go:build extras

package proxy

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
)

func framed(tag uint32, path string) string {
	return string(AppendFrame(nil, tag, []byte("GET "+path+" HTTP/1.1\r\nHost: a\r\n\r\n")))
}

func expectFrame(t *testing.T, conn net.Conn, wantTag uint32, wantBody string) {
	t.Helper()
	for data := []byte{0}; ; data = append(data, 0) {
		if _, err := conn.Read(data[len(data)-1:]); err != nil {
			t.Fatalf("after %q: %v", data, err)
		}
		if tag, answer, _, whole := CutFrame(data); whole {
			if tag != wantTag || !bytes.HasSuffix(answer, []byte("\r\n\r\n"+wantBody)) {
				t.Fatalf("got %q under tag %d, want %q under %d", answer, tag, wantBody, wantTag)
			}
			return
		}
	}
}

func TestCallsOnATrunkAreAnsweredAndGivenUpOneByOne(t *testing.T) {
	arrived, freed := make(chan string, 2), make(chan string, 2)
	conn := talk(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/quick" {
			fmt.Fprint(w, "done")
			return
		}
		arrived <- r.URL.Path
		<-r.Context().Done()
		freed <- r.URL.Path
	}, TrunkPreface+framed(1, "/first")+framed(2, "/second")+framed(3, "/quick"))
	<-arrived
	<-arrived
	expectFrame(t, conn, 3, "done")

	fmt.Fprint(conn, string(AppendFrame(nil, 2, nil))+framed(4, "/quick"))
	if path := <-freed; path != "/second" {
		t.Errorf("giving up the second call freed %s", path)
	}
	expectFrame(t, conn, 4, "done")

	conn.Close()
	if path := <-freed; path != "/first" {
		t.Errorf("closing the trunk freed %s", path)
	}
}

func TestATrunkThatRepeatsATagIsClosed(t *testing.T) {
	conn := talk(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		TrunkPreface+framed(1, "/")+framed(1, "/"))
	if answer, _ := io.ReadAll(conn); len(answer) > 0 {
		t.Errorf("got %q", answer)
	}
}
