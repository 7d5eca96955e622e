package cli

import (
	"fmt"

	"github.com/weirlog/weir/api"
)

// DescribeArchive is one line.
func DescribeArchive(a *api.ArchiveStatus) string {
	text := fmt.Sprintf("%s, through position %d, %.0f s behind", a.Location, a.Position, a.LagSeconds)
	if !a.Encrypted {
		text += ", not encrypted"
	}
	if a.Uploader != "" {
		text += ", from " + a.Uploader
	}
	if a.Problem != "" {
		text += fmt.Sprintf("; retention is held: %s", a.Problem)
	}
	return text
}
