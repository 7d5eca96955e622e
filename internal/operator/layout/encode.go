package layout

import (
	"bytes"
	"cmp"

	"go.yaml.in/yaml/v4"
)

// encode renders one of this program's own types as YAML, under a comment.
func encode(comment string, value any) []byte {
	out := bytes.NewBufferString("# " + comment + "\n")
	encoder := yaml.NewEncoder(out)
	encoder.SetIndent(2)
	if err := cmp.Or(encoder.Encode(value), encoder.Close()); err != nil {
		panic(err) // only a type that YAML cannot hold fails
	}
	return out.Bytes()
}
