package web

import (
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lockbox/test/proctest"
	"lockbox/test/provider"
)

func TestSigningOnFromTheLauncher(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	server := o.Admin.ServeAPI(provider.Flags(provider.Start(t))...)
	submit := func(b *browser, user, phrase string) (address string) {
		b.retype("Owner phrase", phrase)
		b.retype("What to call", user)
		b.retype("Sign-on address", server.Addr)
		b.do(chromedp.KeyEvent(kb.Enter))
		return provider.Await(w, user)
	}
	open := func(user string) *browser {
		n := newUser(t, w, user)
		provider.Equip(t, w, n, user, server)
		b := launch(t, w, user, n)
		check(t, os.Remove(w.Path(user+"/opened")))
		return b
	}

	first := open("laptop")
	phrase := first.writeDownPhrase()
	submit(first, "laptop", phrase) // The provider's tab is closed.
	first.do(chromedp.Reload())
	check(t, provider.LogIn(submit(first, "laptop", phrase), "ann@example.com"))
	first.sees("laptop is ready")
	if devices := o.Admin.Run("admin", "devices", "ann@example.com"); !strings.Contains(devices, "laptop") {
		t.Fatalf("the admin sees %s", devices)
	}

	second := open("desktop")
	check(t, provider.LogIn(submit(second, "desktop", second.writeDownPhrase()), "ann@example.com"))
	second.sees("have a circle already, with laptop", "“Join with a code”")
	second.lacks("lockbox ", "--")
	second.inspect("sign-on")
}
