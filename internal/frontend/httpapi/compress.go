package httpapi

import (
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/threads"
	"github.com/weirlog/weir/internal/frontend/limits"
)

// compressor is shared, and takes at most a quarter of the cores. Each piece is a frame of its own, so a tail keeps no state.
var compressor = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, // it fails only for a bad option
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(256<<10), zstd.WithEncoderConcurrency(max(1, threads.Most()/4)))
	return encoder
})

// agreeToCompress holds only for a client that asks for zstd alone. Many list it unasked, and must not cost the cores.
func agreeToCompress(ctx *fasthttp.RequestCtx) bool {
	asked := string(ctx.Request.Header.Peek(fasthttp.HeaderAcceptEncoding)) == api.EncodingZstd
	if asked {
		ctx.Response.Header.SetContentEncoding(api.EncodingZstd)
	}
	return asked
}

// compressed returns a buffer for limits.PutBuffer.
func compressed(piece []byte) *[]byte {
	frame := limits.GetBuffer(len(piece))
	*frame = compressor().EncodeAll(piece, *frame)
	return frame
}

type compressing struct{ io.Writer }

func (w compressing) Write(piece []byte) (int, error) {
	frame := compressed(piece)
	defer limits.PutBuffer(frame)
	_, err := w.Writer.Write(*frame)
	return len(piece), err
}
