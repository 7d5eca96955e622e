package node

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
)

// manifestSearch is how an uploader learns which validators see the same archive as it does.
type manifestSearch struct {
	look func(manifest string, answer func(found bool))

	// These are of its own last question.
	number  uint64
	awaited []string
	hear    func(peer string, found, last bool)
}

// LookForManifests has the peers' questions passed on. The function must not wait, and answers on the loop.
func (n *Node) LookForManifests(look func(manifest string, answer func(found bool))) {
	n.manifests.look = look
}

// AskForManifest asks the validators in reach, and reports whether there are any. Their answers come until the next question.
func (n *Node) AskForManifest(manifest string, hear func(peer string, found, last bool)) (asked bool) {
	s := &n.manifests
	s.number, s.awaited, s.hear = n.options.Random.Uint64(), nil, hear
	for _, p := range n.peers.Members(n.options.Now()) {
		if !n.peers.Roster().Member(p.Name).Replica {
			s.awaited = append(s.awaited, p.Name)
			n.send(p.Name, wire.Control, &wire.Message{ManifestSearch: &wire.ManifestSearch{Number: s.number, Manifest: manifest}})
		}
	}
	return len(s.awaited) > 0
}

func (n *Node) onManifestSearch(peer string, m *wire.ManifestSearch) {
	s := &n.manifests
	answer := func(found bool) {
		n.send(peer, wire.Control, &wire.Message{ManifestSearch: &wire.ManifestSearch{Number: m.Number, Found: found}})
	}
	switch at := slices.Index(s.awaited, peer); {
	case m.Manifest != "" && s.look == nil:
		answer(false)
	case m.Manifest != "":
		s.look(m.Manifest, answer)
	case m.Number == s.number && at >= 0:
		s.awaited = slices.Delete(s.awaited, at, at+1)
		s.hear(peer, m.Found, len(s.awaited) == 0)
	}
}
