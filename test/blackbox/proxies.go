package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/lab/ports"
)

// proxyKinds are the shipped files, with the edits that make each listen in plain text on loopback
// and keep to its own folder. The edits for validators with no TLS are those of docs/deployment.md.
var proxyKinds = []struct {
	file         string
	command      []string // the file's path follows
	edits, noTLS [][2]string
}{{
	file:    "nginx.conf",
	command: []string{"nginx", "-e", "stderr", "-g", "daemon off;", "-c"},
	edits: [][2]string{
		{`listen 443 ssl`, "listen ADDRESS"}, {`(?m)^ *ssl_.*\n`, ""}, {`(?m)^worker_rlimit_nofile.*\n`, ""},
		{`worker_processes auto;`, "worker_processes 2; pid FOLDER/nginx.pid;"},
		{`access_log off;`, "$0 client_body_temp_path FOLDER; proxy_temp_path FOLDER; fastcgi_temp_path FOLDER; uwsgi_temp_path FOLDER; scgi_temp_path FOLDER;"},
	},
	noTLS: [][2]string{{`https://`, "http://"}, {`(?m)^ *proxy_ssl_.*\n`, ""}},
}, {
	file:    "haproxy.cfg",
	command: []string{"haproxy", "-db", "-f"},
	edits:   [][2]string{{`bind :443.*`, "bind ADDRESS"}, {`(?m)^global$`, "$0\n    nbthread 2\n    maxconn 4000"}},
	noTLS:   [][2]string{{`(?m)^ *default-server ssl.*\n`, ""}},
}}

var serverList = regexp.MustCompile(`(?m)(^ *server .*example\.com.*\n)+`)

// startProxies runs each file of the folder deploy in front of the client's validators, and makes it known to the client.
// Call stop even if it fails.
func startProxies(ctx context.Context, api *client, deploy, dir, caFile string) (stop func(), err error) {
	var running []*exec.Cmd
	var reserved ports.Set
	stop = func() {
		for _, cmd := range running {
			_ = cmd.Process.Signal(syscall.SIGTERM) // one that has exited shows as unsent writes
			_ = cmd.Wait()
		}
		reserved.Release()
	}
	base, err := reserved.ReserveRow(len(proxyKinds))
	if err == nil {
		dir, err = filepath.Abs(filepath.Join(dir, "proxies"))
	}
	if err != nil {
		return stop, err
	}
	for i, kind := range proxyKinds {
		shipped, err := os.ReadFile(filepath.Join(deploy, kind.file))
		if err != nil {
			return stop, err
		}
		config, edits := listServers(string(shipped), api.endpoints), kind.edits
		if caFile == "" {
			edits = append(edits, kind.noTLS...)
		}
		for _, edit := range edits {
			config = regexp.MustCompile(edit[0]).ReplaceAllString(config, edit[1])
		}
		address, path := ports.Address(base+i), filepath.Join(dir, kind.file)
		ca, err := filepath.Abs(caFile)
		config = strings.NewReplacer("ADDRESS", address, "FOLDER", dir, "/etc/weir/ca.crt", ca).Replace(config)
		if err := errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(path, []byte(config), 0o600)); err != nil {
			return stop, err
		}
		output, err := os.Create(path + ".log")
		if err != nil {
			return stop, err
		}
		cmd := exec.Command(kind.command[0], append(kind.command[1:], path)...)
		cmd.Stdout, cmd.Stderr = output, output
		if err := errors.Join(cmd.Start(), output.Close()); err != nil {
			return stop, err
		}
		running, api.proxies = append(running, cmd), append(api.proxies, "http://"+address)
		if !await(ctx, 10*time.Second, func() bool {
			exchange, _ := api.do(len(api.endpoints)+i, "/healthz", nil, nil) // a failure shows as HTTP 0
			return exchange.HTTP == http.StatusOK
		}) {
			return stop, fmt.Errorf("%s does not serve; see %s", kind.command[0], output.Name())
		}
	}
	return stop, nil
}

func listServers(config string, endpoints []string) string {
	return serverList.ReplaceAllStringFunc(config, func(list string) string {
		first, _, _ := strings.Cut(list, "\n")
		var lines strings.Builder
		for node, endpoint := range endpoints {
			_, address, _ := strings.Cut(endpoint, "://")
			lines.WriteString(strings.NewReplacer("v1.example.com:7401", address, "v1", name(node)).Replace(first) + "\n")
		}
		return lines.String()
	})
}
