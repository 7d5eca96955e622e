package client

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"testing/synctest"
)

func TestReadingAheadGivesEveryByteBeforeAnError(t *testing.T) {
	sent, cut := make([]byte, 5*maxAheadBytes+1), errors.New("cut")
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	ahead, stop := newReadAhead(iotest.DataErrReader(io.MultiReader(bytes.NewReader(sent), iotest.ErrReader(cut))))
	defer stop()
	if got, err := io.ReadAll(ahead); !bytes.Equal(got, sent) || !errors.Is(err, cut) {
		t.Errorf("got %d bytes of %d, and then %v", len(got), len(sent), err)
	}
}

func TestReadingAheadStopsAtItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := bytes.NewReader(make([]byte, 3*maxAheadBytes))
		_, stop := newReadAhead(source)
		synctest.Wait()
		if stop(); source.Len() != 2*maxAheadBytes {
			t.Errorf("it left %d bytes unread", source.Len())
		}
	})
}
