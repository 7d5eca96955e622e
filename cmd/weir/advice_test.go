package main

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

// A message says "see" or "with" of a command that still needs the reader's own words.
func TestEveryCommandThatAMessageSaysToRunIsWhole(t *testing.T) {
	advice := regexp.MustCompile("(?i)(run |until )?`weir ([a-z][a-z0-9= -]*)`( again)?")
	source, found := os.DirFS("../.."), 0
	for _, top := range []string{"api", "cmd", "internal", "deploy/alerts.yaml"} {
		err := fs.WalkDir(source, top, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || strings.HasSuffix(path, "_test.go") || !strings.HasSuffix(path, ".go") && path != "deploy/alerts.yaml" {
				return err
			}
			text, err := fs.ReadFile(source, path)
			for _, match := range advice.FindAllStringSubmatch(string(text), -1) {
				found++
				if err := parse(strings.Fields(match[2]), match[1] != "" && match[3] == ""); err != nil {
					t.Errorf("%s says %s: %v", path, match[0], err)
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if found < 50 {
		t.Errorf("only %d commands were found", found)
	}
}

func parse(words []string, whole bool) error {
	cmd, rest, err := newRootCommand().Find(words)
	if err != nil || !whole && !cmd.HasSubCommands() {
		return err
	}
	if err := cmd.ParseFlags(rest); err != nil {
		return err
	}
	return cmd.ValidateArgs(cmd.Flags().Args())
}
