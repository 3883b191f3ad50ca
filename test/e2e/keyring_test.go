//go:build linux

package e2e

import (
	"testing"

	"lockbox/test/proctest"
)

// After an automatic login there is only the default keyring. A login with a password adds another.
func TestHomeOpensOnceTheDesktopHasASecondKeyring(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	session, n := newDesktop(t, w), w.Node("laptop")
	n.Env = append(session.env, "LOCKBOX_UNLOCK_FILE=")
	w.WriteFile("user/.local/share/keyrings/first.keyring", "[keyring]\ndisplay-name=first\nctime=0\nmtime=0\nlock-on-idle=false\nlock-after=false\n")
	w.WriteFile("user/.local/share/keyrings/default", "first")
	logOut := background(t, session.command("gnome-keyring-daemon", "--foreground", "--components=secrets"))
	w.Eventually("the keyring answers", func() error {
		return session.command("dbus-send", "--print-reply", "--dest=org.freedesktop.secrets", "/org/freedesktop/secrets",
			"org.freedesktop.Secret.Service.Unlock", "array:objpath:/org/freedesktop/secrets/aliases/default").Run()
	})
	n.Init()
	logOut()
	session.logIn(t)
	n.Up()
}
