// Package floods measures a validator's peak memory under a flood of each route and gRPC
// method, at the default limits. docs/testing.md says how to run it.
package floods
