package layout

import (
	"cmp"
	"fmt"
	"slices"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/internal/config"
)

func listPeers(path string, members []Member) error {
	return editPeers(path, func(peers, _ *yaml.Node) {
		for _, m := range members {
			if valueOf(peers, m.Name) == nil {
				var name, address yaml.Node
				name.SetString(m.Name)
				address.SetString(m.PeerAddress())
				peers.Content = append(peers.Content, &name, &address)
			}
		}
	})
}

func unlistPeer(path, name string) error {
	return editPeers(path, func(peers, regions *yaml.Node) {
		for _, mapping := range []*yaml.Node{peers, regions} {
			if i := slices.Index(mapping.Content, valueOf(mapping, name)); i > 0 {
				mapping.Content = slices.Delete(mapping.Content, i-1, i+1)
			}
		}
	})
}

// editPeers adds or takes out peers of a configuration, and keeps the operator's edits and comments.
func editPeers(path string, edit func(peers, regions *yaml.Node)) error {
	var root yaml.Node
	if err := config.DecodeYAML(path, &root); err != nil {
		return err
	}
	peers := valueOf(&root, "peers")
	if peers == nil || peers.Kind != yaml.MappingNode {
		return fmt.Errorf("%s has no peers", path)
	}
	listed := len(peers.Content)
	edit(peers, cmp.Or(valueOf(&root, "regions"), new(yaml.Node)))
	if len(peers.Content) == listed {
		return nil
	}
	text, err := config.EncodeYAML(&root)
	if err != nil {
		return err
	}
	return writeFile(path, text)
}

// valueOf is nil unless the node is a mapping with that key.
func valueOf(mapping *yaml.Node, key string) *yaml.Node {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if mapping.Kind == yaml.MappingNode && pair[0].Value == key {
			return pair[1]
		}
	}
	return nil
}
