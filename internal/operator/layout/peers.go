package layout

import (
	"fmt"
	"slices"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/internal/config"
)

// listPeers adds members to the peers of a configuration, and keeps the operator's edits and comments.
func listPeers(path string, members []Member) error {
	var root yaml.Node
	if err := config.DecodeYAML(path, &root); err != nil {
		return err
	}
	peers := valueOf(&root, "peers")
	if peers == nil || peers.Kind != yaml.MappingNode {
		return fmt.Errorf("%s has no peers to add to", path)
	}
	listed := len(peers.Content)
	for _, m := range members {
		if valueOf(peers, m.Name) == nil {
			var name, address yaml.Node
			name.SetString(m.Name)
			address.SetString(m.PeerAddress())
			peers.Content = append(peers.Content, &name, &address)
		}
	}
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
