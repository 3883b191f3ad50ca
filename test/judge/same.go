package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lockbox/test/trace"
)

// alike checks that all members show one folder, and count it rightly.
func (j *judge) alike(a *trace.Audit) {
	for _, v := range a.Views {
		first := a.Views[0]
		ours, copies := names(v)
		if theirs, _ := names(first); v.Err != "" {
			j.fail(foldersDiffer, a.Round, "%s cannot give its folder: %s", v.Node, v.Err)
		} else if !maps.Equal(ours, theirs) {
			both := maps.Clone(ours)
			maps.DeleteFunc(ours, func(name string, item trace.Item) bool { return theirs[name] == item })
			maps.DeleteFunc(theirs, func(name string, item trace.Item) bool { return both[name] == item })
			j.fail(foldersDiffer, a.Round, "only %s has %.500s, and only %s has %.500s", v.Node, fmt.Sprint(ours), first.Node, fmt.Sprint(theirs))
		}
		if r := v.Answers; r != nil && (r.Status.Files != len(v.Files) || r.Status.Conflicts != copies || r.Damaged > 0) {
			j.fail(miscounted, a.Round, "%s counts %d files, %d conflicts and %d damaged, but lists %d and %d",
				v.Node, r.Status.Files, r.Status.Conflicts, r.Damaged, len(v.Files), copies)
		}
	}
}

func names(v trace.View) (files map[string]trace.Item, copies int) {
	files = map[string]trace.Item{}
	for _, f := range v.Files {
		if files[f.Name] = f.Item; f.Name != f.Path {
			copies++
		}
	}
	return files, copies
}

// stranded reports whether a change may have been known only to devices that
// were removed. If it comes back, it does so beside what it replaced.
func (j *judge) stranded(c *trace.Change) bool {
	end := j.endOf(c.Round)
	m := j.removal(c.Node, c.Start)
	return m != nil && m.Start <= end && !j.lasts(c, end)
}

// binding reports whether a change must have taken effect by the end of its round.
func (j *judge) binding(c *trace.Change) bool { return j.lasts(c, j.endOf(c.Round)) }

// replaces reports whether a change, once it has taken effect, hides an item.
func (j *judge) replaces(c *trace.Change, item trace.Item) bool {
	first := j.made[item]
	for ; c != nil && c.Old.Path != "" && (first == nil || c.End >= first.Start); c = j.made[c.Old] {
		// A change that spans the loss of its disk may name a version unknown there.
		if j.stranded(c) || j.wiped(c.Node, c.Start, c.End) != nil {
			return false
		}
		// A blind change may have met another version than the one that was read.
		if c.Old == item {
			restored := func(s trace.Salvage) bool { return s.File.Item == item && s.Start > c.Start } // by an audit, since
			return (!c.Blind || !j.contested(c)) && !slices.ContainsFunc(j.Salvages, restored)
		}
	}
	return false
}

// contested reports whether another node had changed a path before a change to it.
func (j *judge) contested(c *trace.Change) bool {
	return slices.ContainsFunc(j.atPath[c.Old.Path], func(d *trace.Change) bool {
		return d.Node != c.Node && d.Start <= c.End && d != j.made[c.Old]
	})
}

// spared reports whether an item may stay in spite of a change that replaces it. A save through the mount
// names no base, and so leaves a version that another device's has made a conflict copy, or that a cache
// has dropped and cannot compare with a save by rename. It must stay a copy.
func (j *judge) spared(c *trace.Change, item trace.Item, a *trace.Audit) bool {
	for c.Old != item {
		c = j.made[c.Old]
	}
	hasName := func(f trace.File) bool { return f.Item == item && f.Name == f.Path }
	return c.Via == "mount" && c.New.Path == item.Path && (j.contested(c) || c.ByRename && j.cached(c.Node, c.Round)) && !slices.ContainsFunc(a.Views[0].Files, hasName)
}

// returns checks that the folder has nothing that was never written there, or
// that was replaced or deleted.
func (j *judge) returns(a *trace.Audit) {
	items := present(a)
	for item := range items {
		ignorable := func(c trace.Change) bool { return c.New == item } // see ignored
		if !j.written(item, "", a.End) && !slices.ContainsFunc(j.Ignored, ignorable) {
			j.fail(invented, a.Round, "the folder has %v", item)
		}
		for _, c := range j.atPath[item.Path] {
			if c.Round <= a.Round && j.replaces(c, item) && (items[c.New] || j.binding(c)) && !j.spared(c, item, a) {
				j.fail(cameBack, a.Round, "%v is there in spite of %s", item, describe(c))
				break
			}
		}
	}
}

// soleWriters checks that a file which one device alone changed, with no loss
// of that device since, is as the device left it and has no conflict copy.
func (j *judge) soleWriters(a *trace.Audit) {
	writer, exempt := map[string]string{}, maps.Clone(j.unrecorded)
	last := map[string]*trace.Change{}
	for i := range j.Changes {
		c := &j.Changes[i]
		if c.Node == "" || c.Round > a.Round || refused(c) {
			continue
		}
		file := j.file(cmp.Or(c.New.Path, c.Old.Path))
		if other, changed := writer[file]; changed && other != c.Node || !succeeded(c.Outcome) ||
			j.holdsUntil(c.Node, c.Start) <= a.End || !j.durable(c) || j.wiped(c.Node, j.startOf(c.Round), c.Start) != nil {
			exempt[file] = true
		}
		// A new file under a name that a move has left cannot be told from the one that moved.
		if c.Old.Path == "" && slices.ContainsFunc(j.atPath[c.New.Path], func(m *trace.Change) bool { return moves(m) && m.Start < c.Start }) {
			exempt[file] = true
		}
		// A device that is catching up can save over a name that it has yet to hear of.
		if c.Old.Path == "" && last[file] == nil && j.started(c.Call) && slices.ContainsFunc(j.atPath[c.New.Path], func(d *trace.Change) bool { return d.Node == "" }) {
			exempt[file] = true
		}
		// Two programs on one device that edit one version at once get a conflict copy too.
		raced := func(d *trace.Change) bool { return d != c && d.Old == c.Old && d.Overlaps(c.Start, c.End) }
		if slices.ContainsFunc(j.undid[c.Old.Sum], raced) {
			exempt[file] = true
		}
		if writer[file] = c.Node; last[file] == nil || last[file].Start <= c.Start {
			last[file] = c
		}
	}
	ends := map[string][]trace.File{}
	for _, f := range a.Views[0].Files {
		ends[j.file(f.Path)] = append(ends[j.file(f.Path)], f)
	}
	for file, c := range last {
		var want []trace.File
		if c.New.Path != "" {
			want = []trace.File{{Item: c.New, Name: c.New.Path}}
		}
		if !exempt[file] && !slices.Equal(ends[file], want) {
			j.fail(notAsLeft, a.Round, "%s ends as %v after %s", file, ends[file], describe(c))
		}
	}
}
