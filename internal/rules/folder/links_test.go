package folder

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// write saves a file as a program does that has it open.
func (d *device) write(path, text string) {
	open := d.stat(path)
	open.Links = d.LinksOf(open)
	d.do(func(p *Plan) error { return p.PutThrough(path, Write{Content: ref(text), Base: open}) })
}

// linked lists the sets of names that are linked on d.
func (d *device) linked() string {
	var sets []string
	for _, e := range walk(d, d.Tree, "") {
		if links := d.LinksOf(&e); links != nil {
			var names []string
			for _, name := range links.Names {
				names = append(names, d.linkPath(name.Link))
			}
			slices.Sort(names)
			sets = append(sets, strings.Join(names, "+"))
		}
	}
	slices.Sort(sets)
	return strings.Join(slices.Compact(sets), " ")
}

// play runs steps such as "a ln f g" and "meet".
func play(a, b *device, script string) {
	for step := range strings.SplitSeq(script, ", ") {
		w := strings.Fields(step)
		if w[0] == "meet" {
			meet(a, b)
			continue
		}
		d := map[string]*device{"a": a, "b": b}[w[0]]
		d.clock = max(a.clock, b.clock) + 2e9
		switch w[1] {
		case "ln":
			d.link(w[2], w[3])
		case "mv":
			d.move(w[2], w[3])
		case "rm":
			d.remove(w[2])
		case "put":
			d.put(w[2], w[3])
		case "write":
			d.write(w[2], w[3])
		case "chmod":
			d.do(func(p *Plan) error { return p.SetAttrsThrough(w[2], Attrs{Mode: new(uint32(0o700))}) })
		case "restore":
			d.restore(w[2], "")
		case "forget":
			d.sweep(Retention{Age: None})
		case "split":
			d.tidy()
		default:
			d.playOld(w[1], w[2:])
		}
	}
}

func TestLinksAreLocal(t *testing.T) {
	for script, want := range map[string]struct{ files, onA, onB string }{
		"a write g 1":                                   {"f=1 g=1", "f+g", ""},
		"a write f 1, a forget, a write g 2":            {"f=2 g=2", "f+g", ""},
		"a chmod g, a write f 1":                        {"f=1 g=1", "f+g", ""},
		"a ln g h, a rm f, a write h 1":                 {"g=1 h=1", "g+h", ""},
		"a put g 1":                                     {"f=old g=1", "", ""},
		"a put g old":                                   {"f=old g=old", "", ""},
		"a put h 1, a mv h f":                           {"f=1 g=old", "", ""},
		"a put h 1, a mv f h, a write g 2":              {"g=2 h=2", "g+h", ""},
		"a mv f f~, a put f 1, a write g 2":             {"f=1 f~=2 g=2", "f~+g", ""},
		"b write f 1":                                   {"f=1 g=old", "", ""},
		"b chmod f":                                     {"f=old g=old", "", ""},
		"a ln f h, b write f 1, meet, a write g 2":      {"f=1 g=2 h=2", "g+h", ""},
		"b mv f h, b mv g i, meet, a write h 1":         {"h=1 i=1", "h+i", ""},
		"b rm f, meet, a write g 1":                     {"g=1", "", ""},
		"b ln g h":                                      {"f=old g=old h=old", "f+g", "g+h"},
		"b ln g h, b write h 1":                         {"f=old g=1 h=1", "", "g+h"},
		"a write f 1, b write g 2":                      {"f=1 g=2 g~A=1", "", ""},
		"b write g 2, a write f 1":                      {"f=1 g=1 g~B=2", "f+g", ""},
		"a rm f, b rm g":                                {"", "", ""},
		"a mv f new, b ln f tmp, b mv tmp extra":        {"extra=old g=old new=old", "g+new", "extra+new"},
		"a write f 1, a rm g, a write f 2, a restore g": {"f=2 g=1", "", ""},
	} {
		t.Run(script, func(t *testing.T) {
			a, b := pair(t, "f")
			play(a, b, "a ln f g, meet, "+script+", meet")
			a.Tree = reloaded(a.Tree)
			a.want(strings.Fields(want.files)...)
			if a.linked() != want.onA || b.linked() != want.onB || a.fromCheckpoint("A").linked() != want.onA {
				t.Errorf("A has the links %q, and B %q", a.linked(), b.linked())
			}
		})
	}
}

func TestLinksHaveALimit(t *testing.T) {
	a, _ := pair(t, "f")
	for i := range MaxLinks - 1 {
		a.link("f", fmt.Sprint(i))
	}
	if err := a.try(func(p *Plan) error { return p.Link("7", "more", nil) }); !errors.Is(err, syscall.EMLINK) {
		t.Errorf("one more gave %v", err)
	}
}

func TestDeletedLinkTakesNoRoomInHistory(t *testing.T) {
	a, b := pair(t, "f")
	play(a, b, "a ln f g, a rm f, meet")
	if kept := b.Keepsakes(); len(kept) != 1 || kept[0].Cost != 0 {
		t.Errorf("history has %+v", kept)
	}
}
