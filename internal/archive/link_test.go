package archive_test

import (
	"crypto/md5"
	"crypto/rand"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// line is one direction of a link, or of a connection.
type line struct {
	perSecond float64

	mu      sync.Mutex
	freeAt  time.Time
	carried int
}

// take returns when the bytes will have passed.
func (l *line) take(bytes int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if earliest := time.Now().Add(-10 * time.Millisecond); l.freeAt.Before(earliest) { // a sleep may end late
		l.freeAt = earliest
	}
	l.freeAt, l.carried = l.freeAt.Add(time.Duration(float64(bytes)/l.perSecond*float64(time.Second))), l.carried+bytes
	return l.freeAt
}

// farS3 serves one bucket as if across a link.
type farS3 struct {
	*memory
	roundTrip     time.Duration
	perConnection float64
	up, down      line
}

func (s *farS3) carry(shared *line, data []byte, move func(chunk []byte)) {
	own := line{perSecond: s.perConnection}
	for chunk := range slices.Chunk(data, 256<<10) {
		time.Sleep(max(time.Until(own.take(len(chunk))), time.Until(shared.take(len(chunk)))))
		move(chunk)
	}
}

// ServeHTTP leaves it to the client to notice a broken connection.
func (s *farS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	time.Sleep(s.roundTrip)
	switch name := strings.TrimPrefix(r.URL.Path, "/vault/"); {
	case name == "":
		fmt.Fprint(w, "<ListBucketResult>")
		for _, name := range s.below(r.FormValue("prefix")) {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case r.Method == http.MethodPut:
		data, hash := make([]byte, r.ContentLength), md5.New()
		s.carry(&s.up, data, func(chunk []byte) { _, _ = io.ReadFull(io.TeeReader(r.Body, hash), chunk) })
		s.mu.Lock()
		s.objects[name] = data
		s.mu.Unlock()
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, hash.Sum(nil)))
	default:
		s.mu.Lock()
		data := s.objects[name]
		s.mu.Unlock()
		w.Header().Set("Last-Modified", founding.Format(http.TimeFormat))
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		s.carry(&s.down, data, func(chunk []byte) { _, _ = w.Write(chunk) })
	}
}

// madeUpIDs has a run of 16 MiB for each 100 MiB of the benchmark's log.
type madeUpIDs struct{ last uint64 }

func (*madeUpIDs) Sealed() uint64    { return math.MaxUint64 }
func (*madeUpIDs) Forgotten() uint64 { return 0 }

func (m *madeUpIDs) Export(at ids.Export) ([]byte, ids.Export, error) {
	next := ids.NewExport(m.last+1, min(m.last+25_600, at.Last()))
	piece := make([]byte, (next.Last()-m.last)*(16<<20)/25_600)
	m.last, next.Done = next.Last(), true
	return piece, next, nil
}

// Each round uploads 512 MiB of a backlog, and reads as much for a trim. The connections are
// as fast as in journal/peak-on-separate-machines.md, where the log leaves 200 MB/s of a link.
func BenchmarkUploadAcrossALink(b *testing.B) {
	b.Setenv("AWS_ACCESS_KEY_ID", "archivist")
	b.Setenv("AWS_SECRET_ACCESS_KEY", "a-secret-of-this-test")
	b.Setenv("AWS_SESSION_TOKEN", "")
	const recordBytes = 4096
	w, rows := newWorld(b, 0), make([][]byte, 64)
	for range 12_400 {
		for i := range rows {
			noise := make([]byte, recordBytes)
			rand.Read(noise)
			r := record.Record{Key: record.Key{Gateway: 1, ID: api.ID(noise)}, KeyVersion: 1, Signature: noise[16:80], Payload: noise[80:]}
			rows[i] = r.Append(nil)
		}
		draft, err := record.Pack(record.NewestLevel, rows, record.Quick)
		w.must(err)
		if w.must(w.commit(draft.Place(w.last()+1, record.Date{UnixMilli: founding.UnixMilli(), Known: true}))); w.last()%4096 == 0 {
			w.must(w.log.Rotate())
		}
	}
	for _, c := range []struct {
		millis, connection, link float64
		ids                      bool
	}{{10, 132, 200, false}, {30, 78, 200, false}, {30, 78, 200, true}, {30, 78, 1000, true}} {
		b.Run(fmt.Sprintf("%vms,%vMBps,ids=%v", c.millis, c.link, c.ids), func(b *testing.B) {
			for b.Loop() {
				s := &farS3{memory: newMemory(), roundTrip: time.Duration(c.millis) * time.Millisecond, perConnection: c.connection * 1e6}
				s.up.perSecond, s.down.perSecond = c.link*1e6, c.link*1e6
				server := httptest.NewServer(s)
				vault, err := bucket.Open("s3://vault?region=here&endpoint=" + server.URL)
				w.must(err)
				w.setArchive(key)
				began, u := time.Now(), archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
				index, ends := &madeUpIDs{}, []record.Mark{{}, {}}
				for round := range 6 {
					source := w.source()
					if c.ids {
						source.Index, source.Trim = index, ends[round]
					}
					if round == 0 { // no trim waits for an archive that has never caught up
						source.Applied, err = w.log.MarkAt(2000)
						w.must(err)
					}
					report, _ := u.Step(b.Context(), vault, source)
					if w.report(report); report.Problem != nil {
						b.Fatal(report.Problem)
					} else if round == 1 { // every later one has all kinds of work
						began, s.up.carried, s.down.carried = time.Now(), 0, 0
					}
					end, err := w.log.MarkAt(report.Progress.Index)
					w.must(err)
					ends = append(ends, end)
				}
				b.ReportMetric(float64((ends[7].Position-ends[3].Position)*recordBytes>>20)/time.Since(began).Seconds(), "MiB/s")
				b.ReportMetric(float64(s.down.carried)/float64(s.up.carried), "read/uploaded")
				server.Close()
			}
		})
	}
}
