package folder

import (
	"fmt"
	"math"
	"testing"
	"time"
)

func (d *device) saveByRename(path, text string) {
	d.put("temp "+text, text)
	d.move("temp "+text, path)
}

func TestStretchesEnd(t *testing.T) {
	for _, c := range []struct {
		n             uint32
		next, stretch bool
	}{
		{1, true, true},
		{secondStretch - 1, false, true},
		{secondStretch + stretchLength - 1, false, true},
		{math.MaxUint32 - stretchLength, false, true},
		{math.MaxUint32 - 1, true, false},
		{math.MaxUint32, false, false},
	} {
		p := Place{N: c.n}
		_, next := p.Next()
		after, stretch := p.NextStretch()
		if next != c.next || stretch != c.stretch || stretch && (after.N <= c.n || after.N != after.first()) {
			t.Errorf("after %d: room for a version %v, and for a stretch %v at %d", c.n, next, stretch, after.N)
		}
	}
}

func TestFileOnAReusedLineHasNoPast(t *testing.T) {
	a, b := pair(t, "f", "g")
	line := a.stat("g").Place.Line
	a.move("g", "f")
	a.wait(time.Hour)
	since := a.clock
	a.put("new", "1")
	a.put("new", "2")
	if meet(a, b); b.stat("new").Place.Line != line {
		t.Fatal("the line was not reused")
	}
	b.wantHistory("new", "2", "1")
	b.undo(a, since)
	b.want("f=old")
}

func TestUndoAfterManySavesByRename(t *testing.T) {
	for name, save := range map[string]func(d *device, text string){
		"rename over it": func(d *device, text string) { d.saveByRename("f", text) },
		"move it aside": func(d *device, text string) {
			d.move("f", "f~")
			d.put("f", text)
			d.remove("f~")
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "f", "precious", "other")
			for i := range 100 {
				save(a, fmt.Sprint("honest ", i))
			}
			meet(a, b)
			a.wait(2 * time.Hour)
			since := a.clock
			a.move("precious", "other")
			for i := range 3 {
				save(a, fmt.Sprint("thief ", i))
			}
			meet(a, b)
			b.sweep(Retention{})
			b.undo(a, since)
			b.want("f=honest 99", "precious=old", "other=old")
		})
	}
}
