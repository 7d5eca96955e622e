package bucket

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestEqualLocationsHaveOneSpelling(t *testing.T) {
	for text, want := range map[string]string{
		"s3://vault/":         "s3://vault",
		"s3://vault//a/./b/":  "s3://vault/a/b",
		"file:///mnt/a%20b//": "file:///mnt/a%20b",
		"s3://vault/a?region=r&endpoint=http%3A%2F%2Flocalhost%3A1%2F": "s3://vault/a?endpoint=http://localhost:1&region=r",
		"file://mnt/vault":                   "",
		"/mnt/vault":                         "",
		"gs://vault":                         "",
		"s3://":                              "",
		"s3://vault:9000/a":                  "",
		"s3://vault?endpoint=localhost":      "",
		"s3://vault?endpoint=http://h/a":     "",
		"s3://vault?endpont=http://mistyped": "",
	} {
		l, err := Parse(text)
		if again, _ := Parse(l.String()); (err != nil) != (want == "") || err == nil && (l.String() != want || again != l) {
			t.Errorf("%s gives %s, %v", text, l, err)
		}
	}
}

func TestAFolderListsInOrderAndKeepsToItself(t *testing.T) {
	parent := t.TempDir()
	d := directory{filepath.Join(parent, "vault"), 0o700}
	if _, err := d.First(t.Context(), "a", 1); err == nil || d.Put(t.Context(), "a/1", nil) == nil {
		t.Fatal("a missing folder passes for an empty one")
	}
	err := errors.Join(os.MkdirAll(filepath.Join(d.path, "a", "0"), 0o700), os.WriteFile(filepath.Join(d.path, "a", ".new-1"), nil, 0o600),
		os.WriteFile(filepath.Join(parent, "outside"), nil, 0o600))
	for _, name := range []string{"a/2/1", "a/1/2", "a/3/1", "b/1"} {
		err = errors.Join(err, d.Put(t.Context(), name, nil))
	}
	names, listing := d.First(t.Context(), "a", 2)
	if err != nil || listing != nil || !slices.Equal(names, []string{"a/1/2", "a/2/1"}) {
		t.Fatal(names, err, listing)
	}
	if !errors.Is(d.Get(t.Context(), "a/1/1", io.Discard), ErrNotFound) || d.Get(t.Context(), "../outside", io.Discard) == nil {
		t.Fatal("it gives an object that it does not hold")
	}
}

// onlyCredentialsFile names a file, not yet made, and hides every other source of credentials.
func onlyCredentialsFile(t *testing.T) string {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_CONFIG_FILE", file)
	return file
}

func TestACredentialProcessAnswersOrIsEnded(t *testing.T) {
	file := onlyCredentialsFile(t)
	open := func(section, command string) (Bucket, error) {
		if err := errors.Join(
			os.WriteFile(file, fmt.Appendf(nil, "[%s]\ncredential_process = %s\n", section, command), 0o600),
			os.WriteFile(file+".json", []byte(`{"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "b", "SessionToken": "c"}`), 0o600),
		); err != nil {
			t.Fatal(err)
		}
		t.Setenv("AWS_PROFILE", strings.TrimPrefix(section, "profile "))
		return Open("s3://vault?endpoint=http://127.0.0.1:1")
	}
	sections := []string{"default", "archive", "profile archive"}
	for _, section := range sections {
		if b, err := open(section, "cat "+file+".json"); err != nil || b.(*s3).sessionToken != "c" {
			t.Errorf("[%s] gave %+v, %v", section, b, err)
		}
	}
	defer func(usual time.Duration) { processTimeout = usual }(processTimeout)
	processTimeout = 10 * time.Millisecond
	for _, section := range sections {
		if _, err := open(section, "sleep 3600"); !errors.Is(err, errNoCredentials) {
			t.Errorf("[%s] gave %v", section, err)
		}
	}
}

func TestWithNoCredentialsNothingIsAsked(t *testing.T) {
	file := onlyCredentialsFile(t)
	const location = "s3://vault?endpoint=http://127.0.0.1:1"
	if _, err := Open(location); !errors.Is(err, errNoCredentials) {
		t.Fatal(err)
	}
	written := os.WriteFile(file, []byte("[default]\naws_access_key_id = a\naws_secret_access_key = b\n"), 0o600)
	if _, err := Open(location); err != nil {
		t.Fatal(written, err)
	}
}

