package cli

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"iter"

	"github.com/weirlog/weir/api"
)

// PrintGateways has columns of fixed width and the name last, so that a million
// rows line up without being held in memory.
func PrintGateways(w io.Writer, gateways iter.Seq2[api.Gateway, error], asJSON bool) error {
	const row = "%-44s  %-8s  %-7v  %s\n"
	out := NewLines(w)
	headed := false
	for g, err := range gateways {
		if err == nil && asJSON {
			err = PrintJSON(out, g)
		} else if err == nil && len(g.Keys) > 0 {
			if !headed {
				fmt.Fprintf(out, row, "PUBLIC KEY", "VERSIONS", "WEIGHT", "GATEWAY")
				headed = true
			}
			_, err = fmt.Fprintf(out, row, base64.StdEncoding.EncodeToString(g.Keys[len(g.Keys)-1]), liveVersions(g), g.Weight, Printable(g.Name))
		}
		if err != nil {
			return cmp.Or(err, out.Flush())
		}
	}
	return out.Flush()
}

func liveVersions(g api.Gateway) string {
	switch oldest, newest := int(g.Retired)+1, len(g.Keys); {
	case oldest > newest:
		return "revoked"
	case oldest == newest:
		return fmt.Sprint(newest)
	default:
		return fmt.Sprintf("%d-%d", oldest, newest)
	}
}
