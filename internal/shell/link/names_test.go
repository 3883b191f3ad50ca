package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/test/bubble"
)

func TestTheFirstResolverToAnswerWins(t *testing.T) {
	unknown := errors.New("no such host")
	type answer struct {
		after time.Duration
		err   error
	}
	silent, slow := answer{10 * time.Second, unknown}, answer{2 * serverLead, nil}
	for name, c := range map[string]struct {
		answers []answer      // the system's, and then each server's
		lost    time.Duration // for how long questions are lost
		want    answer
	}{
		"all is well":           {[]answer{{time.Millisecond, nil}}, 0, answer{time.Millisecond, nil}},
		"the name is unknown":   {[]answer{{time.Millisecond, unknown}}, 0, answer{time.Millisecond, unknown}},
		"a server is silent":    {[]answer{silent, silent, {}}, 0, answer{resolverLead + serverLead, nil}},
		"and the next is slow":  {[]answer{silent, silent, slow, silent}, 0, answer{resolverLead + serverLead + slow.after, nil}},
		"two are silent":        {[]answer{silent, silent, silent, {}}, 0, answer{resolverLead + 2*serverLead, nil}},
		"only the system knows": {[]answer{{2 * time.Second, nil}, {0, unknown}, {0, unknown}, {0, unknown}}, 0, answer{2 * time.Second, nil}},
		"the network is late":   {[]answer{silent, {}}, 5 * serverLead, answer{resolverLead + 5*serverLead, nil}},
	} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := withResolvers(t.Context(), func(ctx context.Context, r *net.Resolver) ([]netip.Addr, error) {
				nth := 0
				for r != net.DefaultResolver && nth < len(c.answers) {
					nth++
					if _, err := r.Dial(ctx, "none", strconv.Itoa(nth)); !errors.Is(err, errOtherServer) {
						break
					}
				}
				a := silent
				if nth < len(c.answers) && time.Since(began) >= c.lost {
					a = c.answers[nth]
				}
				pace.Sleep(ctx, a.after)
				return nil, cmp.Or(ctx.Err(), a.err)
			})
			if got := (answer{time.Since(began), err}); got != c.want {
				t.Errorf("%s: got %v", name, got)
			}
		})
	}
}

func TestEveryAddressIsKeptAndTheFamiliesTakeTurns(t *testing.T) {
	var ips []netip.Addr
	for _, text := range strings.Fields("::a ::b ::c ::d ::ffff:10.0.0.1 10.0.0.2") {
		ips = append(ips, netip.MustParseAddr(text))
	}
	if got := fmt.Sprint(alternate(ips)); got != "[::a 10.0.0.1 ::b 10.0.0.2 ::c ::d]" {
		t.Error(got)
	}
}

func TestEachResolverKeepsToItsOwnServer(t *testing.T) {
	var servers []string
	for range 2 {
		server := must.Get(net.ListenPacket("udp", "127.0.0.1:0"))
		defer server.Close()
		servers = append(servers, server.LocalAddr().String())
	}
	var taken sync.Map
	for own := range maxServers {
		r := loneResolver(&taken)
		for i, server := range slices.Concat(servers, servers) {
			conn, err := r.Dial(t.Context(), "udp", server)
			if asked := err == nil && conn.Close() == nil; asked != (i%len(servers) == own) {
				t.Errorf("resolver %d, dial %d: %v", own, i, err)
			}
		}
	}
}

func TestAProxysRefusalIsExplained(t *testing.T) {
	for want, challenges := range map[string][]string{
		"wants Negotiate or NTLM auth": {"Negotiate", "NTLM"},
		"wants Digest auth":            {`Digest realm="a, Basic b", qop = "auth", nonce=1`},
		"refuses the user":             {`NTLM, basic realm="x"`},
		"and password in HTTPS_PROXY":  nil,
	} {
		if err := refusal(challenges, true); !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", challenges, err)
		}
	}
}

func FuzzProxyChallenge(f *testing.F) {
	f.Add(`Digest realm="a, Basic b", NTLM`)
	f.Fuzz(func(t *testing.T, challenge string) {
		if said := refusal([]string{challenge}, true).Error(); strings.ContainsFunc(said, func(r rune) bool { return r < ' ' || r > '~' }) {
			t.Errorf("%q gives %q", challenge, said)
		}
	})
}
