// Package operations tests what operators do, on real validator processes under
// load: backups, recoveries, retention, and changes of members, keys and limits.
package operations
