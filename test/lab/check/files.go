package check

import (
	"maps"
	"slices"
	"time"

	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// folder returns the final folder of the first member that reported one.
func (s *story) folder() (*record.Final, int) {
	for _, slot := range s.members {
		if final := s.devices[slot].final; final != nil {
			return final, slot
		}
	}
	return &record.Final{}, plan.Admin
}

// checkKept: a content may be absent from the final folder only if a deletion,
// a kept replacement or the loss of a device explains it.
func (s *story) checkKept() {
	kept := s.keptContents()
	founderStays := false
	for slot := range s.Founders {
		founderStays = founderStays || !s.lostSince(slot, 0)
	}
	for k, content := range s.setup {
		if !kept[content] && founderStays && !s.blind[k] {
			s.fail(Kept, "the setup file %s is lost", plan.Path(k))
		}
	}
	for _, o := range s.ops {
		if o.saved() && o.Bytes > 0 && !kept[o.began.Content] && !s.excused(o) {
			s.fail(Kept, "what %s wrote is lost (synced: %t)", s.describe(o), o.synced != nil)
		}
	}
}

func (s *story) keptContents() map[record.Hash]bool {
	// replaced maps a content to those that it replaced, and 0 to the deleted.
	replaced := map[record.Hash][]record.Hash{}
	for _, o := range s.ops {
		if o.began == nil {
			continue
		}
		// A save that was cut short may have taken effect. One that failed did
		// not, or else its content is there to show it.
		if o.saved() || o.done == nil || o.Bytes > 0 {
			replaced[o.began.Content] = append(replaced[o.began.Content], o.began.Base)
		}
		for _, later := range o.next {
			replaced[later.began.Content] = append(replaced[later.began.Content], o.began.Content)
		}
	}
	final, _ := s.folder()
	kept := map[record.Hash]bool{}
	for queue := append(slices.Collect(maps.Values(final.Files)), 0); len(queue) > 0; queue = queue[1:] {
		if content := queue[0]; !kept[content] {
			kept[content] = true
			queue = append(queue, replaced[content]...)
		}
	}
	return kept
}

func (s *story) excused(o *operation) bool {
	switch {
	case s.Role(o.Slot, o.Due) == plan.Thief || s.blind[s.familyOf(o.Path)]:
		return true
	case o.synced == nil:
		return s.lostSince(o.Slot, o.began.At) || s.killedSince(o.Slot, o.began.At)
	}
	return !slices.ContainsFunc(o.synced.Holders, func(slot int) bool { return !s.lostSince(slot, o.synced.At) })
}

// checkHonest: synced is never said too early, and reads return only whole
// contents that someone wrote.
func (s *story) checkHonest() {
	written := map[record.Hash]bool{}
	for _, content := range s.setup {
		written[content] = true
	}
	for _, o := range s.ops {
		if o.began != nil && o.Bytes > 0 {
			written[o.began.Content] = true
		}
		if o.synced == nil {
			continue
		}
		reached := func(slot int) bool { return s.couldHold(o, slot) }
		if o.began == nil || !slices.ContainsFunc(o.synced.Holders, reached) {
			s.fail(Honest, "%s was called synced at %v, on %v, before its device had reached another holder", s.describe(o), o.synced.At, o.synced.Holders)
		}
	}
	for _, e := range s.events {
		if e.Kind == record.Read && !written[e.Content] && !s.blind[s.familyOf(s.op(e).Path)] {
			s.fail(Honest, "%s read bytes that nobody wrote", s.describe(s.op(e)))
		}
	}
	if final, slot := s.folder(); len(s.blind) == 0 {
		for path, content := range final.Files {
			if !written[content] {
				s.fail(Honest, "%s ends with bytes in %q that nobody wrote", s.Name(slot), path)
			}
		}
	}
}

// couldHold reports whether a save could have got to another device before it
// was called synced. The network keeps to the plan exactly. Kills and pauses
// may come late, so for those the record counts.
func (s *story) couldHold(o *operation, slot int) bool {
	if slot == o.Slot || slot < 0 || slot >= s.Devices {
		return false
	}
	d := &s.devices[slot]
	moments := s.Moments(o.began.At, o.synced.At)
	for _, e := range d.events {
		if e.Kind == record.Up && o.began.At < e.At && e.At <= o.synced.At+clockSlack {
			moments = append(moments, e.At)
		}
	}
	return slices.ContainsFunc(moments, func(t time.Duration) bool {
		return !s.Cut(o.Slot, slot, t) && (d.upAt(t) || d.upAt(t-clockSlack))
	})
}

// clockSlack allows for the clocks of two machines, and for what was on the wire.
const clockSlack = 100 * time.Millisecond

func (d *device) upAt(t time.Duration) bool {
	var last *record.Event
	for _, e := range d.events {
		if (e.Kind == record.Up || e.Kind == record.Down) && e.At <= t && (last == nil || e.At >= last.At) {
			last = e
		}
	}
	return last != nil && last.Kind == record.Up
}

// checkSame: members end with one folder, in which a file that only one
// untroubled device changed is as that device left it.
func (s *story) checkSame() {
	final, first := s.folder()
	for _, slot := range s.members {
		switch other := s.devices[slot].final; {
		case other == nil:
			s.fail(Same, "%s reported no final folder", s.Name(slot))
		case other.Err != "":
			s.fail(Same, "%s cannot give its final folder: %s", s.Name(slot), other.Err)
		case !maps.Equal(other.Files, final.Files):
			s.fail(Same, "%s and %s end with different folders, as at %q", s.Name(first), s.Name(slot), difference(final.Files, other.Files))
		}
	}
	copied := map[string]bool{}
	for _, of := range final.Copies {
		copied[of] = true
	}
	for k, want := range s.soleWriters() {
		if path := plan.Path(k); final.Files[path] != want || copied[path] {
			s.fail(Same, "%s was changed by one device, which left it as %v, but ends as %v (conflict copy: %t)", path, want, final.Files[path], copied[path])
		}
	}
}

func difference(a, b map[string]record.Hash) string {
	paths := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	return slices.Min(slices.DeleteFunc(paths, func(path string) bool {
		x, inA := a[path]
		y, inB := b[path]
		return inA == inB && x == y
	}))
}

// soleWriters returns how each path should end, 0 meaning absent, for the
// files that a single device changed, which was never lost or killed.
func (s *story) soleWriters() map[int]record.Hash {
	troubled := make([]bool, s.Devices)
	for slot := range troubled {
		joined := s.Moments(0, s.End)
		joined = slices.DeleteFunc(joined, func(t time.Duration) bool { return s.Role(slot, t) == plan.Absent })
		troubled[slot] = len(joined) == 0 || s.lostSince(slot, joined[0]) || s.killedSince(slot, 0)
	}
	writer, exempt := map[int]int{}, maps.Clone(s.blind)
	want := map[int]record.Hash{}
	for _, o := range s.ops {
		if o.began == nil {
			continue
		}
		family := s.familyOf(o.Path)
		if slot, changed := writer[family]; changed && slot != o.Slot || troubled[o.Slot] || !o.saved() {
			exempt[family] = true
		}
		writer[family] = o.Slot
		if want[o.Path] = o.began.Content; o.Verb == plan.Rename {
			want[o.Path], want[o.To] = 0, o.began.Content
		}
	}
	maps.DeleteFunc(want, func(path int, _ record.Hash) bool { return exempt[s.familyOf(path)] })
	return want
}
