package shield

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

var (
	forged   = api.Result{Outcome: api.Invalid, Reason: api.BadSignature}
	fresh    = api.Result{Outcome: api.Committed}
	replayed = api.Result{Outcome: api.Committed, Duplicate: true}
	refused  = api.Result{Outcome: api.Refused, Reason: api.OverCapacity}

	socket = net.TCPAddrFromAddrPort(netip.MustParseAddrPort("192.0.2.1:4000"))
	given  = &origin{socket, netip.MustParseAddr("203.0.113.7")}
)

// sender offers a thousand requests a second, and counts those that pass.
type sender struct {
	*Shield
	now     time.Time
	flooded bool // by others
}

type peer struct{ net.Addr }

func (p peer) RemoteAddr() net.Addr { return p.Addr }

func (s *sender) send(c *Standing, address net.Addr, seconds int, kinds ...api.Result) (passed int) {
	random, from := rand.New(rand.NewPCG(1, 2)), peer{address}
	for i := range 1000 * seconds {
		if s.flooded && i%1000 == 0 {
			s.Learn(s.now, new(Standing), peer{}, slices.Repeat([]api.Result{forged}, 3000))
		}
		if s.now = s.now.Add(time.Millisecond); s.Judge(s.now, c, from) != Hold {
			passed++
			s.Learn(s.now, c, from, []api.Result{kinds[random.IntN(len(kinds))]})
		}
	}
	return passed
}

func TestAConnectionIsHeldOnlyWhileItsOwnSignaturesFail(t *testing.T) {
	s, forger := &sender{New(), time.Now(), true}, new(Standing)
	if passed := s.send(forger, given, 10, forged, replayed, refused); passed > 4*usualPatience {
		t.Errorf("%d requests of a forger passed", passed)
	}
	if passed := s.send(new(Standing), given, 1, refused); passed != 1000 {
		t.Errorf("%d requests of its neighbour passed", passed)
	}
	if passed := s.send(forger, given, 3, fresh); passed < 2000 {
		t.Errorf("%d requests passed once its key was mended", passed)
	}
	s.send(new(Standing), socket, 1, forged)
	if passed := s.send(new(Standing), socket, 10, fresh, forged, forged, forged, forged); passed != 10_000 {
		t.Errorf("%d requests of a proxy's shared connection passed", passed)
	}
	if got := s.Judge(s.now.Add(mostDebt), new(Standing), peer{socket}); got != Pass {
		t.Errorf("a minute later the address gets verdict %d", got)
	}
}

func TestAFewForgeriesGetNobodyRefusedWhoSharesTheirConnection(t *testing.T) {
	s, proxy := &sender{Shield: New(), now: time.Now()}, new(Standing)
	if passed := s.send(proxy, given, 10, forged, refused); passed != 10_000 || !proxy.Suspect() {
		t.Errorf("%d requests passed, and suspect is %t", passed, proxy.Suspect())
	}
	if s.send(proxy, given, 1, forged, fresh); proxy.Suspect() {
		t.Error("it is suspect after a commit")
	}
}

func TestOnlyABalancerCanGiveAnAddress(t *testing.T) {
	const header = "\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c\xcb\x00\x71\x07\x7f\x00\x00\x01\x0f\xa0\x01\xbb"
	for network, trusted := range map[string]bool{"127.0.0.0/8": true, "10.0.0.0/8": false} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		go func() {
			if c, err := net.Dial("tcp", l.Addr().String()); err == nil {
				_, _ = c.Write([]byte(header + "x"))
				c.Close()
			}
		}()
		c, err := Listen(l, []netip.Prefix{netip.MustParsePrefix(network)}).Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		var first [1]byte
		_, err = c.Read(first[:])
		if address, _ := addressOf(c.RemoteAddr()); err != nil || (address == given.given) != trusted || (first[0] == 'x') != trusted {
			t.Errorf("with balancers in %s, it read %q from %v: %v", network, first, address, err)
		}
	}
}
