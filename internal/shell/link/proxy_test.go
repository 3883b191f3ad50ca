package link

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"lockbox/test/bubble"
)

// A twoWays network has a proxy and a direct way. Each leads to the server, a block page or silence.
type twoWays struct {
	Network
	proxied, direct string
	proxyDelay      time.Duration
	key             ed25519.PrivateKey
}

func (twoWays) Proxy(string) (*url.URL, error) { return parseProxy("proxy:3128") }

func (o twoWays) Dial(_ context.Context, addr string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		way := o.direct
		if addr == "proxy:3128" {
			_, _ = http.ReadRequest(bufio.NewReader(far))
			time.Sleep(o.proxyDelay)
			_, _ = io.WriteString(far, "HTTP/1.1 200 OK\r\n\r\n")
			way = o.proxied
		}
		switch way {
		case "server":
			_, _, _ = Server(context.Background(), far, o.key, ProtoHub)
		case "page":
			go io.WriteString(far, "HTTP/1.1 403 Blocked\r\n\r\n") //nolint:errcheck // The client hangs up.
		}
		_, _ = io.Copy(io.Discard, far)
	}()
	return near, nil
}

func TestTheFirstWayThatProvesTheServerWins(t *testing.T) {
	for _, o := range []twoWays{
		{proxied: "server", direct: "page", proxyDelay: 500 * time.Millisecond},
		{proxied: "server", direct: "silence", proxyDelay: 5 * time.Second},
		{proxied: "page", direct: "server"},
		{proxied: "silence", direct: "server"},
		{proxied: "page", direct: "page"},
	} {
		bubble.Test(t, func(t *testing.T) {
			_, o.key, _ = ed25519.GenerateKey(nil)
			began := time.Now()
			conn, err := Reach(t.Context(), o, "hub:443", func(ctx context.Context, raw net.Conn) (*tls.Conn, error) {
				conn, _, err := ClientOf(ctx, raw, o.key, "hub", ProtoHub)
				return conn, err
			})
			if o.proxied == o.direct {
				if proxy, ok := errors.AsType[*ProxyError](err); !ok || proxy.Proxy != "proxy:3128" {
					t.Errorf("with both ways blocked: %v", err)
				}
			} else if err != nil || time.Since(began) > max(o.proxyDelay, proxyLead) {
				t.Errorf("proxy to %s, direct to %s: %v after %v", o.proxied, o.direct, err, time.Since(began))
			} else {
				Reset(conn)
			}
		})
	}
}

func TestAProxySettingIsUsedOrReported(t *testing.T) {
	t.Setenv("NO_PROXY", "inside.example")
	for setting, password := range map[string]string{
		"http://ada:pa#ss@proxy:3128": "pa#ss", "http://ada:123#x@proxy:3128/": "123#x", "ada:a/b?c@d@proxy:3128": "a/b?c@d",
		"https://ada:pa%23ss@proxy:3128": "pa#ss", "http://ada:100%@proxy:3128": "100%", "ada:a://b@proxy:3128": "a://b",
	} {
		t.Setenv("HTTPS_PROXY", setting)
		proxy, err := Internet{}.Proxy("hub.example:443")
		if err != nil || proxy.Host != "proxy:3128" || proxy.User.String() != url.UserPassword("ada", password).String() {
			t.Errorf("%s: %v, %v", setting, proxy, err)
		}
	}
	for _, setting := range []string{"socks5://ada:secret@proxy:1080", "http://ada:secret", "http://ada:secret@"} {
		t.Setenv("HTTPS_PROXY", setting)
		if _, err := (Internet{}).Proxy("hub.example:443"); !errors.Is(err, errProxyForm) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", setting, err)
		}
		if proxy, err := (Internet{}).Proxy("inside.example:443"); proxy != nil || err != nil {
			t.Errorf("under NO_PROXY: %v, %v", proxy, err)
		}
	}
}
