package networks

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/demo/machine"
	"lockbox/test/proctest"
)

// TestOnlyAWebProxy puts two devices in an office where nothing passes but
// connections to a proxy, which wants a password and allows only port 443.
func TestOnlyAWebProxy(t *testing.T) {
	for _, program := range []string{"nft", "tinyproxy"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("this needs %s on the PATH", program)
		}
	}
	t.Parallel()
	w := proctest.NewIsolated(t)
	admin, hub, proxy := w.Node("admin"), w.Node("hub"), w.Node("proxy")
	hub.Addr = strings.Replace(hub.Addr, ":7700", ":443", 1)
	if err := admin.StartOrg([]*machine.Machine{hub.Machine}); err != nil {
		t.Fatal(err)
	}
	config := w.Path("proxy.conf")
	if err := os.WriteFile(config, []byte("Port 7700\nConnectPort 443\nBasicAuth ada secret\nLogLevel Critical\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	line := slices.Concat(proxy.Wrapper, []string{"tinyproxy", "-d", "-c", config})
	server := exec.CommandContext(t.Context(), line[0], line[1:]...)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })

	admin.Run("admin", "enrol", "ada", "--out", w.Path("ada.enrol"))
	a, b := w.Node("laptop"), w.Node("desktop")
	proxyIP, _, _ := strings.Cut(proxy.Addr, ":")
	for _, n := range []*node{a, b} {
		n.Shell(fmt.Sprintf(`nft 'table ip office { chain out { type filter hook output priority filter; oifname eth0 ip daddr != %s drop; }; }'`, proxyIP))
		n.Wrapper = append(n.Wrapper, "env", "HTTPS_PROXY=http://ada:secret@"+proxy.Addr)
	}
	a.Init("--enrol", w.Path("ada.enrol"))
	a.Up()
	a.Await("is on a hub", onHub)
	b.Join(a)
	b.Up()
	awaitPath(w, a, b, true)
	if a.Put("note", "through the proxy"); b.Cat("note") != "through the proxy" {
		t.Error("the file differs")
	}
	examine(t, a, 0)
}
