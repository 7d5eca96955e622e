package service

// Owner is a reader that has shown a gateway's api.Pass, and may have only that gateway's records.
type Owner struct {
	Gateway string
	// Recheck fails once the pass has expired, or its key has been retired or suspended. It checks no signature, and is for one goroutine.
	Recheck func() error
}
