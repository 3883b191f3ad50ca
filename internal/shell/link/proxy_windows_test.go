package link

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/windows/registry"
)

func TestTheProxyComesFromWindowsSettings(t *testing.T) {
	settings := `Software\lockbox-` + rand.Text()
	key, _, err := registry.CreateKey(registry.CURRENT_USER, settings, registry.SET_VALUE)
	defer func() { _, _ = key.Close(), registry.DeleteKey(registry.CURRENT_USER, settings) }()
	err = errors.Join(err, key.SetStringValue("ProxyServer", "http=plain:80;https=secure:3128"), key.SetStringValue("ProxyOverride", "*.Office.test; 10.*;<local>"))
	if got := proxyUnder(settings, "hub.test:443"); errors.Join(err, key.SetDWordValue("ProxyEnable", 1)) != nil || got != "" {
		t.Fatalf("a proxy that is switched off gave %q, %v", got, err)
	}
	for addr, want := range map[string]string{"hub.test:443": "secure:3128", "hub.office.test:443": "", "10.1.2.3:443": "", "hub:443": ""} {
		if got := proxyUnder(settings, addr); got != want {
			t.Errorf("%s goes through %q", addr, got)
		}
	}

	asked := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-asked
		w.Header().Set("Content-Type", "application/x-ns-proxy-autoconfig")
		_, _ = io.WriteString(w, `function FindProxyForURL(url, host) { return host == "hub.test" ? "PROXY scripted:8080" : "DIRECT"; }`)
	}))
	defer server.Close()
	err = key.SetStringValue("AutoConfigURL", server.URL+"/proxy.pac")
	if got := proxyUnder(settings, "hub.test:443"); err != nil || got != "secure:3128" {
		t.Errorf("while the script does not come, the proxy is %q, %v", got, err)
	}
	close(asked)
	defer func() {
		<-scriptRuns.DoChan("hub.test:443 "+server.URL+"/proxy.pac", func() (any, error) { return nil, nil })
	}() // The last run ends first.
	for end := time.Now().Add(time.Minute); proxyUnder(settings, "hub.test:443") != "scripted:8080"; {
		if time.Now().After(end) {
			t.Fatal("the script's answer is never used")
		}
	}
}

func FuzzWindowsSettings(f *testing.F) {
	f.Add("socks=a:1 https=b:2;[;<local>", "hub:443")
	f.Fuzz(func(t *testing.T, list, addr string) {
		if proxy := secureProxy(list); !strings.Contains(list, proxy) || strings.ContainsAny(proxy, "=; ") {
			t.Errorf("%q gave %q", list, proxy)
		}
		if bypasses(list, addr) && !bypasses("other;"+list, addr) {
			t.Errorf("another entry undid %q for %q", list, addr)
		}
	})
}
