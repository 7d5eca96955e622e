//go:build extras && linux

package kubernetes

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
)

// cluster stands in for Kubernetes and kubectl.
type cluster struct {
	t *testing.T
	// dir is the operator's folder. It also holds the program, the secrets and the volumes.
	dir  string
	pods map[string]*pod
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, dir: t.TempDir(), pods: map[string]*pod{}}
	if out, err := exec.Command("env", "CGO_ENABLED=0", "go", "-C", "../..", "build", "-o", c.dir, "./cmd/weir").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return c
}

func (c *cluster) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Dir, cmd.Env = c.dir, []string{"PATH=" + c.dir + ":" + os.Getenv("PATH")}
	return cmd
}

func (c *cluster) shell(format string, args ...any) string {
	c.t.Helper()
	cmd := c.command("sh", "-ec", fmt.Sprintf(format, args...))
	out, err := cmd.CombinedOutput()
	if err != nil {
		c.t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

var step = regexp.MustCompile(`(?m)^#   \$ (.+)$`)

// follow takes the steps in a manifest's comments.
func (c *cluster) follow(manifest string) {
	for _, match := range step.FindAllStringSubmatch(readManifest(c.t, manifest), -1) {
		switch line, words := match[1], strings.Fields(match[1]); {
		case line == "kubectl create namespace weir":
			c.shell("mkdir secrets")
		case strings.HasPrefix(line, "kubectl -n weir create secret generic "):
			c.createSecret(words[6], words[7:])
		case strings.HasPrefix(line, "kubectl -n weir apply -f "):
			c.apply(words[5])
		case strings.HasPrefix(line, "kubectl -n weir port-forward "):
			local, remote, _ := strings.Cut(words[5], ":")
			c.forward("127.0.0.1:"+local, c.pods[words[4]].address+":"+remote)
		case words[0] == "kubectl":
			c.t.Fatalf("nothing stands in for %q", line)
		default:
			c.shell("%s", line)
		}
	}
}

func (c *cluster) createSecret(name string, flags []string) {
	c.shell("mkdir secrets/%s", name)
	for _, flag := range flags {
		key, path, renamed := strings.Cut(strings.TrimPrefix(flag, "--from-file="), "=")
		if !renamed {
			key, path = "", key
		}
		c.shell(`find %s -maxdepth 1 -type f -exec cp {} secrets/%s/%s \;`, path, name, key)
	}
}

// apply starts a manifest's pods. A service with an address of its own leads to the first.
func (c *cluster) apply(manifest string) {
	service := &core.Service{}
	for _, object := range decode(c.t, manifest) {
		switch o := object.(type) {
		case *core.Service:
			service = o
		case *apps.StatefulSet:
			pods := c.addPods(o.Name, *o.Spec.Replicas, o.Spec.Template.Spec, o.Spec.VolumeClaimTemplates)
			for _, p := range pods {
				if service.Name == o.Spec.ServiceName && service.Spec.ClusterIP == core.ClusterIPNone && service.Spec.PublishNotReadyAddresses {
					c.shell("echo %s %s.%s.weir.svc >>hosts", p.address, p.name, service.Name)
				}
			}
		case *apps.Deployment:
			pods := c.addPods(o.Name, *o.Spec.Replicas, o.Spec.Template.Spec, nil)
			c.shell("echo %s %s.weir.svc >>hosts", pods[0].address, service.Name)
		}
	}
	for _, p := range c.pods {
		if p.process == nil {
			p.start()
		}
	}
}

func (c *cluster) forward(from, to string) {
	listener, err := net.Listen("tcp", from)
	must(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.DialTimeout("tcp", to, patience)
			if err != nil {
				near.Close()
				continue
			}
			go pass(near, far)
			go pass(far, near)
		}
	}()
}
