package marker

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"

	"github.com/weirlog/weir/internal/config"
)

// HostVariable names the host to a container, whose own name may go with it from one to the next.
const HostVariable = "WEIR_HOST"

// HostOf names the place of a validator's marker, and is never zero. It outlasts a reboot,
// so a folder that finds no marker can tell whether it may have left one elsewhere.
func HostOf(cfg *config.Validator) uint64 {
	// A part that cannot be read is left out, as the machine's ID is in most containers.
	machine, _ := os.ReadFile("/etc/machine-id")
	name, _ := os.Hostname()
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", machine, cmp.Or(os.Getenv(HostVariable), name), cfg.RuntimeDir, cfg.Data))
	return binary.LittleEndian.Uint64(sum[:]) | 1
}
