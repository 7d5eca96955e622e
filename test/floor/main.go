//go:build linux

// Floor measures how soon nine machines can put bytes on a majority of their disks, with no records,
// signatures, TLS or flow control. No log that spreads its bytes the same way can be quicker.
//
//	floor -hosts A,B,... -id N -mode origin -at UNIXTIME >N.json   on each machine
//	floor merge *.json
//
// Machines 0 to 2 are the home region, 3 to 5 the near one and 6 to 8 the far one. Machine 0 leads.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// options are the same on every machine, but for the ID.
type options struct {
	ID      int           `json:"id"`
	Mode    mode          `json:"mode"`
	MB      float64       `json:"mb_per_s"`
	StartAt time.Time     `json:"start_at"`
	Length  time.Duration `json:"length"`

	addresses []string
	dir       string
}

func main() {
	if err := command(); err != nil {
		fmt.Fprintln(os.Stderr, "floor:", err)
		os.Exit(1)
	}
}

func command() error {
	var o options
	flag.IntVar(&o.ID, "id", 0, "this machine, from 0")
	flag.StringVar((*string)(&o.Mode), "mode", string(origin), modesHelp)
	flag.Float64Var(&o.MB, "mb", 100, "MB a second, of all origins together")
	flag.DurationVar(&o.Length, "for", 12*time.Second, "how long to offer them")
	flag.StringVar(&o.dir, "dir", ".", "where to write")
	hosts := flag.String("hosts", "", "the nine hosts, with commas")
	port := flag.Int("port", 9000, "machine n listens on this port plus n")
	at := flag.Int64("at", 0, "the Unix time at which all begin")
	if flag.Parse(); flag.Arg(0) == "merge" {
		return mergeFiles(flag.Args()[1:])
	}
	for i, host := range strings.Split(*hosts, ",") {
		o.addresses = append(o.addresses, net.JoinHostPort(host, strconv.Itoa(*port+i)))
	}
	switch o.StartAt = time.Unix(*at, 0); {
	case len(o.addresses) != machines || o.ID < 0 || o.ID >= machines:
		return fmt.Errorf("-hosts must list %d hosts, and -id must be from 0 to %d", machines, machines-1)
	case !slices.Contains(modes, o.Mode):
		return fmt.Errorf("-mode must be one of %v", modes)
	case !(o.MB > 0) || o.Length <= warmUp:
		return fmt.Errorf("-mb must be above 0, and -for above the %v that are not scored", warmUp)
	case time.Until(o.StartAt) <= 0:
		return errors.New("the time of -at has passed")
	}
	listener, err := net.Listen("tcp", o.addresses[o.ID])
	if err != nil {
		return err
	}
	r, err := probe(o, listener)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(r)
}
