//go:build extras

package conformance

import (
	"os"

	"github.com/weirlog/weir/api"
)

func labelBelowTheKey(f *fixture) {
	path := f.save(f.key)
	text, err := os.ReadFile(path)
	must(f.T, err)
	must(f.T, os.WriteFile(path, append(text, "Key-Version: 2\n"...), 0o600))
	got := f.open(request{KeyFile: path}).want(uncommitted, request{Op: opWrite, Entries: transfers(1)})
	f.wantResult(got.Entries[0], api.Invalid, api.UnknownKey)
}
