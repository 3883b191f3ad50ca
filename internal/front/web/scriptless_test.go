package web

import (
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"lockbox/test/proctest"
)

func TestWithoutScriptsANewPageTakesNoSecondClick(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("laptop", "desktop")
	apart(w, devices[0], devices[1], "a")
	url := serve(t, devices[0], "ui")
	b := browse(t, w, url)
	_, err := chromedp.Call(b.ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: true})
	check(t, err)
	b.do(chromedp.Navigate(url + "conflicts"))

	const clicks = `getComputedStyle(document.querySelector("li button")).pointerEvents`
	b.until(clicks, "auto")
	// Putting the button in again starts its time anew, however slow this machine is.
	if got := b.eval(`(e => e.parentNode.append(e))(document.querySelector("li button")) ?? ` + clicks); got != "none" {
		t.Errorf("a button that has just appeared has pointer-events: %s", got)
	}
}
