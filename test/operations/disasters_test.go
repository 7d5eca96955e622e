//go:build extras

package operations

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

var lostIDsLine = regexp.MustCompile(`IDs of the trimmed positions (\d+) to (\d+)`)

// harm removes, cuts or flips a bit in one file of a backup's log or IDs, and says what it did.
func (s *site) harm(random *rand.Rand, dir string) string {
	s.t.Helper()
	paths := s.recordFiles(dir)
	if random.IntN(3) == 2 {
		paths = append(s.idFiles(dir), paths...)
	}
	path := paths[random.IntN(len(paths))]
	info, err := os.Stat(path)
	s.must(err)
	at := random.Int64N(max(info.Size(), 1))
	switch kind := random.IntN(3); {
	case kind == 0 || info.Size() == 0:
		s.must(os.Remove(path))
		return "the loss of " + filepath.Base(path)
	case kind == 1:
		s.must(os.Truncate(path, at))
		return fmt.Sprintf("a cut of %s at %d", filepath.Base(path), at)
	}
	s.must(flipBit(path, at))
	return fmt.Sprintf("a flipped bit in %s at %d", filepath.Base(path), at)
}

// Each seed makes a log and its archive, and then restores from copies of that with up to three harms.
func TestEveryRestoreAndSalvageKeepsItsWord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inEachFormat(t, func(_ *testing.T, s *site, dir string) {
				random := rand.New(rand.NewPCG(seed, 37))
				s.weir("retention", "--remember-ids", []string{"0", "forever"}[seed%2], "--yes")
				newID := func() api.ID {
					if seed >= 2 && random.IntN(10) == 0 {
						return uuid.New()
					}
					return client.NewID()
				}
				var h history
				var archives []string
				for round := range 6 {
					h = s.extend(h, 200+20*random.IntN(10), newID)
					s.backUp(dir)
					if round > 0 {
						s.trim(uint64(len(h)-100-random.IntN(100)), 0)
					}
					s.backUp(dir)
					pruned := s.copyOf(dir)
					s.backUp(pruned, "--prune")
					archives = append(archives, s.copyOf(dir), pruned)
				}
				for range 8 {
					archive, story := s.copyOf(archives[random.IntN(len(archives))]), "an archive"
					if random.IntN(3) == 0 && s.oldBackups {
						for _, path := range s.files(dir, "ids-*") {
							data, err := os.ReadFile(path)
							s.must(err)
							s.must(os.WriteFile(filepath.Join(archive, filepath.Base(path)), data, 0o600))
						}
						story += ", a cut upload"
					}
					for range random.IntN(4) {
						if len(s.recordFiles(archive)) > 1 {
							story += ", " + s.harm(random, archive)
						}
					}
					s.restoreAndCheck(archive, story, h, random.IntN(4) == 0)
				}
			})
		})
	}
}

// restoreAndCheck gives each flag that a refusal advises, and excuses only what the command then names.
func (s *site) restoreAndCheck(archive, story string, h history, allHistory bool) {
	s.t.Helper()
	args := []string{"restore", archive, "--config", s.wiped(), fmt.Sprint("--all-history=", allHistory)}
	output, code := s.run(args...)
	for _, flag := range []string{"--salvage", "--accept-doubles", "--accept-too-old", "--salvage", "--accept-doubles"} {
		if code != 0 && strings.Contains(output, "give "+flag) {
			args = append(args, flag)
			output, code = s.run(args...)
		}
	}
	if s.t.Logf("%s: %v", story, args[4:]); code != 0 {
		s.t.Fatal(output)
	}
	kept, gaps := s.startAgain(), lostIDsLine.FindAllStringSubmatch(output, -1)
	checked := append(history{}, h...)
	for _, gap := range gaps {
		first, _ := strconv.Atoi(gap[1])
		last, _ := strconv.Atoi(gap[2])
		for position := first; position <= last && strings.Contains(fmt.Sprint(args), "--accept-doubles"); position++ {
			if h[position-1].ID.Version() != 7 {
				checked[position-1] = nil
			}
		}
	}
	if barred := s.checkEpoch(checked, kept); barred > 0 && len(gaps) == 0 && !strings.Contains(output, "may get too_old") {
		s.t.Fatalf("%d undone writes cannot be sent again, and the command did not say so:\n%s", barred, output)
	}
}
