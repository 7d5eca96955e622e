package docs_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the journal's index of bugs")

const (
	bugIndex     = "../journal/bugs/README.md"
	updateIndex  = "go test ./docs -run IndexOfBugs -update"
	bugIndexHead = "# Bugs\n\n" +
		"Each report says how a bug showed, what caused it and which test guards against it. " +
		"[The known issues](../../docs/known-issues.md) list those that are open.\n\n" +
		"`" + updateIndex + "` writes this page. It takes each report's area from the words of its file's name, so search the other areas too.\n"
)

type area struct {
	title string
	words string // a report belongs to the first area with a word that begins one of its name's
}

var areas = []area{
	{"Kafka's port", "kafka|librdkafka|kcat|sarama|partition|group|offset"},
	{"Outboxes", "outbox|pay|paid|transfer|cancel|spell|respell|reference|sale|put-|refund|prune|caller|void"},
	{"Consumers", "consumer|worker|shard|standby|resume|lease"},
	{"Archives and backups", "archive|backup|salvage|bucket|manifest|upload|drill|verify"},
	{"Restores and epochs", "restor|recover|epoch|vouch|grow|snapshot"},
	{"Upgrades", `upgrad|level|release|old-leader|0\.\d\.`},
	{"Security and floods", "token|key|cert|ca-|forger|forged|tls|handshake|revo|flood|impostor|stranger|replay|secret"},
	{"Edges and proxies", "edge|prox|nginx|haproxy"},
	{"IDs and retention", "ids?-|trim|retention|horizon|too-old|seal|tombstone|index|deadline|expir"},
	{"Reading", "read|tail|cursor|lookup|range|filter|search|page|dated?-|undated|clock"},
	{"Status and alerts", "status|alert|metric|report|dashboard|waiting"},
	{"Overload", "rush|refus|capacity|pace|share|light|burst|overload|credit|goodput|hint|urgent|bound|backlog|fair"},
	{"Consensus and disks", "lead|elect|vot|disk|follower|peer|member|region|link|power|majority|validator|folder|marker|sync|damage|segment|sector|file|fork|replica|roster|learner|clone|handover|remov|join|start"},
	{"Clients and commands", "client|typescript|grpc|http|write|job|command|import|init|line|profile|gateway|request|order|exits"},
	{"Tests and the lab", "bench|test|seed|sim|check|lab|scenario"},
	{"The rest", ""},
}

func indexOfBugs(t *testing.T) string {
	reports, err := filepath.Glob("../journal/bugs/*.md")
	if err != nil {
		t.Fatal(err)
	}
	reports = slices.DeleteFunc(reports, func(path string) bool { return path == bugIndex })
	var index strings.Builder
	index.WriteString(bugIndexHead)
	for _, a := range areas {
		fmt.Fprintf(&index, "\n## %s\n\n", a.title)
		inArea := regexp.MustCompile("-(" + a.words + ")")
		var others []string
		for _, path := range reports {
			name := filepath.Base(path)
			if !inArea.MatchString("-" + strings.TrimSuffix(name, ".md") + "-") {
				others = append(others, path)
				continue
			}
			title := heading.FindStringSubmatch(textOf(t, path))
			if title == nil {
				t.Fatalf("%s has no title", path)
			}
			fmt.Fprintf(&index, "- [%s](%s)\n", title[1], name)
		}
		reports = others
	}
	return index.String()
}

func TestTheIndexOfBugsIsCurrent(t *testing.T) {
	want := indexOfBugs(t)
	if *update {
		if err := os.WriteFile(bugIndex, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if textOf(t, bugIndex) != want {
		t.Errorf("%s is out of date; run: %s", bugIndex, updateIndex)
	}
}

func TestTheJournalListsEveryEntry(t *testing.T) {
	entries, err := filepath.Glob("../journal/*.md")
	if err != nil {
		t.Fatal(err)
	}
	index := textOf(t, "../journal/README.md")
	for _, path := range entries {
		if name := filepath.Base(path); name != "README.md" && !strings.Contains(index, "]("+name+")") {
			t.Errorf("journal/README.md does not list %s", name)
		}
	}
}
