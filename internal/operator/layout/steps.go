package layout

import (
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/weirlog/weir/internal/config"
)

// remoteDir is where the printed commands put a validator's folder on its
// host: under the home folder, so that they need no privileges.
const remoteDir = "weir-"

// serviceDir is where the unit and the container in deploy/ read it.
const serviceDir = "/etc/weir/"

// PrintFoundingSteps tells the operator how to start the cluster.
func (f *Folder) PrintFoundingSteps(w io.Writer) {
	founders := f.state.Plan.Members
	fmt.Fprintf(w, "Laid out a cluster in %s:\n\n", f.dir)
	f.printMembers(w, founders)
	fmt.Fprintf(w, "\n%s holds the CA key and the first admin token. No validator needs it: keep it somewhere safe.\n", f.authorityPath())
	if len(founders) < 3 {
		fmt.Fprintln(w, "With fewer than three validators, the cluster stops when any one does.")
	}
	f.printStart(w, founders)
	found := "weir found"
	if f.state.Plan.Lab != nil {
		found += " --lab"
	}
	fmt.Fprintf(w, "\n2. Once all of them run, found the log from here:\n\n    export WEIR_PROFILE=%s\n    %s\n    weir status\n", f.quotedProfile(), found)
}

// PrintJoiningSteps tells the operator how to bring in validators from Add.
func (f *Folder) PrintJoiningSteps(w io.Writer, members []Member) {
	fmt.Fprintf(w, "Added to %s:\n\n", f.dir)
	f.printMembers(w, members)
	fmt.Fprintln(w)
	f.printBrowserStep(w)
	f.printStart(w, members)
	fmt.Fprintf(w, "\n2. List each one from here:\n\n    export WEIR_PROFILE=%s\n", f.quotedProfile())
	for _, m := range members {
		fmt.Fprintf(w, "    weir validator add %s %s", m.Name, Quote(m.PeerAddress()))
		if m.Region != "" {
			fmt.Fprint(w, " --region ", m.Region)
		}
		fmt.Fprintln(w)
	}
	if isLocal(members) {
		return
	}
	fmt.Fprintf(w, "\n3. Add this to `peers` in every other validator's %s, as has been done in this folder. It needs no restart,\n", ConfigFile)
	fmt.Fprint(w, "   and keeps their older snapshots from passing for the whole cluster.\n\n")
	for _, m := range members {
		fmt.Fprintf(w, "  %s: %q\n", m.Name, m.PeerAddress())
	}
}

// PrintBundleSteps tells the operator to install every validator's CA bundle.
func (f *Folder) PrintBundleSteps(w io.Writer) {
	f.printCopy(w, f.Members(), bundleFile)
	if len(f.state.Removed) > 0 {
		fmt.Fprintf(w, "That leaves out those that were removed: %s.\n", strings.Join(f.state.Removed, ", "))
	}
	fmt.Fprintf(w, "Give %s to every gateway, reader and proxy.\n", filepath.Join(f.dir, bundleFile))
}

// PrintRenewalSteps tells the operator to install these validators' certificates.
func (f *Folder) PrintRenewalSteps(w io.Writer, members []Member) {
	var names []string
	for _, files := range f.pairs() {
		names = append(names, files.cert, files.key)
	}
	if slices.ContainsFunc(members, func(m Member) bool { return slices.Contains(f.state.Removed, m.Name) }) {
		names = append([]string{bundleFile}, names...)
	}
	f.printCopy(w, members, names...)
	f.printBrowserStep(w)
}

func (f *Folder) printBrowserStep(w io.Writer) {
	if !f.state.Plan.NoClientTLS {
		fmt.Fprintf(w, "Browsers that open the status page need the new %s.\n", filepath.Join(f.dir, browserCAFile))
	}
}

// PrintCertificates lists the certificates in the folder and when they expire.
func (f *Folder) PrintCertificates(w io.Writer) error {
	certificates, err := f.Certificates()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CERTIFICATE\tEXPIRES\tSIGNED BY")
	for _, c := range certificates {
		signer := "the newest CA"
		if !c.Current {
			signer = "an earlier CA"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", c.Path, c.Expires.Format(time.DateOnly), signer)
	}
	return table.Flush()
}

func (f *Folder) printMembers(w io.Writer, members []Member) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "    NAME\tHTTP\tGRPC\tPEER")
	for _, m := range members {
		fmt.Fprintf(table, "    %s\t%s\t%s\t%s\n", m.Name, f.URL(m), m.GRPCAddress(), m.PeerAddress())
	}
	table.Flush()
}

func (f *Folder) printStart(w io.Writer, members []Member) {
	if isLocal(members) {
		fmt.Fprintf(w, "\n1. Start each validator:\n\n")
		for _, m := range members {
			fmt.Fprintf(w, "    weir serve --config %s &\n", Quote(f.ConfigPath(m.Name)))
		}
		return
	}
	fmt.Fprintf(w, "\n1. Copy each validator's folder to its host, and start it there:\n\n")
	for _, m := range members {
		fmt.Fprintf(w, "    scp -rp %s %s\n", Quote(f.ValidatorDir(m.Name)), Quote(remotePath(m)))
	}
	fmt.Fprintln(w)
	for _, m := range members {
		fmt.Fprintf(w, "    weir serve --config %s%s/%s    # on %s\n", remoteDir, m.Name, ConfigFile, m.Host)
	}
}

func (f *Folder) printCopy(w io.Writer, members []Member, names ...string) {
	copyTo := func(heading string, command func(m Member, files string) string) {
		fmt.Fprint(w, heading, "\n\n")
		for _, m := range members {
			var files []string
			for _, name := range names {
				files = append(files, Quote(filepath.Join(f.ValidatorDir(m.Name), name)))
			}
			fmt.Fprintln(w, "   ", command(m, strings.Join(files, " ")))
		}
		fmt.Fprintln(w)
	}
	fmt.Fprint(w, "A validator uses new files from its next connection on, with no restart.\n\n")
	// The unit and the container cannot run a layout that keeps the data beside weir.yaml.
	if f.state.Plan.Data != "" {
		// Without -p, each file keeps the owner and the mode that let the service read it.
		copyTo("For validators that run under the systemd unit or in the container:", func(m Member, files string) string {
			if config.IsLoopback(m.Host) {
				return "sudo cp " + files + " " + serviceDir
			}
			return "scp " + files + " " + Quote("root@"+scpHost(m)+":"+serviceDir)
		})
	}
	if isLocal(members) {
		fmt.Fprintln(w, "Validators that run from this folder have the new files already.")
		return
	}
	copyTo("For validators that run from the home folder:", func(m Member, files string) string {
		return "scp -p " + files + " " + Quote(remotePath(m)+"/")
	})
}

func isLocal(members []Member) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return config.IsLoopback(m.Host) })
}

func remotePath(m Member) string { return scpHost(m) + ":" + remoteDir + m.Name }

func scpHost(m Member) string {
	if strings.Contains(m.Host, ":") {
		return "[" + m.Host + "]"
	}
	return m.Host
}

func (f *Folder) quotedProfile() string {
	path, err := filepath.Abs(f.ProfilePath())
	if err != nil {
		path = f.ProfilePath()
	}
	return Quote(path)
}

var plainWord = regexp.MustCompile(`^[\w./:@+,-]+$`)

// Quote makes s one word for a POSIX shell.
func Quote(s string) string {
	if plainWord.MatchString(s) {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}
