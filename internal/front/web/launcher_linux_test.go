package web

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// systemctl starts a unit's command, and does nothing else.
const systemctl = `#!/bin/sh
[ "$2" = restart ] || exit 0
eval "set -- $(sed -n 's/^ExecStart=//p' "$HOME/.config/systemd/user/$3")"
setsid "$@" >>"$HOME/journal" 2>&1 </dev/null &
`

// newUser returns a machine with a user's directory of its own, and no keyring.
func newUser(t *testing.T, w *proctest.World, name string) *proctest.Node {
	needMount(t)
	for program, script := range map[string]string{"systemctl": systemctl, "xdg-open": "#!/bin/sh\nln -s \"$1\" \"$HOME/opened\"\n"} {
		check(t, os.Chmod(w.WriteFile(name+"/bin/"+program+".new", script), 0o700))
		// A file that this process has written may still be open in a child that it is forking, and cannot be run then.
		check(t, exec.Command("cp", w.Path(name+"/bin/"+program+".new"), w.Path(name+"/bin/"+program)).Run())
	}
	return homeOf(t, w, name, "device")
}

func homeOf(t *testing.T, w *proctest.World, user, home string) *proctest.Node {
	n := w.Node(user + "-" + home)
	n.Home = w.Path(user + "/.local/share/lockbox/" + home)
	n.API = api.NewClient(n.Home)
	n.Env = append(n.Env, "HOME="+w.Path(user), "XDG_CONFIG_HOME=", "XDG_DATA_HOME=",
		"DBUS_SESSION_BUS_ADDRESS=unix:path="+w.Path("no-bus"), "PATH="+w.Path(user+"/bin")+":"+os.Getenv("PATH"))
	t.Cleanup(func() { n.Run("down") })
	return n
}

// launch runs the launcher as a desktop does, and returns a browser that has opened what it was given.
func launch(t *testing.T, w *proctest.World, user string, n *proctest.Node) *browser {
	journal, err := os.OpenFile(w.Path(user+"/journal"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	check(t, err)
	defer journal.Close()
	cmd := n.Command(t.Context(), "open", "--no-lan", "--listen=127.0.0.1:0")
	cmd.Stdout, cmd.Stderr = journal, journal
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // killed as the test's context ends
	var opened string
	w.Eventually("a browser is asked for", func() (err error) { opened, err = os.Readlink(w.Path(user + "/opened")); return err })
	if info, err := os.Stat(opened); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the browser is not given a private file: %s, %v", opened, err)
	}
	b := browse(t, w, "about:blank")
	_, err = chromedp.Call(b.ctx, cdppage.Navigate, cdppage.NavigateParams{URL: "file://" + opened})
	check(t, err)
	b.sees("All folders")
	w.Eventually("the file with the address is gone", func() error {
		if _, err := os.Stat(opened); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s is there", opened)
		}
		return nil
	})
	return b
}

// refused presses Enter in a form that stays, and waits for the reason.
func (b *browser) refused(why string) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(kb.Enter))
	b.until(`(document.getElementById("refusal")?.textContent ?? "")`, why)
	b.inView("#refusal")
	b.lacks("lockbox ", "LOCKBOX_", "--")
}

func (b *browser) writeDownPhrase() string {
	b.t.Helper()
	b.press("Start a new circle")
	b.inspect("phrase")
	phrase := b.eval(`[...document.querySelectorAll(".words li")].map(e => e.innerText).join(" ")`)
	b.press("I have written it down")
	return phrase
}

func TestAFirstDayWithNoTerminal(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop, desktop := newUser(t, w, "ada"), newUser(t, w, "work")
	b := launch(t, w, "ada", laptop)
	b.inspect("welcome")
	phrase := b.writeDownPhrase()
	b.retype("What to call", hostile)
	b.retype("Owner phrase", phrase[6:])
	b.refused("mistyped")
	b.inspect("first")
	w.WriteFile("ada/Documents/tax", "mine")
	b.retype("Owner phrase", phrase)
	b.retype("Where to show", "~/Documents")
	b.refused("there are files in " + w.Path("ada/Documents"))
	if _, err := os.Stat(laptop.Home); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a refused form made a home: %v", err)
	}
	b.retype("Where to show", "~/Lockbox")
	b.press("Set up")
	b.sees(hostile+" is ready", w.Path("ada/Lockbox"), "starts when you log in", "the owner phrase does not open it")
	b.inspect("ready")
	b.press("Show the recovery key")
	key := strings.TrimSpace(laptop.Run("recovery-key"))
	b.sees(key)
	b.inspect("recovery-key")
	w.WriteFile("ada/Lockbox/note", "hello")
	wantContent(t, laptop, "note", "hello")

	b.press("Go to the overview")
	b.sees("Add a second with “Add a device”")
	b.press("Add a device")
	b.fill("Owner phrase", phrase)
	b.enter()
	code := b.eval(`document.getElementById("code").innerText`)

	const passphrase = "walnut kettle orbit fjord"
	desktop.Env = append(desktop.Env, "LOCKBOX_UNLOCK_FILE=")
	second := launch(t, w, "work", desktop)
	second.press("Join with a code")
	second.retype("What to call", "desktop")
	second.retype("Invite code", code[:40])
	second.refused("choose “Copy the code”")
	second.retype("Invite code", code)
	second.refused("choose a passphrase below")
	second.inspect("join")
	second.retype("Choose a passphrase", passphrase)
	second.retype("Type it again", "other")
	second.refused("differ")
	second.retype("Type it again", passphrase)
	second.press("Join")
	second.sees("desktop is ready", "will not start by itself")
	b.sees("desktop has joined")
	w.Settle(laptop, desktop)
	hasNote := func() {
		t.Helper()
		second.sees("Your devices")
		if got := string(w.ReadFile("work/Lockbox/note")); got != "hello" {
			t.Fatalf("the second folder has %q", got)
		}
	}
	second.press("Go to the overview")
	hasNote()

	desktop.Run("lock")
	second.sees("Locked. Nothing syncs until you unlock it")
	second.retype("Passphrase", "not it")
	second.refused("does not open this device")
	second.inspect("locked")
	second.retype("Passphrase", passphrase)
	second.press("Unlock")
	hasNote()

	desktop.Run("down")
	second.sees("This device is not running")
	second.inspect("stopped")
	second.retype("Passphrase", passphrase)
	second.press("Start it")
	hasNote()

	unit := string(w.ReadFile("ada/.config/systemd/user/lockbox.service"))
	b.press("Done")
	b.press("Stop it")
	b.sees("This device is not running")
	b.press("Start it")
	b.sees("Your devices")
	w.ReadFile("ada/Lockbox/note")

	history, err := chromedp.Call(b.ctx, cdppage.GetNavigationHistory, cdp.Empty{})
	check(t, err)
	logs := unit + string(w.ReadFile("ada/journal")) + string(w.ReadFile("work/journal"))
	if token := b.eval(`location.pathname.split("/")[1]`); strings.Contains(logs, token) {
		t.Errorf("the page's address is in a log: %s", logs)
	}
	for _, entry := range history.Entries {
		logs += entry.URL + entry.Title
	}
	for _, secret := range []string{phrase, url.QueryEscape(phrase), key, code, passphrase} {
		if strings.Contains(logs, secret) || laptop.DiskHolds([]byte(secret)) || desktop.DiskHolds([]byte(secret)) {
			t.Errorf("%q is in a log, an address or a home", secret)
		}
	}
}

