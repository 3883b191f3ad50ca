package web

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lockbox/test/proctest"
)

var shots = flag.String("shots", "", "save screenshots in this directory")

func TestMain(m *testing.M) { proctest.Main(m) }

// hostile is a name that would break out of an element or an attribute.
const hostile = `"'><img id=injected src=x onerror=alert(1)>`

func check(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// serve runs a command that serves a page, and returns the page's address.
func serve(t *testing.T, n *proctest.Node, args ...string) string {
	cmd := n.Command(t.Context(), append(args, "--json")...)
	cmd.Stderr = t.Output()
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // killed as the test's context ends
	var printed struct{ URL string }
	check(t, json.NewDecoder(out).Decode(&printed))
	return printed.URL
}

// A browser is Chromium, at a phone's size, worked by keyboard unless a test is about the mouse.
type browser struct {
	t     *testing.T
	world *proctest.World
	ctx   context.Context
}

var phone = chromedp.EmulateViewport(390, 600)

func browse(t *testing.T, w *proctest.World, url string) *browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on the PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancel := context.WithTimeout(context.Background(), 3*proctest.Patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	messages, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for m, err := range messages {
			if err == nil && (m.IsException() || m.Source == "security") {
				t.Errorf("the browser complains: %v", m)
			}
		}
	}()
	t.Cleanup(func() { cancel(); <-read })
	b := &browser{t, w, ctx}
	b.do(phone, chromedp.Navigate(url))
	return b
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	check(b.t, chromedp.Do(b.ctx, steps...))
}

func (b *browser) eval(script string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
	check(b.t, err)
	return value
}

// until waits for a script to give something that holds want.
func (b *browser) until(script, want string) {
	b.t.Helper()
	b.world.Eventually("the page shows "+want, func() error {
		got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.readyState == "complete" ? `+script+` : ""`))
		if err == nil && !strings.Contains(got, want) {
			err = fmt.Errorf("it has %q", got)
		}
		return err
	})
}

func (b *browser) sees(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until("document.body.innerText", text)
	}
}

// lacks checks what the page shows now.
func (b *browser) lacks(texts ...string) {
	b.t.Helper()
	shown := b.eval("document.body.innerText")
	for _, text := range texts {
		if strings.Contains(shown, text) {
			b.t.Errorf("the page shows %q in %q", text, shown)
		}
	}
}

// inView waits until the whole of an element is on the screen.
func (b *browser) inView(selector string) {
	b.t.Helper()
	b.until(fmt.Sprintf(`(r => r?.height && r.top >= 0 && r.bottom <= innerHeight ? "in view" : JSON.stringify(r ?? null))(
		document.querySelector(%q)?.getBoundingClientRect())`, selector), "in view")
}

const focused = `(e => e == document.body ? "" : e.ariaLabel ?? e.labels?.[0]?.innerText ?? e.innerText)(document.activeElement)`

// reach tabs to the first control whose label starts with label, and counts the tabs.
func (b *browser) reach(label string) int {
	b.t.Helper()
	for tabs := range 200 {
		if strings.HasPrefix(b.eval(focused), label) {
			return tabs
		}
		b.do(chromedp.KeyEvent(kb.Tab))
	}
	b.t.Fatalf("Tab never reaches %q in %q", label, b.eval("document.body.innerText"))
	return 0
}

// enter presses Enter, and waits for the page that it leads to.
func (b *browser) enter() {
	b.t.Helper()
	b.eval(`window.old = "old"`)
	b.do(chromedp.KeyEvent(kb.Enter))
	b.until(`window.old ?? "new"`, "new")
}

func (b *browser) press(label string) {
	b.t.Helper()
	b.reach(label)
	b.enter()
}

// doubleClick clicks a button, and clicks the same spot again once the next page is there.
func (b *browser) doubleClick(label string) {
	b.t.Helper()
	b.reach(label)
	var x, y float64
	_, err := fmt.Sscan(b.eval(`(r => (r.x + r.width/2) + " " + (r.y + r.height/2))(document.activeElement.getBoundingClientRect())`), &x, &y)
	check(b.t, err)
	b.eval(`window.old = "old"`)
	b.do(chromedp.MouseClickXY(x, y))
	b.until(`window.old ?? "new"`, "new")
	// Wherever the new page has put its first button, that is what the second click finds.
	_, err = fmt.Sscan(b.eval(`(e => { e.scrollIntoView(); const r = e.getBoundingClientRect(); return (r.x + r.width/2) + " " + (r.y + r.height/2) })(
		document.querySelector("li button"))`), &x, &y)
	check(b.t, err)
	b.eval(`addEventListener("submit", () => sessionStorage.sent = "sent") ?? ""`)
	b.do(chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
	if b.eval(`sessionStorage.sent ?? ""`) != "" {
		b.t.Fatalf("the second click on %q sent another form", label)
	}
}

// pressTwice sends a form twice, as a double click does when the answer is slow.
func (b *browser) pressTwice(label string) {
	b.t.Helper()
	b.reach(label)
	b.eval(`fetch(document.activeElement.form.action, {method: "POST"}).then(() => "")`)
	b.enter()
}

func (b *browser) fill(label, text string) {
	b.t.Helper()
	b.reach(label)
	b.do(chromedp.KeyEvent(text))
}

// fetch returns what the link with a label leads to.
func (b *browser) fetch(label string) string {
	b.t.Helper()
	b.reach(label)
	return b.eval(`fetch(document.activeElement.href).then(r => r.text())`)
}

// inspect checks that no name became markup, and that the page fits a phone.
func (b *browser) inspect(name string) {
	b.t.Helper()
	defer b.do(phone)
	for _, width := range []int64{340, 900} {
		b.do(chromedp.EmulateViewport(width, 600))
		if fault := b.eval(`document.getElementById("injected") ? "has a name as markup" :
			document.documentElement.scrollWidth > innerWidth ? "scrolls sideways" : ""`); fault != "" {
			b.t.Errorf("at %d pixels, %s %s", width, name, fault)
		}
		if *shots != "" {
			png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
			check(b.t, err)
			check(b.t, os.WriteFile(filepath.Join(*shots, fmt.Sprintf("%s-%d.png", name, width)), png, 0o644))
		}
	}
}

// retype replaces what a field has.
func (b *browser) retype(label, text string) {
	b.t.Helper()
	b.reach(label)
	b.eval(`document.activeElement.select() ?? ""`)
	_, err := chromedp.Call(b.ctx, input.InsertText, input.InsertTextParams{Text: text})
	check(b.t, err)
}
