//go:build extras && linux

package names

import (
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/deploy"
)

func (s *site) directWriters() []*client.Gateway {
	return []*client.Gateway{s.writer(s.profile.Endpoints, nil), s.writer(nil, s.profile.GRPC)}
}

// proxiedWriters starts both shipped files, with nothing changed but paths, ports and sizes.
func (s *site) proxiedWriters() []*client.Gateway {
	certificate, key := s.read("v1/client.crt"), s.read("v1/client.key")
	s.save("proxy.crt", certificate)
	s.save("proxy.key", key)
	s.save("proxy.pem", certificate+key)
	var temps strings.Builder
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		fmt.Fprintf(&temps, "%s_temp_path %s;", kind, s.path(kind))
	}
	edits := strings.NewReplacer("/etc/weir", s.path(""), "bind :443", "bind :444", "\nglobal\n", "\nglobal\n nbthread 1\n maxconn 1000\n",
		"worker_processes auto;", "pid "+s.path("nginx.pid")+";", "access_log off;", "access_log off;"+temps.String())
	nginx := regexp.MustCompile(`worker_rlimit_nofile.*`).ReplaceAllString(deploy.Nginx, "")
	s.start("../../deploy/nginx-by-name", s.save("nginx.conf", edits.Replace(nginx)), "-e", "stderr")
	s.start("haproxy", "-db", "-f", s.save("haproxy.cfg", edits.Replace(deploy.HAProxy)))
	return []*client.Gateway{s.writer([]string{"https://127.0.0.1:443"}, nil), s.writer([]string{"https://127.0.0.1:444"}, nil)}
}

func TestCommitsResumeAfterLostPacketsWhileLookupsFailOrCrawl(t *testing.T) {
	s := newSite(t)
	writers := append(s.directWriters(), s.proxiedWriters()...)
	s.wantCommits("at first", writers...)
	for name, fault := range map[string]*atomic.Bool{"SERVFAIL": &s.dns.failing, "slow lookups": &s.dns.slow} {
		fault.Store(true)
		s.darken("127.0.1.0/24")
		time.Sleep(800 * time.Millisecond)
		s.heal()
		s.wantCommits("with "+name, writers...)

		for i := range validators { // which closes every connection of the clients and the proxies
			s.run("nft", fmt.Sprintf("add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip daddr %s reject with tcp reset", address(1, i)))
		}
		for _, gateway := range writers {
			if gateway.TryWrite(t.Context(), new(client.Entry)) == nil {
				t.Fatal("a connection has outlasted its reset")
			}
		}
		s.heal()
		s.wantCommits("on new connections, with "+name, writers...)
		fault.Store(false)
	}
}

func TestEverybodyFollowsValidatorsThatMoveUnderTheirNames(t *testing.T) {
	s := newSite(t)
	writers := append(s.directWriters(), s.proxiedWriters()...)
	writers = append(writers, s.writer(s.profile.Endpoints[:1], nil), s.writer(nil, s.profile.GRPC[:1]))
	s.wantCommits("at first", writers...)
	s.moveAll()
	s.wantCommits("after the move", writers...)
}

func TestProxiesStartWhileNamesAreMissingAndUseThemOnceTheyAppear(t *testing.T) {
	s := newSite(t)
	s.dns.hosts.Delete(host(1))
	s.dns.hosts.Delete(host(2))
	writers := append(s.directWriters(), s.proxiedWriters()...)
	s.wantCommits("with one name", writers...)
	s.dns.set(host(1), address(1, 1))
	s.stop[0]()
	s.wantCommits("with another", writers...)
}

func TestProxiesKeepNamesThatOnlyTheHostsFileHas(t *testing.T) {
	s := newSite(t)
	hosts := ""
	for i := range validators {
		hosts += address(1, i) + " " + host(i) + "\n"
	}
	s.run("mount", "--bind", s.save("hosts", hosts), "/etc/hosts")
	defer s.run("umount", "/etc/hosts")
	s.dns.hosts.Clear()
	writers := s.proxiedWriters()
	for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(time.Second) { // HAProxy gives a lookup three
		s.wantCommits("while the name server knows none", writers...)
	}
}

func TestANameMayHaveSeveralAddressesOfWhichSomeAreDark(t *testing.T) {
	s := newSite(t)
	s.darken("127.0.0.2")
	all := []string{"127.0.0.2", address(1, 0), address(1, 1), address(1, 2)}
	for i := range validators {
		s.stop[i]()
		s.serve(1, i)
		s.dns.set(host(i), all...)
	}
	s.dns.set(sharedName, all...)
	writers := []*client.Gateway{s.writer([]string{"https://" + sharedName + ":7401"}, nil), s.writer(nil, []string{sharedName + ":7402"})}
	s.wantCommits("at first", writers...)
	for i := range validators {
		s.heal()
		s.darken("{ 127.0.0.2, " + address(1, i) + " }")
		s.wantCommits("without "+host(i), writers...)
	}
}
