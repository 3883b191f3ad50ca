//go:build linux

package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/godbus/dbus/v5"

	"lockbox/test/proctest"
)

// installTyping runs `service install` at a terminal, and types the home's passphrase.
func (d *desktop) installTyping(t *testing.T, n *proctest.Node) (string, error) {
	install := d.command("script", "--return", "--command", d.world.Binary+" service install --no-lan --home "+n.Home, os.DevNull)
	typed, err := install.StdinPipe()
	must(t, err)
	_, err = fmt.Fprintf(typed, "%s\n", d.world.ReadFile("unlock"))
	must(t, err)
	out, err := install.CombinedOutput()
	return string(out), err
}

func TestAKeyringThatKeepsNothingSealsNothing(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	n.Init()
	bus, err := dbus.Connect("unix:path=" + w.Path("bus"))
	must(t, err)
	defer bus.Close()
	type path = dbus.ObjectPath
	type secret struct {
		Session           path
		Parameters, Value []byte
		Type              string
	}
	must(t, bus.ExportMethodTable(map[string]any{
		"OpenSession": func(_ string, v dbus.Variant) (dbus.Variant, path, *dbus.Error) { return v, "/session", nil },
		"Unlock":      func(all []path) ([]path, path, *dbus.Error) { return all, "/", nil },
	}, "/org/freedesktop/secrets", "org.freedesktop.Secret.Service"))
	must(t, bus.ExportMethodTable(map[string]any{
		"CreateItem": func(map[string]dbus.Variant, secret, bool) (path, path, *dbus.Error) { return "/", "/", nil },
	}, "/org/freedesktop/secrets/aliases/default", "org.freedesktop.Secret.Collection"))
	_, err = bus.RequestName("org.freedesktop.secrets", 0)
	must(t, err)
	if out, err := session.installTyping(t, n); err == nil || !strings.Contains(out, "did not keep") {
		t.Errorf("install gave %v: %s", err, out)
	}
	n.Run("export", w.Path("out"))
}

func TestARefusedServiceLeavesThePassphrase(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	n.Init()
	session.logIn(t)
	_, err := session.installTyping(t, n)
	must(t, err)
	w.WriteFile("user/bin/systemctl", "#!/bin/sh\nexit 1\n")
	withPassphrase := n.Env
	n.Env = slices.Concat(n.Env, session.env)
	wantFailure(t, n.Try(nil, "service", "uninstall"), 1, "systemctl")
	n.Env = withPassphrase
	n.Run("export", w.Path("uninstalled"))
	if out, err := session.installTyping(t, n); err == nil {
		t.Errorf("install says: %s", out)
	}
	n.Run("export", w.Path("refused"))
}
