package web

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

const askedAgain = "has changed since the page was drawn"

// apart has two devices each save their own name in some files, with no contact.
func apart(w *proctest.World, a, b *proctest.Node, files ...string) {
	b.Stop()
	for _, file := range files {
		a.Save(file, a.Name)
	}
	a.Stop()
	b.Up()
	for _, file := range files {
		b.Save(file, b.Name)
	}
	a.Up()
	w.Settle(a, b)
}

func wantContent(t *testing.T, n *proctest.Node, file, want string) {
	t.Helper()
	if got := n.Cat(file); got != want {
		t.Fatalf("%s has %q, want %q", file, got, want)
	}
}

func TestUIResolvesOnlyTheConflictThatWasShown(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	apart(w, laptop, desktop, "a", "b", "c", "d")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Conflicts")

	b.doubleClick("Use the copy of a")
	b.pressTwice("Use the copy of b")
	b.sees("Resolved")
	if left := laptop.Status().Conflicts; left != 2 {
		t.Fatalf("%d conflicts are left", left)
	}

	desktop.Put("c", "unseen")
	w.Settle(devices...)
	b.press("Use the copy of c")
	b.sees(askedAgain, "File from desktop · 6 B")
	b.inView("#refusal")
	b.inspect("stale")
	wantContent(t, laptop, "c", "unseen")
	b.press("Use the copy of c")
	wantContent(t, laptop, "c", "laptop")

	b.press("Drop the copy of d")
	b.press("Files")
	b.press("History of d")
	b.until(`document.querySelector("li").innerText`, "current")
	b.lacks("deleted", "Bring it back")
	b.inspect("dropped")
}

func TestUIRestoresOnlyOverWhatWasShown(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	for _, content := range []string{"one", "two", "three"} {
		laptop.Put("f", content)
	}
	laptop.Run("rm", "f")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Deleted")
	b.press("History of f")
	b.pressTwice("Bring it back")
	b.sees("Restored")
	wantContent(t, laptop, "f", "three")

	change := func(content string) {
		w.Settle(devices...)
		desktop.Put("f", content)
		w.Settle(devices...)
	}
	change("unseen")
	b.press("Restore the version")
	b.sees(askedAgain)
	wantContent(t, laptop, "f", "unseen")
	b.doubleClick("Restore the version")
	wantContent(t, laptop, "f", "three")

	laptop.Run("rm", "f")
	b.do(chromedp.Reload())
	change("made again")
	b.press("Bring it back")
	b.sees(askedAgain)
	wantContent(t, laptop, "f", "made again")
}

func TestUIRemovesAndUndoesOnlyWhatWasShown(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "lost", "desktop")
	laptop := devices[0]
	devices[1].Put("one", "x")
	devices[1].Put("two", "x")
	w.Settle(devices...)
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Remove lost")
	b.fill("Owner phrase", "not the phrase")
	b.enter()
	b.sees("was not removed")
	b.inView("#refusal")
	b.inView("#phrase")
	b.until(focused, "Owner phrase")
	b.inspect("remove-wrong-phrase")

	laptop.Run("evict", "desktop", "--yes")
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	b.sees("was not removed", askedAgain, "One member would be left")
	if members := laptop.Status().Members; len(members) != 2 {
		t.Fatalf("the members are %v", members)
	}
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()

	b.press("Undo changes by lost")
	b.eval(`document.getElementById("since").value = "2020-01-01T00:00"`)
	b.press("Show what would change")
	laptop.Run("rm", "one", "--wait", "saved")
	b.press("Undo them")
	b.sees(askedAgain, "1 change")
	wantContent(t, laptop, "two", "x")
}

func TestUISendsThePhraseOnlySealed(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Add a device")
	b.fill("Owner phrase", laptop.Phrase)
	b.eval(`addEventListener("formdata", (e) => sessionStorage.setItem("sent", [...e.formData.values()].join())) ?? ""`)
	b.enter()
	b.reach("Invite code")
	if sent := b.eval(`sessionStorage.getItem("sent")`); !strings.HasPrefix(sent, "sealed:") || strings.Contains(sent, laptop.Phrase) {
		t.Errorf("the browser sent %q", sent)
	}

	b.press("Overview") // A browser that cannot seal must still be of use.
	b.press("Add a device")
	b.eval(`Object.defineProperty(crypto, "subtle", { value: undefined }) && ""`)
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	b.reach("Invite code")
}

func TestUIFollowsAnInvite(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("MacBook Pro")[0]
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Add a device")
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	const shown = `document.getElementById("code").innerText`
	code := b.eval(shown)
	if b.do(chromedp.Reload()); b.eval(shown) != code || strings.Contains(b.eval("location.href"), code[len(code)-16:]) {
		t.Errorf("after a reload of %s the code is %s, not %s", b.eval("location.href"), b.eval(shown), code)
	}
	b.reach("Copy the code")
	b.do(chromedp.KeyEvent(kb.Enter))
	b.sees("Copied.")
	b.eval(`getSelection().removeAllRanges() ?? ""`)
	b.reach("Invite code")
	b.until("String(getSelection())", code)

	second := w.Node("second")
	second.Run("join", code, "--name", "MacBook Pro")
	second.Up()
	label := "MacBook Pro (" + second.Status().Device[:12] + ", joined "
	b.sees(label, "has joined. It is online.")
	b.lacks(code)
	b.inspect("joined")

	second.Put("f", "x")
	b.press("Circle")
	b.sees("Added "+label, "Founded on MacBook Pro ("+laptop.ID[:12])
	b.press("Files")
	b.press("History of f")
	b.sees("on " + label)
	b.press("Overview")
	b.press("Remove " + label)
	b.sees("Remove " + label)
	b.fill("Owner phrase", laptop.Phrase)
	b.enter()
	b.sees("evicted by MacBook Pro (" + laptop.ID[:12])
}

// An edit may arrive between a form's check and its change.
func TestTheDeviceChecksAFormsVersionAgain(t *testing.T) {
	t.Parallel()
	laptop := proctest.New(t).Circle("laptop")[0]
	ctx, client := t.Context(), laptop.API
	seen, err := client.Change(saved).Put(ctx, "f", strings.NewReader("seen"))
	check(t, err)
	laptop.Save("f", "unseen")
	for _, version := range []string{seen.Version, ""} {
		if _, err := client.Change(saved).If(version).Restore(ctx, "f", seen.Version); !api.IsStale(err) {
			t.Errorf("restoring over %q: %v", version, err)
		}
	}
	wantContent(t, laptop, "f", "unseen")

	laptop.Save("copy", "copy")
	_, err = client.Change(saved).MoveOver(ctx, "copy", "f", seen.Version)
	if check(t, err); laptop.Status().Conflicts != 1 {
		t.Error("the unseen edit was replaced")
	}
}
