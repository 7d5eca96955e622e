// Package conformance holds one list of cases that every client must pass
// against a real cluster. A client takes part through a driver, which turns
// each request into one call of its public API and reports what came of it.
//
// `go test` runs the Go client. With `-tags extras` it also runs the TypeScript
// client, which must have been built.
package conformance
