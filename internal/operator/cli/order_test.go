//go:build extras

package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

func TestLinesKeepTheirOrderAndEndAtAFailure(t *testing.T) {
	u := newOperator(t, cluster.Options{GRPC: true})
	var lines strings.Builder
	for i := range 3000 {
		fmt.Fprintln(&lines, i)
	}
	u.expect(0, lines.String(), "write", "--new-job")
	u.expect(0, lines.String(), "write", "--new-job", "--grpc", "--ordered") // as scripts for release 0.4.0 say
	u.expect(0, "a\nb\n", "write", "--wait", "0", "--id", someID)
	u.expect(cli.ExitRejected, "a\nnot b\n"+lines.String(), "write", "--id", someID)
	if got := u.ok("read", "--raw"); got != lines.String()+lines.String()+"a\nb\n" {
		t.Fatalf("the log's %d lines are not the input's, in order", strings.Count(got, "\n"))
	}
}

func TestAGatewayLooksUpItsOwnWriteWithNoToken(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	u.ok("write", "--id", someID, "hello")
	merchant := u.with("WEIR_PROFILE=" + u.save("merchant.yaml", "endpoints: ["+u.cluster.URL(0)+"]\n"))
	merchant.expect(cli.ExitUsage, "", "read", "--id", someID)
	merchant = merchant.with("WEIR_LOG_ID=" + u.cluster.LogID().String())
	merchant.prints("hello", "read", "--id", someID)
	u.with("WEIR_TOKEN=wrong").prints("hello", "read", "--id", someID, "--key", "shop.key")
	u.ok("gateway", "revoke", "shop")
	merchant.fails(cli.ExitDenied, "retired", "read", "--id", someID)
}
