package whole

import (
	"context"
	"path/filepath"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/layout"
)

// stranger is a validator at an address that the users list. It is empty, or serves another log.
func stranger(w *world) feature {
	c, d := w.cluster, w.dice("stranger")
	if d.chance(0.6) {
		return feature{}
	}
	var files *layout.Folder
	h := w.newHost("stranger", func(p *process) { c.serve(p, files) })
	files, err := layout.Create(filepath.Join(w.dir, h.name), layout.Plan{Members: []layout.Member{member(h)}, NoClientTLS: true, Lab: &config.Lab{}})
	w.must(err)
	h.bringUp()
	c.strangers = append(c.strangers, h)
	if d.chance(0.3) {
		cfg := c.config(c.strangers)
		cfg.Token, cfg.LogID = files.Token(), api.LogID{}
		founder := c.connect(w.network.Start(inspector), cfg)
		w.insist("founding another log", func(ctx context.Context) error {
			_, err := founder.Admin(ctx, api.Command{Found: &api.Found{Lab: true, Signatures: w.scheme}})
			return err
		})
	}
	return feature{}
}
