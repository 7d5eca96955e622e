//go:build extras

package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

func TestEveryOperationWorksInEveryWay(t *testing.T) {
	dir := t.TempDir()
	options, err := clusterOptions(dir)
	if err != nil {
		t.Fatal(err)
	}
	c := clustertest.Start(t, options)
	var table strings.Builder
	if err := run(t.Context(), settings{validators: c.Size(), scale: 0.01, leastRuns: 1}, c, clustertest.Binary(t), dir, &table); err != nil {
		t.Fatalf("%v, after\n%s", err, &table)
	}
	if !regexp.MustCompile(`(?m)^\| Write.*s \|$`).MatchString(table.String()) {
		t.Errorf("no row times the outbox:\n%s", &table)
	}
	if !regexp.MustCompile(`(?m)^\| Read[^|]* from the archive \|( [0-9.]+ m?s \|){6} \| [0-9.]+ m?s`).MatchString(table.String()) {
		t.Errorf("no row times Kafka and the archive:\n%s", &table)
	}
	for _, operation := range []string{"Look up", "Read", "Tail", "Read a gateway", "Tail through a gateway", "Write"} {
		if !regexp.MustCompile(`(?m)^\| ` + operation + `[^|]*\|( [0-9.]+ m?s \|){6}`).MatchString(table.String()) {
			t.Errorf("no row times %q in the first six ways:\n%s", operation, &table)
		}
	}
}
