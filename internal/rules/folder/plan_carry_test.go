package folder

import (
	"testing"
	"time"
)

func TestANewCircleHasWhatShowedThoughItsDeletionWasParked(t *testing.T) {
	a, b := pair(t, "u/a", "u/sub/b")
	a.mark("u")
	b.pull(a)
	a.stamping(func(p *Plan) error { return p.Put("u/c", Write{Content: ref("new")}) })
	b.stamping(func(p *Plan) error { return p.Remove("u", true) })
	a.pull(b)
	drafts := a.Carriers(func(*Version) *Version { return nil }, func(*Version) bool { return false })
	for i := range drafts {
		if err := drafts[i].Validate(); err != nil {
			t.Fatalf("%+v: %v", drafts[i].Meta, err)
		}
	}
	founder := newDevice(t, "A")
	founder.commit(drafts)
	founder.want("u/", "u/.lockboxunit=marker", "u/a=old", "u/c=new", "u/sub/", "u/sub/b=old")
}

func TestANewCircleKeepsTheOrderOfSidesThatWerePutBack(t *testing.T) {
	a, b := pair(t, "f")
	play(a, b, "a put f ours, b put f theirs, meet")
	want := a.stat("f").Content
	for _, path := range []string{"f", a.copyPath()} { // as the copy of a unit writes them
		a.wait(time.Second)
		a.commit([]Draft{a.stat(path).Version.Restate()})
	}
	founder := newDevice(t, "A")
	founder.commit(a.Carriers(func(*Version) *Version { return nil }, func(*Version) bool { return false }))
	if before, after := a.stat("f").Content, founder.stat("f").Content; before != want || after != want {
		t.Errorf("f had %v, then %v, and has %v", want, before, after)
	}
}
