package cli

import (
	"bufio"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestAReaderIsAtWorkUntilItWaitsForItsOwnPipe(t *testing.T) {
	// Each works until it gets a line on descriptor 3, which is another pipe. It redirects before it says "taken", or a look at it could span that change.
	for _, script := range []string{
		`read record; { echo taken; read finished; } <&3; read more`,
		`read record; exec 4>&1; finished=$(exec <&3; echo taken >&4; head -1); exec cat 3<&-`,
		`read record; { echo taken; read -t 1000 finished; } <&3; exec 3<&-; read -t 1000 more`,
		`read record; { echo taken; read -t 1000 finished; } <&3; read -t 1000 more`,
	} {
		stdin, records, err := os.Pipe()
		must(t, err)
		work, finish, err := os.Pipe()
		must(t, err)
		handler := exec.CommandContext(t.Context(), "bash", "-c", script)
		handler.Stdin, handler.ExtraFiles = stdin, []*os.File{work}
		said, err := handler.StdoutPipe()
		must(t, err)
		must(t, syscall.SetNonblock(int(stdin.Fd()), false))
		must(t, handler.Start())
		stdin.Close()
		work.Close()

		atWork := watchReaders(records)
		_, err = records.WriteString("pay 10\n")
		must(t, err)
		_, err = bufio.NewReader(said).ReadString('\n')
		must(t, err)
		for range 3 {
			if !atWork() {
				t.Errorf("%s: it seems to wait while it works", script)
			}
		}
		_, err = finish.WriteString("done\n")
		must(t, err)
		for deadline := time.Now().Add(time.Minute); atWork(); time.Sleep(stopPollEvery) {
			if time.Now().After(deadline) {
				t.Fatalf("%s: it still seems to work", script)
			}
		}
		finish.Close()
		records.Close()
		_ = handler.Wait() // its last read has failed
	}
}

func TestAReaderWhoseCallIsHiddenGoesByWhereItSleeps(t *testing.T) {
	if !namesSleeps() {
		t.Skip("this kernel does not say where threads sleep")
	}
	for _, c := range []struct {
		function          string
		otherPipes, waits bool
	}{{"anon_pipe_read", false, true}, {"pipe_read", true, false}, {"do_wait", false, false}, {"0", false, false}} {
		r := pipeReader{process: t.TempDir(), otherPipes: c.otherPipes}
		must(t, os.MkdirAll(r.process+"/task/1", 0o700))
		must(t, os.WriteFile(r.process+"/task/1/wchan", []byte(c.function), 0o600))
		if r.mayWait() != c.waits {
			t.Errorf("with %+v, the reader is judged otherwise", c)
		}
	}
}
