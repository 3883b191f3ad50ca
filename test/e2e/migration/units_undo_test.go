//go:build linux

package migration

import (
	"maps"
	"strings"
	"testing"
	"time"

	"lockbox/test/proctest"
)

func TestAnUndoDeletesNothingThatFormat3MovedAcrossAUnitsEdge(t *testing.T) {
	if *format3 == "" {
		t.Skip("it needs -format3")
	}
	for name, move := range map[string][2]string{
		"a directory in":  {"photos", "n.pages/photos"},
		"a file in":       {"photos/1", "n.pages/1"},
		"a directory out": {"n.pages/data", "data"},
		"a file out":      {"n.pages/body", "body"},
		"the unit itself": {"n.pages", "m.pages"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := proctest.New(t)
			a, b := w.Node("a"), w.Node("b")
			a.Program, b.Program = *format3, *format3
			a.Init()
			a.Up()
			b.Join(a)
			b.Up()
			want := map[string]string{"photos/1": "wedding", "n.pages/body": "text", "n.pages/data/2": "figure"}
			for path, text := range want {
				a.Run("put", w.WriteFile("source", text), path)
			}
			w.Settle(a, b)
			since := time.Now().Format(time.RFC3339Nano)
			b.Run("mv", move[0], move[1])
			w.Settle(a, b)
			b.Stop()
			a.Stop()
			a.Program, b.Program = w.Binary, w.Binary
			a.Up()
			b.Up()
			w.Settle(a, b)
			texts := func() map[string]string {
				all := map[string]string{}
				for _, e := range list(a) {
					if e.Size > 0 {
						all[e.Path] = a.Cat(e.Path)
					}
				}
				return all
			}
			moved := texts()
			undo := a.Try(nil, "restore", "--device", "b", "--since", since)
			if got := texts(); undo.Status == 0 || !strings.Contains(undo.Stdout, move[0]) || !maps.Equal(got, moved) {
				t.Fatalf("the undo gives %v, and leaves %q of %q", undo, got, moved)
			}
			a.Run("restore", "/", "--at", since)
			a.Run("restore", "--device", "b", "--since", since)
			if got := texts(); !maps.Equal(got, want) {
				t.Errorf("a restore and another undo leave %q, want %q", got, want)
			}
		})
	}
}
