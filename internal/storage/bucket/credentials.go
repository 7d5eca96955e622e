package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

var processTimeout = 30 * time.Second

var errNoCredentials = fmt.Errorf("there are no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or name a readable file in AWS_SHARED_CREDENTIALS_FILE; "+
	"a credential_process there must succeed within %v, and have no quotes", processTimeout)

// sharedFiles runs a credential_process itself, since the library would wait for one without end.
type sharedFiles struct{ credentials.FileAWSCredentials }

func (f *sharedFiles) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	args := credentialProcess()
	if len(args) == 0 {
		return f.FileAWSCredentials.RetrieveWithCredContext(request)
	}
	ctx, cancel := context.WithTimeout(cmp.Or(request.Context, context.Background()), processTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.WaitDelay = 5 * time.Second // a child of its own may hold the output open
	output, err := cmd.Output()
	if err != nil {
		return credentials.Value{}, err
	}
	found := credentials.Value{SignerType: credentials.SignatureV4}
	if err := json.Unmarshal(output, &found); err != nil {
		return credentials.Value{}, err
	}
	f.SetExpiration(found.Expiration, credentials.DefaultExpiryWindow)
	return found, nil
}

// credentialProcess returns the profile's command, unless keys or a single sign-on come before it.
func credentialProcess() []string {
	path := func(variable, name string) string {
		if home, err := os.UserHomeDir(); err == nil && os.Getenv(variable) == "" {
			return filepath.Join(home, ".aws", name)
		}
		return os.Getenv(variable)
	}
	files, err := ini.LooseLoad(path("AWS_CONFIG_FILE", "config"), path("AWS_SHARED_CREDENTIALS_FILE", "credentials"))
	if err != nil {
		return nil // the library fails on them too
	}
	profile := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	setting := func(key string) string {
		return cmp.Or(files.Section(profile).Key(key).String(), files.Section("profile "+profile).Key(key).String())
	}
	if setting("aws_access_key_id") != "" || setting("sso_role_name") != "" {
		return nil
	}
	return strings.Fields(setting("credential_process"))
}
