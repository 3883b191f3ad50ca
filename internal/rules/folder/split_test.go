package folder

import (
	"slices"
	"strings"
	"testing"
)

func (d *device) split() {
	for _, id := range d.Unsplit() {
		_ = d.Split(id, func(*Version) bool { return true }, func(drafts []Draft) error {
			d.commit(drafts)
			return nil
		})
	}
}

// playOld changes the file that has the first of some names as format 3 did.
func (d *device) playOld(op string, args []string) {
	e := d.stat(args[0])
	h := d.headsOf(e.Version.File)
	body, now := h.bodies()[0], h.merge()
	draft := Draft{Meta: now.moved.Meta}
	names, lost := h.names(), draft.extra().Old.Lost
	draft.Role, draft.Content = Move, body.Content
	victims := now.tweaks
	switch {
	case op == "oldwrite":
		draft.Role, draft.Content, victims = Edit, ref(args[1]), h
	case op == "oldln":
		names = append(names, Link{e.Parent, args[1]})
	case op == "oldrm" && len(names) > len(args):
		names = slices.DeleteFunc(names, func(l Link) bool { return l == e.link() })
		draft.Moves += oneMove
		lost = append([]NameValue[uint32]{{e.link().hash(), draft.Moves}}, lost...)
	default:
		draft, victims = Draft{}, h
	}
	if draft.replace(victims); !draft.IsStrike() {
		draft.setName(names[0])
		draft.editExtra(func(x *Extra) { x.Old = OldNames{Further: names[1:], Lost: lost} })
	}
	if draft.Role == Move {
		draft.Needs = append(draft.Needs, body.Dot)
	}
	d.commit([]Draft{draft})
}

func TestOldLinksBecomeSeparateFiles(t *testing.T) {
	for script, want := range map[string]string{
		"meet, a write f 1":                                               "f=1 g=old",
		"meet, a mv g h, b chmod f":                                       "f=old h=old",
		"a write f 1, b write g 2":                                        "f=1 g=2",
		"a write f 1, a rm g, a forget, b split":                          "f=1",
		"a mv f h, b write f 1":                                           "g=old h=1",
		"a oldwrite f 1, b oldwrite g 2":                                  "f=2 f~A=1 g=2 g~A=1",
		"a oldwrite f 1, a split, b oldwrite g 2, b split":                "f=2 f~A=1 g=2 g~A=1",
		"a oldwrite f 1, b oldwrite g 2, meet, a write g 3":               "f=2 f~A=1 g=3 g~A=1",
		"a split, b oldwrite g 1, b oldwrite g 2":                         "f=2 g=2",
		"a split, b oldwrite g 1, b forget, b split":                      "f=1 g=1",
		"a write f 1, b oldwrite g 2, b split":                            "f=2 f~A=1 g=2",
		"a oldln f h, b oldln f i":                                        "f=old g=old h=old i=old",
		"a split, b oldrm g":                                              "f=old",
		"a split, b oldrm f":                                              "g=old",
		"a split, b oldrm f g":                                            "",
		"a split, a forget, b oldrm f, b oldrm g, b forget":               "",
		"a split, b oldwrite f 1, b oldrm g":                              "f=1",
		"a split, b oldln f h, b oldrm g":                                 "f=old h=old",
		"a split, b oldln f h, b oldrm f, b split, b forget":              "g=old h=old",
		"a split, b oldrm g, b oldln f g, b split":                        "f=old g=old",
		"a split, b split, b rm f, b forget":                              "g=old",
		"a write g 1, b oldrm f g":                                        "g=1",
		"a mv g h, b oldrm f g":                                           "h=old",
		"a split, b oldln f h":                                            "f=old g=old h=old",
		"a oldwrite f 1, a oldrm g, meet, a mv f h":                       "h=1",
		"a oldrm f, a oldwrite g 1, meet, a mv g h":                       "h=1",
		"a oldrm f, meet, a mv g h":                                       "h=old",
		"a oldrm g, a oldwrite f 1, a split, b oldln f h":                 "f=1 g=1 h=1",
		"a oldwrite f 1, a oldrm g, a oldwrite f 2, meet, b restore g":    "f=2 g=1",
		"a oldwrite f 1, a oldwrite f 2, meet, b restore g":               "f=2 g=1",
		"a oldwrite f 1, a oldwrite f 2, meet, b restore f":               "f=1 g=2",
		"a oldrm f g, meet, b restore g, b restore f, b write f 1":        "f=1 g=old",
		"a oldrm f, a oldrm g, meet, b restore g, b restore f":            "f=old g=old",
		"meet, a rm f, a rm g, meet, b restore f, b restore g, b put f 1": "f=1 g=old",
	} {
		t.Run(script, func(t *testing.T) {
			a, b := pair(t, "f")
			play(a, b, "a oldln f g")
			b.pull(a)
			b.want("f=old", "g=old")
			play(a, b, script+", meet")
			a.want(strings.Fields(want)...)
			a.fromCheckpoint("C").want(strings.Fields(want)...)
			if a.HasUnsplit() || a.linked()+b.linked() != "" {
				t.Error("some names are still linked")
			}
		})
	}
}

