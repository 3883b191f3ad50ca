package figures

import (
	"testing"
	"testing/fstest"
)

func TestFillShowsEveryRunAndEveryFailure(t *testing.T) {
	file := func(s string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(s)} }
	runs := fstest.MapFS{
		"idle.1.new.json": file(`{"Program":"new","Round":1,"Report":{"figures":[{"row":"idle","name":"memory","unit":"MiB","lockbox":30,"syncthing":100}]}}`),
		"idle.2.new.json": file(`{"Program":"new","Round":2,"Report":{"figures":[{"row":"idle","name":"memory","unit":"MiB","lockbox":41.26,"syncthing":90}]}}`),
		"idle.1.old.json": file(`{"Program":"old","Round":1,"Report":{"failed":{"idle":"it stopped"}}}`),
	}
	got, err := Fill("a\n<!-- table bulk -->\nstale\n<!-- end -->\n<!-- table wifi -->\nkept\n<!-- end -->\n", runs, []Program{"x/new", "x/old"})
	want := "a\n<!-- table bulk -->\n| | new | old | Syncthing |\n|---|---|---|---|\n" +
		"| `idle`: memory, MiB | 30.0, 41.3 |  | 100, 90.0 |\n| `idle`: runs that failed |  | round 1 |  |\n" +
		"<!-- end -->\n<!-- table wifi -->\nkept\n<!-- end -->\n"
	if err != nil || got != want {
		t.Errorf("got %v and\n%s\nwant\n%s", err, got, want)
	}
}
