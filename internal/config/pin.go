package config

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/api"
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
	var pinned bytes.Buffer
	encoder := yaml.NewEncoder(&pinned)
	encoder.SetIndent(2)
	if err := cmp.Or(encoder.Encode(&document), encoder.Close()); err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = pinned.WriteTo(draft)
	if err := cmp.Or(err, draft.Chmod(info.Mode()), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
