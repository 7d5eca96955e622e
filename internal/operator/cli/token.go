package cli

import (
	"os"
	"strings"

	"github.com/weirlog/weir/internal/config"
)

// TokenAtHand is the token that the environment names, for a command that needs none. It may be empty.
func TokenAtHand() string {
	if token := strings.TrimSpace(os.Getenv("WEIR_TOKEN")); token != "" {
		return token
	}
	if profile, err := config.LoadProfile(os.Getenv("WEIR_PROFILE")); err == nil {
		return profile.Token
	}
	return ""
}
