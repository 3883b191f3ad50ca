package web

import (
	"fmt"
	"mime"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

const rowNames = `"[" + [...document.querySelectorAll("li > div:first-child > :first-child")].map(e => e.innerText) + "]"`

func TestUISearchesAndOrdersFiles(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	for i := range 5000 {
		w.WriteFile(fmt.Sprintf("tree/scans/page %d", i+1), "")
	}
	for _, name := range []string{"Zebra", "apple", "Éclair", "old/Müller’s Résumé.txt", "old/kept"} {
		w.WriteFile("tree/"+name, name)
	}
	laptop := w.Circle("laptop")[0]
	laptop.Run("put", w.Path("tree"), "t", "--wait", "saved")
	b := browse(t, w, serve(t, laptop, "ui"))
	b.press("Files")
	b.press("t/")
	b.until(rowNames, "[old/,scans/,apple,Éclair,Zebra]")
	b.press("scans/")
	b.until(rowNames, "[page 1,page 2,page 3,")

	search := func(typed string) {
		t.Helper()
		b.press("Files")
		b.fill("Search all files", typed)
		b.enter()
	}
	search("page 4321")
	b.until(rowNames, "[t/scans/page 4321]")
	search("scans")
	b.sees("1 to 100 of 5,001")
	b.press("Next")
	b.until(rowNames, "[t/scans/page 100,t/scans/page 101,")

	laptop.Run("rm", "t/old/Müller’s Résumé.txt", "--wait", "saved")
	b.press("Deleted")
	b.until(rowNames, "[t/old/Müller’s Résumé.txt]")
	b.inspect("deleted")
	laptop.Run("rm", "-r", "t/old", "--wait", "saved")
	search("resume muller's")
	b.sees("t/old/Müller’s Résumé.txt", "deleted on laptop")
	b.inspect("found")
	if kept := b.eval("location.href + document.title"); strings.Contains(kept, "muller") {
		t.Errorf("the browser's history would keep the search: %s", kept)
	}
	b.press("History of t/old/Müller")
	b.press("Bring it back")
	wantContent(t, laptop, "t/old/Müller’s Résumé.txt", "old/Müller’s Résumé.txt")
}

func TestUIShowsJoinedNamesAsWritten(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	names := []string{"👨\u200d👩\u200d👧.jpg", "نامه\u200cها.txt"}
	laptop := w.Circle("👩\u200d💻")[0]
	b := browse(t, w, serve(t, laptop, "ui"))
	b.sees(laptop.Name)
	for _, name := range names {
		laptop.Save(name, "x")
		b.press("Files")
		b.reach(name)
		_, params, err := mime.ParseMediaType(b.eval(`fetch(document.activeElement.href).then(r => r.headers.get("Content-Disposition"))`))
		if check(t, err); params["filename"] != name {
			t.Errorf("%q downloads as %q", name, params["filename"])
		}
	}
	b.lacks(`\u`)
}
