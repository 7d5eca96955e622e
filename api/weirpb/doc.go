// Package weirpb is Weir's gRPC API: the code generated from weir.proto, and
// the conversions between its messages and the types of package api. The
// conversions share byte slices with their argument rather than copy them.
package weirpb

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative weir.proto

// MaxResponseBytes is the receive limit that a client needs: a full page is
// larger than gRPC's default of 4 MiB.
const MaxResponseBytes = 16 << 20