func TestASecondFolderIsEnrolledBesideTheFirst(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	o.Admin.Run("admin", "policy", "--unlock", "hub")
	o.Admin.Run("admin", "enrol", "ada", "--out", w.Path("ada.enrol"))
	own, work := newUser(t, w, "ada"), homeOf(t, w, "ada", "device-Work")
	own.Init()
	first := launch(t, w, "ada", own)
	first.press("Start it")
	first.sees("Your devices")
	w.WriteFile("ada/Lockbox/holiday", "own")

	ctx, cancel := chromedp.NewContext(first.ctx)
	defer cancel()
	b := &browser{t, w, ctx}
	b.do(phone, chromedp.Navigate(first.eval("location.href")))
	b.press("All folders")
	b.retype("Name another folder", "../up")
	b.enter()
	b.sees("letters, digits")
	b.retype("Name another folder", "Work")
	b.enter()
	b.retype("Owner phrase", b.writeDownPhrase())
	b.until(`document.getElementById("folder").value`, w.Path("ada/Lockbox-Work"))
	b.retype("Where to show", "~/Lockbox/Work")
	b.refused("part of another Lockbox folder")
	b.retype("Where to show", "~/Lockbox-Work")
	b.choose(w.WriteFile("letter", "no enrolment"))
	b.refused("ask your helpdesk")
	b.choose(w.Path("ada.enrol"))
	b.press("Set up")
	b.sees("is ready", w.Path("ada/Lockbox-Work"), "there is no recovery key")
	b.press("Go to the overview")
	work.Run("lock")
	b.sees("Locked. Nothing syncs until you unlock it")
	b.press("Unlock")
	work.Await("is on its hub", func(s api.Status) bool { return s.HubConnected && s.State == "member" })
	w.WriteFile("ada/Lockbox-Work/budget", "work")
	wantContent(t, work, "budget", "work")
	wantContent(t, own, "holiday", "own")
	b.press("Files")
	b.until(rowNames+" + document.title", "[budget]Files · Lockbox: Work")
	b.press("All folders")
	b.until(rowNames, "[Lockbox,Work]")
	b.inspect("folders")

	_, err := chromedp.Call(first.ctx, cdppage.BringToFront, cdp.Empty{})
	check(t, err)
	first.press("Files")
	first.until(rowNames, "[holiday]")
}

func TestARemovedDeviceJoinsAgainOnceItHasSeenWhatIsLost(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	old, fresh := w.Circle("desktop", "server"), w.Circle("tablet")[0]
	old[0].Put("film", proctest.Random(2<<20))
	laptop := newUser(t, w, "ada")
	laptop.Join(old[0])
	laptop.Up("--cache-size", "1MB")
	laptop.Put("note", "mine")
	laptop.Await("lacks the film", func(s api.Status) bool { return s.Safe && s.Absent == 1 })
	old[0].Run("evict", laptop.ID, "--yes")
	laptop.Await("has heard", func(s api.Status) bool { return s.State == "evicted" })

	b := launch(t, w, "ada", laptop)
	b.sees("choose “Join again”")
	b.inspect("evicted")
	b.press("Join again")
	b.retype("Invite code", fresh.Invite())
	b.do(chromedp.KeyEvent(kb.Enter))
	b.sees("has not joined yet", "lacks the content of 1 file")
	if status := laptop.Exited(); status != 0 {
		t.Errorf("the device stopped with status %d", status)
	}
	b.inspect("join-again")
	b.fill("Join all the same", " ")
	b.enter()
	b.sees("is ready")
	w.Settle(laptop, fresh)
	wantContent(t, fresh, "note", "mine")
}