func TestNoErrorRepeatsASessionTokenThatTheStoreQuotes(t *testing.T) {
	const part = "sEsSiOn"
	t.Setenv("AWS_ACCESS_KEY_ID", "archivist")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_SESSION_TOKEN", strings.Repeat(part, 200))
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, "bad token "+r.Header.Get("X-Amz-Security-Token"), http.StatusBadRequest)
	}))
	defer store.Close()
	b, err := Open("s3://vault?region=r&endpoint=" + store.URL)
	if err != nil {
		t.Fatal(err)
	}
	_, listing := b.First(t.Context(), "a", 1)
	for _, err := range []error{listing, b.Put(t.Context(), "a/b", nil), b.Get(t.Context(), "a/b", io.Discard)} {
		if err == nil || !strings.Contains(err.Error(), "bad token") || strings.Contains(err.Error(), part) {
			t.Errorf("the error is %v", err)
		}
	}
}

// listing starts a store that lists the names as they are given.
func listing(t *testing.T, names ...string) (endpoint string) {
	t.Setenv("AWS_ACCESS_KEY_ID", "archivist")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		most, err := strconv.ParseInt(r.FormValue("max-keys"), 10, 32)
		if err != nil {
			http.Error(w, "max-keys is no integer of 32 bits", http.StatusBadRequest)
			return
		}
		fmt.Fprint(w, "<ListBucketResult>")
		for _, name := range names[:min(len(names), int(most))] {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	}))
	t.Cleanup(store.Close)
	return store.URL
}

func first(t *testing.T, location string, limit int) ([]string, error) {
	b, err := Open(location)
	if err != nil {
		t.Fatal(err)
	}
	return b.First(t.Context(), "a", limit)
}

func TestAStoreThatListsOutOfOrderIsRefused(t *testing.T) {
	if names, err := first(t, "s3://vault?region=r&endpoint="+listing(t, "a/2", "a/3", "a/1"), 1); err == nil {
		t.Errorf("the first name is said to be %s", names)
	}
	for limit, want := range map[int][]string{1: {"a/1"}, math.MaxInt: {"a/1", "a/2"}} {
		if names, err := first(t, "s3://vault?region=r&endpoint="+listing(t, "a/1", "a/", "a/2"), limit); err != nil || !slices.Equal(names, want) {
			t.Errorf("the first %d are %s, %v", limit, names, err)
		}
	}
}

func TestTheEndpointForS3GoesBeforeThatForAllServices(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", listing(t, "a/other"))
	t.Setenv("AWS_ENDPOINT_URL_S3", listing(t, "a/s3"))
	if names, err := first(t, "s3://vault?region=r", 1); !slices.Equal(names, []string{"a/s3"}) {
		t.Errorf("got %s, %v", names, err)
	}
}

func TestOnlyTheStoresOwnWordMakesAnObjectMissing(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "archivist")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for body, missing := range map[string]bool{
		"<Error><Code>NoSuchKey</Code></Error>":    true,
		"<Error><Code>NoSuchBucket</Code></Error>": false,
		"<html><h1>404 Not Found</h1></html>":      false,
		"no route":                                 false,
		"":                                         false,
	} {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, body)
		}))
		t.Cleanup(store.Close)
		b, err := Open("s3://vault?region=r&endpoint=" + store.URL)
		if err != nil {
			t.Fatal(err)
		}
		if err := b.Get(t.Context(), "a/1", io.Discard); err == nil || errors.Is(err, ErrNotFound) != missing {
			t.Errorf("a 404 with %q gave %v", body, err)
		}
	}
}

func TestAListingPassesOverStrays(t *testing.T) {
	all, d := []string{"a/#snapshot/0", "a/.DS_Store", "a/.snapshot/0", "a/1/.new-1", "a/1/0.bak", "a/1/2"}, Private(t.TempDir())
	for _, name := range all {
		if err := d.Put(t.Context(), name, nil); err != nil {
			t.Fatal(err)
		}
	}
	inFolder, err := d.First(t.Context(), "a", 1)
	inStore, storeErr := first(t, "s3://vault?region=r&endpoint="+listing(t, all...), 1)
	if want := all[len(all)-1:]; !slices.Equal(inFolder, want) || !slices.Equal(inStore, want) {
		t.Errorf("a folder gave %s, %v, and a store %s, %v", inFolder, err, inStore, storeErr)
	}
}
