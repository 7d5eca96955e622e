package marker

import (
	"testing"

	"github.com/weirlog/weir/internal/config"
)

func TestAPodOnAnotherNodeIsOnAnotherHost(t *testing.T) {
	on := func(node string) uint64 {
		t.Setenv(HostVariable, node)
		return HostOf(&config.Validator{Data: "/var/lib/weir"})
	}
	if first, second, again := on("a"), on("b"), on("a"); first == second || first != again {
		t.Errorf("its hosts are %x, %x and %x", first, second, again)
	}
}
