package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

func TestAFolderThatHangsHoldsNoCaller(t *testing.T) {
	path := t.TempDir()
	b, err := Open("file://" + path)
	hangs := filepath.Join(path, "object") // until it has a writer
	if err := errors.Join(err, syscall.Mkfifo(hangs, 0o600)); err != nil {
		t.Fatal(err)
	}
	release := func() {
		if f, err := os.OpenFile(hangs, os.O_RDWR, 0); err == nil {
			_ = f.Close()
		}
	}
	defer release()
	late := time.AfterFunc(20*time.Second, release)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := b.Get(ctx, "object", io.Discard); !late.Stop() || !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the read outlasted its context, or gave %v", err)
	}
}

func TestTheSyncOfAFolderIsGivenUpOnlyWhenItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for each, want := range map[time.Duration]error{requestStall - time.Second: nil, requestStall + time.Second: ErrStalled} {
			err := volume{directory{path: t.TempDir()}}.store(t.Context(), func(_ context.Context, synced func()) error {
				for range 5 {
					time.Sleep(each)
					synced()
				}
				return nil
			})
			if !errors.Is(err, want) {
				t.Errorf("with %v for each file it gave %v", each, err)
			}
		}
		time.Sleep(time.Hour) // for the call that was left behind
	})
}

// drip is a store that takes a while over each byte, with no network.
type drip struct{ each time.Duration }

type dripping struct {
	drip
	from    io.Reader
	request *http.Request
}

func (d dripping) Read(p []byte) (int, error) {
	select {
	case <-time.After(d.each):
		return d.from.Read(p[:1])
	case <-d.request.Context().Done():
		return 0, d.request.Context().Err()
	}
}

func (d drip) RoundTrip(r *http.Request) (*http.Response, error) {
	body := io.Reader(dripping{d, strings.NewReader("an object"), r})
	if r.Method == http.MethodPut {
		if _, err := io.ReadAll(dripping{d, r.Body, r}); err != nil {
			return nil, err
		}
		body = http.NoBody
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}, Body: io.NopCloser(body)}, nil
}

func TestARequestIsGivenUpOnlyWhenItStalls(t *testing.T) {
	for each, stalls := range map[time.Duration]bool{time.Minute: false, 3 * time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			client, err := minio.NewCore("127.0.0.1:1", &minio.Options{Region: "here", Transport: drip{each}})
			if err != nil {
				t.Fatal(err)
			}
			b := &s3{client: client, bucket: "vault"}
			for _, err := range []error{b.Put(t.Context(), "name", []byte("an object")), b.Get(t.Context(), "name", io.Discard)} {
				if err != nil != stalls || stalls && !strings.Contains(err.Error(), "has not answered") {
					t.Errorf("at %v for each byte, a request gave %v", each, err)
				}
			}
		})
	}
}
