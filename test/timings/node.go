package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"

	"github.com/weirlog/weir/api"
)

// nodeProgram is clients/typescript/test/timed.ts, which stays running so that no cell includes its start.
type nodeProgram struct {
	operations io.Writer
	answers    *bufio.Reader
}

type nodeOperation struct {
	Verb    string `json:"verb"`
	ID      api.ID `json:"id"`
	From    uint64 `json:"from"`
	Gateway string `json:"gateway"`
	Since   string `json:"since"`
	Records int    `json:"records"`
	Bytes   int    `json:"bytes"`
}

func (s *site) startNode(ctx context.Context, script string) error {
	cmd := exec.CommandContext(ctx, "node", append([]string{script, s.LogID().String(), s.path("shop.key")}, s.URLs()...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "WEIR_TOKEN="+s.Token()), os.Stderr
	input, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	s.node = &nodeProgram{input, bufio.NewReader(output)}
	s.atClose = append(s.atClose, func() {
		input.Close()
		_ = cmd.Wait() // a failure has ended a job
	})
	return cmd.Start()
}

// cell is nil if the program is.
func (p *nodeProgram) cell(operation nodeOperation) cell {
	if p == nil {
		return nil
	}
	return ready(func(context.Context) error {
		if err := json.NewEncoder(p.operations).Encode(operation); err != nil {
			return err
		}
		_, err := p.answers.ReadString('\n')
		return err
	})
}

func (q search) forNode(verb string) nodeOperation {
	return nodeOperation{Verb: verb, From: q.from, Gateway: q.filter.Gateway, Since: api.FormatTime(q.filter.Since), Records: q.records}
}
