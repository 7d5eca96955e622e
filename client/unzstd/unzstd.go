// Package unzstd lets a client ask for compressed reads. It is a package of its own so that other clients link no decoder.
package unzstd

import (
	"io"

	"github.com/klauspost/compress/zstd"
)

// maxWindow is the most that HTTP allows.
const maxWindow = 8 << 20

// Reader is a client.Config's Unzstd.
func Reader(compressed io.Reader) io.Reader {
	// With no goroutines of its own it needs no closing, and fails only for a bad option.
	decoder, _ := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow))
	return decoder
}
