package config

import (
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/atomicfile"
)

// PinProfile sets a profile's log_id, and keeps its other keys and its comments.
func PinProfile(path string, log api.LogID) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(text, &document); err != nil {
		return err
	}
	const key = "log_id"
	keys, value := document.Content[0], &yaml.Node{Kind: yaml.ScalarNode, Value: log.String()}
	switch at := slices.IndexFunc(keys.Content, func(n *yaml.Node) bool { return n.Value == key }); {
	case at < 0:
		keys.Content = append(keys.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, value)
	case keys.Content[at+1].Value == value.Value:
		return nil
	default:
		keys.Content[at+1] = value
	}
	if text, err = EncodeYAML(&document); err != nil {
		return err
	}
	return atomicfile.Write(path, text, info.Mode())
}
