package proxy

// The lab runs the shipped configurations, with only these changes: its own
// addresses and folder, no TLS, and a set number of workers.

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/weirlog/weir/deploy"
)

// edit replaces every match of a pattern, in which ^ and $ match at each line.
type edit struct{ pattern, replacement string }

func apply(config string, edits ...edit) string {
	for _, e := range edits {
		pattern := regexp.MustCompile("(?m)" + e.pattern)
		if !pattern.MatchString(config) {
			panic("a shipped proxy configuration no longer matches " + e.pattern)
		}
		config = pattern.ReplaceAllString(config, e.replacement)
	}
	return config
}

func nginxConfig(listen string, upstreams []string) string {
	var servers, temps strings.Builder
	for _, address := range upstreams {
		fmt.Fprintf(&servers, "server %s${options}", address)
	}
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		fmt.Fprintf(&temps, "%s_temp_path %[1]s;\n", kind)
	}
	user := ""
	if os.Geteuid() == 0 { // nginx would give its folders to nobody, whom a user namespace may lack
		user = "\nuser root;"
	}
	return apply(deploy.Nginx,
		edit{`(?:^ *server \S+\.example\.com:7401(?P<options>.*\n))+`, servers.String()},
		edit{`listen 443 ssl`, "listen " + listen + " reuseport"},
		edit{`^ *(proxy_)?ssl_.*\n`, ""},
		edit{`https://`, "http://"},
		// The lab starts each worker itself: they would outlive a master that is killed.
		edit{`^worker_processes .*`, "daemon off;\nmaster_process off;" + user},
		edit{`^http \{\n`, "${0}" + temps.String()},
	)
}

func haproxyConfig(listen string, upstreams []string, threads int) string {
	var servers strings.Builder
	for i, address := range upstreams {
		fmt.Fprintf(&servers, "    server v%d %s\n", i+1, address)
	}
	return apply(deploy.HAProxy,
		edit{`(?:^ *server \S+ \S+\.example\.com:7401\n)+`, servers.String()},
		edit{`bind :443 ssl .*`, "bind " + listen},
		edit{`default-server ssl .* ssl-max-ver \S+`, "default-server"},
		edit{`^global$`, fmt.Sprintf("global\n    nbthread %d", threads)},
	)
}
