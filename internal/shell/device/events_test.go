package device

import (
	"context"
	"fmt"
	"testing"

	"lockbox/internal/replica"
	"lockbox/internal/rules/news"
	"lockbox/internal/shell/files"
)

func TestASurveyCountsOnlyWhatOthersDoToFilesThatWereHere(t *testing.T) {
	nodes := newCircle(t, "a", "b", "c")
	a, b := nodes[0], nodes[1]
	var last view
	after := func(what string, want int) {
		t.Helper()
		settle(a, b)
		var f *news.Folder
		b.eventually("was surveyed", func() bool { f = (&surveyor{d: b.Device}).folder(&last); return f != nil })
		if len(f.Changes) != want || want > 0 && f.Changes[0].Device != a.ID() {
			t.Errorf("after %s, the changes are %+v", what, f.Changes)
		}
	}
	a.evict(nodes[2].down())
	for i := range 4 {
		a.put(fmt.Sprint("dir/", i), "new", replica.Synced)
	}
	after("new files", 0)
	a.put("dir/0", "edited", replica.Synced)
	after("an edit", 1)
	_, err := a.Files().Rename(a.ctx(), "dir/1", "dir/1.locked", files.RenameOptions{})
	a.check(err)
	after("a move", 1)
	_, err = a.Files().Remove(a.ctx(), "dir/2", false)
	a.check(err)
	after("a deletion", 1)
	b.put("dir/3", "own", replica.Synced)
	after("its own edit", 0)
	a.evict(newNode(t).join(a, "d", false).down())
	after("a rewrap", 0)
	b.down().up()
	after("a restart", 0)

	a.down()
	b.put("alone", "x", replica.Saved)
	b.eventually("had one lone file", func() bool {
		f := (&surveyor{d: b.Device}).folder(&last)
		return f != nil && f.Lone.Len() == 1 && f.Waiting.Changes == 1 && f.Waiting.CutOff && !f.Waiting.Since.IsZero()
	})
}

func TestAnEventIsAnnouncedOnceAcrossRestarts(t *testing.T) {
	nodes := newCircle(t, "a", "b", "c")
	a := nodes[0]
	for _, lost := range nodes[1:] {
		a.evict(lost.down())
		a.down().up()
		var told []news.Event
		ctx, stop := context.WithCancel(a.ctx())
		a.Events().Announce(ctx, func(e news.Event) error {
			told = append(told, e)
			stop()
			return nil
		})
		if stop(); len(told) != 1 || told[0].Device != lost.ID() {
			t.Errorf("the eviction of %s was told as %+v", lost.Name(), told)
		}
	}
}
