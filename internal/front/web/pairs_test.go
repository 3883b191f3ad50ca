package web

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lockbox/test/proctest"
)

func needMount(t *testing.T) {
	_, missing := exec.LookPath("fusermount3")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err = errors.Join(missing, err, device.Close()); err != nil {
		t.Skip(err)
	}
}

func TestUIResolvesTheNameOfALinkedFileThatWasPressed(t *testing.T) {
	t.Parallel()
	needMount(t)
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop := devices[0]
	laptop.Put("f", "first")
	laptop.Stop()
	laptop.Up("--mount", w.Path("mount"))
	check(t, os.Link(w.Path("mount/f"), w.Path("mount/g")))
	w.Settle(devices...)
	apart(w, laptop, devices[1], "g")
	want := map[string]string{"laptop": "desktop", "desktop": "laptop"}[laptop.Cat("g")]

	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Conflicts")
	b.press("Use the copy of g")
	b.sees("Resolved")
	wantContent(t, laptop, "g", want)
	wantContent(t, laptop, "f", "first")
}

func TestUITellsTheTruthOfIgnoredFiles(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop := devices[0]
	laptop.Put(".lockboxignore", "*.env\n")
	laptop.Put("site/page", "shared")
	laptop.Save("site/key.env", "private")
	devices[1].Run("rm", "-r", "site")
	w.Settle(devices...)

	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	b.fill("Search all", "key")
	b.enter()
	b.sees("1 found", "site/key.env", "ignored")
	laptop.Run("leave", "--yes")
	b.press("Overview")
	b.sees("out of its circle")
	b.lacks("No rule covers")
}

func TestConsoleSaysWhatItCannotCount(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	company.Circle("zoe", "laptop", "phone")
	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.fill("Any part", "zo")
	b.sees("zoe")
	b.press("zoe")
	b.press("Evict laptop")
	b.sees("Files that a device ignores", "If that member keeps only a cache")
}

func TestUIShowsNoNamesOnceTheDeviceIsLocked(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	laptop.Save("diary", "text")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	b.sees("diary")
	laptop.Run("lock")
	b.sees("This device is locked")
	if strings.Contains(b.eval("document.documentElement.outerHTML"), "diary") {
		t.Error("the name is still in the page")
	}
	laptop.Run("unlock")
	b.sees("diary")
}

func TestUIGivesBackASyncedFileWhoseNameAnIgnoredOneHas(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	laptop.Save("key.env", "shared")
	laptop.Run("rm", "key.env", "--wait", "saved")
	laptop.Save(".lockboxignore", "*.env\n")
	laptop.Save("key.env", "ignored")

	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	b.press("History of key.env")
	b.sees("7 B, saved", "deleted", "6 B, saved")
	b.reach("Download")
	b.do(chromedp.KeyEvent(kb.Tab))
	if got := b.fetch("Download"); got != "shared" {
		t.Errorf("the deleted file reads as %q", got)
	}
	b.press("Restore")
	b.sees("Restored")
	wantContent(t, laptop, "key.env", "shared")
	if listing := laptop.Run("ls"); !strings.Contains(listing, "key.ignored-here-") {
		t.Errorf("the ignored file is not beside it: %s", listing)
	}
}
