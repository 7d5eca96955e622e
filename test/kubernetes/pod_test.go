//go:build extras && linux

package kubernetes

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	core "k8s.io/api/core/v1"
)

const patience = time.Minute

// kubelet checks no certificate, like the real one.
var kubelet = &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

// pod runs one container of Weir, as if on a node of its own.
type pod struct {
	*cluster
	name, address string
	user          *core.PodSecurityContext
	container     core.Container
	process       *exec.Cmd
}

func (c *cluster) addPods(name string, replicas int32, spec core.PodSpec, disks []core.PersistentVolumeClaim) (added []*pod) {
	containers := slices.Concat(spec.InitContainers, spec.Containers)
	weir := containers[slices.IndexFunc(containers, func(c core.Container) bool { return strings.HasSuffix(c.Image, "/weir") })]
	for i := range replicas {
		p := &pod{cluster: c, name: fmt.Sprint(name, "-", i), address: fmt.Sprint("192.0.2.", len(c.pods)+1), user: spec.SecurityContext, container: weir}
		c.shell(`pod=%s
			ip netns add $pod
			ip link add $pod up master pods type veth peer name eth0 netns $pod
			ip -n $pod address add %s/24 dev eth0
			ip -n $pod link set eth0 up
			ip -n $pod link set lo up`, p.name, p.address)
		p.makeVolumes(spec.Volumes, disks)
		c.pods[p.name], added = p, append(added, p)
	}
	return added
}

// makeVolumes gives each volume the owner and the mode that the kubelet would.
func (p *pod) makeVolumes(volumes []core.Volume, disks []core.PersistentVolumeClaim) {
	for _, disk := range disks {
		p.shell("install -d -m 2775 -g %d %s", *p.user.FSGroup, p.volume(disk.Name))
	}
	for _, v := range volumes {
		switch path := p.volume(v.Name); {
		case v.Secret != nil:
			p.shell("install -D -m %o -g %d -t %s secrets/%s/*", *v.Secret.DefaultMode, *p.user.FSGroup, path, v.Secret.SecretName)
		case v.HostPath != nil && v.HostPath.Path == "/dev/shm":
			p.shell("mount --mkdir -t tmpfs tmpfs %s", path)
			p.t.Cleanup(func() { p.shell("umount %s", path) })
		default:
			p.t.Fatalf("nothing stands in for the volume %s", v.Name)
		}
	}
}

func (p *pod) volume(name string) string { return "volumes/" + p.name + "/" + name }

// start runs the container in a new, read-only root with only the program and its volumes, and waits until it is alive.
func (p *pod) start() {
	script := `mount --mkdir -t tmpfs -o mode=755 tmpfs root
		install -D /dev/null root/usr/local/bin/weir
		mount --bind weir root/usr/local/bin/weir
		install -D hosts root/etc/hosts
	`
	for _, m := range p.container.VolumeMounts {
		script += fmt.Sprintf("mount --mkdir --bind %s root%s\n", p.volume(m.Name), m.MountPath)
		if m.ReadOnly {
			script += fmt.Sprintf("mount -o remount,bind,ro root%s\n", m.MountPath)
		}
	}
	script += fmt.Sprintf(`mount -o remount,bind,ro root
		exec chroot --userspec=%d:%d --groups=%d root /usr/local/bin/weir "$@"`, *p.user.RunAsUser, *p.user.RunAsGroup, *p.user.FSGroup)
	process := p.command("ip", "netns", "exec", p.name, "sh", "-ec", script, "sh")
	for _, arg := range p.container.Args {
		for _, v := range p.container.Env {
			if v.ValueFrom != nil && v.ValueFrom.FieldRef.FieldPath == "metadata.name" {
				arg = strings.ReplaceAll(arg, "$("+v.Name+")", p.name)
			}
		}
		process.Args = append(process.Args, arg)
	}
	p.process, process.Stderr = process, p.t.Output()
	must(p.t, process.Start())
	p.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	p.await(cmp.Or(p.container.StartupProbe, p.container.LivenessProbe), true)
}

// stop fails unless the container ends well within the default grace period.
func (p *pod) stop() {
	process := p.process.Process
	must(p.t, process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(core.DefaultTerminationGracePeriodSeconds*time.Second, func() { _ = process.Kill() }).Stop()
	must(p.t, p.process.Wait())
}

func (p *pod) awaitReady(want bool) {
	p.t.Helper()
	p.await(p.container.ReadinessProbe, want)
	p.await(p.container.LivenessProbe, true)
}

func (p *pod) await(probe *core.Probe, want bool) {
	p.t.Helper()
	get := probe.HTTPGet
	url := fmt.Sprintf("%s://%s:%d%s", cmp.Or(get.Scheme, core.URISchemeHTTP), p.address, get.Port.IntVal, get.Path)
	for began := time.Now(); time.Since(began) < patience; time.Sleep(50 * time.Millisecond) {
		if answer, err := kubelet.Get(url); err == nil {
			if answer.Body.Close(); (answer.StatusCode == http.StatusOK) == want {
				return
			}
		}
	}
	p.t.Fatalf("%s: the probe %s never became %t", p.name, url, want)
}
