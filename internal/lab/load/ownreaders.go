package load

import (
	"fmt"

	"github.com/weirlog/weir/client"
)

// OwnReaders returns the keys of all the scenario's gateways that follow their own records. They are spread evenly over each group's ranks.
func (p *Population) OwnReaders() (keys []client.Key) {
	for _, g := range p.groups {
		for i := range g.OwnTails {
			name := fmt.Sprintf("%s-%d", g.Name, 1+i**g.Count/g.OwnTails)
			keys = append(keys, client.Key{Gateway: name, Scheme: p.signing.Scheme, Secret: p.seed(name)})
		}
	}
	return keys
}