func TestOldIndexIsSearchedForLinks(t *testing.T) {
	a, b := pair(t, "f")
	play(a, b, "a oldln f g")
	a.Tree = reloaded(a.Tree)
	kept := a.Unsplit()
	clear(a.unsplit)
	a.rows.Delete(string(unsplitRow))
	if a.loadUnsplit(); len(kept) != 1 || !slices.Equal(a.Unsplit(), kept) {
		t.Errorf("found %v, and kept %v", a.Unsplit(), kept)
	}
}

func TestFileThatCannotBeSplitYetTakesNoChange(t *testing.T) {
	a, b := pair(t, "f", "plain")
	play(a, b, "a oldln f g")
	if err := a.Split(a.Unsplit()[0], func(*Version) bool { return false }, nil); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"f", "g", "plain"} {
		p := a.At(DirID{}).Plan(a.rand, a.clock)
		if err := p.Remove(name, false); err != nil || a.ChangesUnsplit(p.Drafts) != (name != "plain") {
			t.Errorf("removing %s is misjudged: %v", name, err)
		}
	}
}

func TestTimeBeforeTheUpgradeHasEveryOldName(t *testing.T) {
	for _, script := range []string{"b oldwrite f junk", "b oldrm f g", "b oldrm g", "b oldrm f, b oldwrite g junk"} {
		for _, how := range []string{"restore", "undo"} {
			t.Run(how+" "+script, func(t *testing.T) {
				a, b := pair(t, "f")
				play(a, b, "a oldln f g")
				b.pull(a)
				then := max(a.clock, b.clock)
				b.clock = then + 1
				play(a, b, script+", meet")
				if how == "restore" {
					a.do(func(p *Plan) error { return p.RestoreAt("/", then) })
				} else if report := a.undo(b, then+1); !slices.Contains(report, Undone{"g", Restored, ""}) {
					t.Errorf("it lists %v", report)
				}
				play(a, b, "meet")
				a.want("f=old", "g=old")
			})
		}
	}
}

func TestTimeBeforeTheUpgradeHasNoLaterName(t *testing.T) {
	for _, c := range []struct{ before, after, want string }{
		{"meet", "b oldln f g", "f=old"},
		{"meet", "b oldln f g, b oldln f h, b oldrm f", "f=old"},
		{"meet", "b oldln f g, b oldwrite f junk", "f=old"},
		{"a oldln f g", "b oldln f h", "f=old g=old"},
		{"a oldln f g", "b oldln f h, b oldrm g", "f=old g=old"},
		{"a oldln f g", "b oldln f h, b oldrm f", "f=old g=old"},
	} {
		for _, how := range []string{"restore, a split", "restore, b split", "undo, a split", "undo, b split"} {
			t.Run(c.before+", "+c.after+", "+how, func(t *testing.T) {
				a, b := pair(t, "f")
				play(a, b, c.before)
				b.pull(a)
				then := max(a.clock, b.clock)
				play(a, b, c.after)
				a.pull(b)
				how, split, _ := strings.Cut(how, ", ")
				if play(a, b, split+", meet"); how == "restore" {
					a.do(func(p *Plan) error { return p.RestoreAt("/", then) })
				} else {
					before := walk(t, a.Tree, "")
					if err := CheckReport(a.undo(b, then+1), before, walk(t, a.Tree, "")); err != nil {
						t.Error(err)
					}
				}
				play(a, b, "meet")
				a.want(strings.Fields(c.want)...)
			})
		}
	}
}

func TestUndoLeavesTheFilesThatTheDeviceHasOnlySplit(t *testing.T) {
	a, b := pair(t, "f")
	play(a, b, "a oldln f g")
	b.pull(a)
	then := max(a.clock, b.clock)
	b.clock = then + 1
	play(a, b, "a split, b split")
	a.pull(b)
	a.undo(b, then+1)
	play(a, b, "meet")
	a.want("f=old", "g=old")
}
