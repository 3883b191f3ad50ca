package wire

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

func TestAWebServerIsNotTakenForAnOldHub(t *testing.T) {
	for name, config := range map[string]*tls.Config{
		"plain":   nil,
		"HTTP/2":  {NextProtos: []string{"h2"}},
		"no ALPN": {NextProtos: []string{}},
		"TLS 1.2": {MaxVersion: tls.VersionTLS12},
	} {
		t.Run(name, func(t *testing.T) {
			web := httptest.NewUnstartedServer(http.NotFoundHandler())
			defer web.Close()
			web.Config.ErrorLog = log.New(io.Discard, "", 0)
			if web.TLS = config; config == nil {
				web.Start()
			} else {
				web.StartTLS()
			}
			_, err := dial{network: link.TCP{}, key: org.NewKey(), hub: org.Hub{Addr: web.Listener.Addr().String()}}.connect(t.Context())
			if !errors.Is(err, link.ErrNotLockbox) {
				t.Fatal(err)
			}
		})
	}
}

func TestAFirewallSeesTheHubsName(t *testing.T) {
	names := make(chan string, 1)
	web := httptest.NewUnstartedServer(http.NotFoundHandler())
	defer web.Close()
	web.Config.ErrorLog = log.New(io.Discard, "", 0)
	web.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		names <- hello.ServerName
		return nil, io.EOF
	}}
	web.StartTLS()
	_, port, _ := net.SplitHostPort(web.Listener.Addr().String())
	_, err := dial{network: link.TCP{}, key: org.NewKey(), hub: org.Hub{Addr: "localhost:" + port}}.connect(t.Context())
	if name := <-names; name != "localhost" {
		t.Fatalf("the server was asked for %q: %v", name, err)
	}
}
