package archive

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/protocol/reader"
)

func TestMoreReadersThanFitTakeTurnsInBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, pages = 40, 50
		var c cache
		var downloads atomic.Int64
		var all sync.WaitGroup
		for i := range readers {
			all.Go(func() {
				ref := Ref{Object: Object{fmt.Sprint(i), DefaultSizes.ObjectBytes}, Through: Mark{Position: pages}}
				for page := range uint64(pages) {
					o, err := c.get(t.Context(), 1, ref, func() (content, error) {
						downloads.Add(1)
						time.Sleep(200 * time.Millisecond)
						return content{excerpt: new(reader.Excerpt)}, nil
					})
					c.mu.Lock()
					if held := len(c.objects) * weight(ref.Object); err != nil || held > cacheBytes {
						t.Errorf("with %d bytes held: %v", held, err)
					}
					c.mu.Unlock()
					c.pass(o, page+1, page+2)
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		all.Wait()
		time.Sleep(2 * dropAfter)
		if synctest.Wait(); downloads.Load() != readers || len(c.objects) > 0 {
			t.Fatalf("%d objects took %d downloads, and %d stay in memory", readers, downloads.Load(), len(c.objects))
		}
	})
}

func TestReadsAheadPushOutNoManifestThatIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c cache
		var manifests atomic.Int64
		object := func() (content, error) { return content{excerpt: new(reader.Excerpt)}, nil }
		began := time.Now()
		for i := range 100 {
			_, err := c.get(t.Context(), 1, Ref{Object: Object{"manifest", 100}}, func() (content, error) {
				manifests.Add(1)
				return content{manifest: new(Manifest)}, nil
			})
			for late := range 4 { // which the reader has passed, and never asks for
				c.start(1, Ref{Object: Object{fmt.Sprint("ahead", i, late), 100}}, true, object)
			}
			synctest.Wait()
			time.Sleep(time.Millisecond)
			_, again := c.get(t.Context(), 1, Ref{Object: Object{"manifest", 100}}, func() (content, error) { return content{}, errors.New("it is gone") })
			o, failure := c.get(t.Context(), 1, Ref{Object: Object{fmt.Sprint(i), 100}}, object)
			if err := errors.Join(err, again, failure); err != nil {
				t.Fatalf("at object %d: %v", i, err)
			}
			c.pass(o, 0, 1)
		}
		if manifests.Load() != 1 || time.Since(began) >= leastStay {
			t.Errorf("100 objects took %v, and %d fetches of the manifest", time.Since(began), manifests.Load())
		}
		time.Sleep(2 * dropAfter)
	})
}
