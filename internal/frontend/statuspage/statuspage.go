// Package statuspage holds the live status page: static files that poll
// api.PathStatus with the operator's token. They carry no data themselves and
// use no inline script, inline style or outside resource, so they can be
// served to anyone under a strict content security policy.
package statuspage

import (
	"embed"
	"io/fs"
)

//go:embed assets
var embedded embed.FS

// Files is the page, with index.html at its root. Serve it one level below the
// root of the API, as /ui/.
var Files = assets()

func assets() fs.FS {
	files, err := fs.Sub(embedded, "assets")
	if err != nil {
		panic(err) // only a malformed folder name can fail
	}
	return files
}
