// Model searches every state of a small, abstract Raft cluster whose voters reboot, go back to
// old disks and former hosts, and change. It asks internal/protocol/voting what each may do,
// and shows the loss that follows if a clause is left out.
//
//	go run ./test/model -members abc,abcd,abd -boots 2
//	go run ./test/model -members abcde -terms 2 -without new-entry
//
// It has no messages in flight, since a late one is the same as a late act on it.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

func main() {
	var m model
	members := flag.String("members", "abc", "the configurations, in order, with a letter from a to e for each voter; abc+abd is a joint one")
	flag.IntVar(&m.terms, "terms", 3, "the highest term")
	flag.IntVar(&m.entries, "entries", 3, "the longest log")
	flag.IntVar(&m.boots, "boots", 2, "how many reboots and losses of data there are in all")
	flag.BoolVar(&m.snapshots, "snapshots", false, "roll back to true snapshots, which may hold overridden entries, and not to any prefix of the log")
	flag.BoolVar(&m.formerHosts, "former-hosts", false, "also return to a host whose marker matches its old disk")
	flag.BoolVar(&m.copies, "copies", false, "also copy a folder to a new disk, which costs it its Raft ID")
	flag.StringVar((*string)(&m.without), "without", "", fmt.Sprint("a clause to leave out, of ", clauses))
	flag.IntVar(&m.tableBits, "table", 27, "keep up to 2 to this power of states, at 8 bytes each")
	flag.Parse()
	if err := m.setMembers(*members); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	began := time.Now()
	states, err := m.search()
	fmt.Printf("%s: %d states in %.0f s: ", strings.Join(os.Args[1:], " "), states, time.Since(began).Seconds())
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	fmt.Println("no violation")
}

// setMembers also checks the other settings.
func (m *model) setMembers(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		var c configuration
		first, second, _ := strings.Cut(text, "+")
		for half, letters := range []string{first, second} {
			for _, letter := range letters {
				if letter < 'a' || letter >= 'a'+maxVoters {
					return fmt.Errorf("%q is not a voter", letter)
				}
				c[half], m.voters = c[half].with(int(letter-'a')), max(m.voters, int(letter-'a')+1)
			}
		}
		if c[0] == 0 {
			return errors.New("a configuration has no voters")
		}
		m.configurations = append(m.configurations, c)
	}
	switch {
	case m.terms > maxTerm || m.entries > maxEntries || m.boots > maxBoots || m.tableBits < 1 || m.tableBits > 34:
		return fmt.Errorf("the limits are %d terms, %d entries, %d boots and a table of 34", maxTerm, maxEntries, maxBoots)
	case m.without != "" && !slices.Contains(clauses, m.without):
		return fmt.Errorf("%q is none of %v", m.without, clauses)
	}
	return nil
}
