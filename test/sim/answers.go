package sim

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// takeStock finds the synced saves that no loss can excuse a device for denying.
// The anchor has each of them, and cannot lose it. Either every device has it
// too, so that there is nobody staler to refill from, or the device's own index
// names it.
func (w *world) takeStock() {
	l := &w.ledger
	has := map[*device][]*save{}
	for _, d := range w.devices {
		if d.cutBack || d.proc != nil && d.proc.held&claimStore != 0 {
			continue // a commit that fails takes back even what it has synced
		}
		r, err := replica.Open(w.config(d, d.disk.Synced().Mount()))
		if err != nil {
			w.fail(Durable, "%v would not start after a power cut: %v", d, err)
			return
		}
		_ = r.View(func(t *folder.Tree) { // a device that is no member has nothing
			has[d] = slices.DeleteFunc(slices.Clone(l.saves), func(s *save) bool {
				v := head(t, s.last.Dot)
				return s.holders == nil || !shows(t, s) || d == w.anchor && v != nil && !r.Has(v)
			})
		})
	}
	for _, s := range has[w.anchor] {
		everywhere := true
		for _, d := range w.devices {
			if !slices.Contains(has[d], s) {
				everywhere = false
				continue
			}
			if !slices.Contains(d.indexed, s) {
				d.indexed = append(d.indexed, s)
			}
			if d.proc != nil {
				d.proc.shown[s] = true // or held back for a moment, to keep its author's order
			}
		}
		if everywhere && !slices.Contains(l.everywhere, s) {
			l.everywhere = append(l.everywhere, s)
		}
	}
}

// shows reports whether a save, or something that replaced it, is in the folder.
func shows(t *folder.Tree, s *save) bool {
	return t.Replaced(s.last.Dot) || head(t, s.last.Dot) != nil
}

func head(t *folder.Tree, d causal.Dot) *folder.Version {
	if !t.Shown.Has(d) {
		return nil
	}
	return t.Get(d)
}

// checkAnswers asks, as a client would, for each save that the device must not
// deny. It may make the client wait, or say that it is in doubt. It may not list
// the folder without the save, or serve what the save replaced. An edit that waits
// for its content is listed already, by the name that it edits.
func (p *process) checkAnswers() {
	owed := slices.Concat(p.indexed, p.w.ledger.everywhere)
	if owed = slices.DeleteFunc(owed, func(s *save) bool { return p.shown[s] }); len(owed) == 0 || p.stolen != nil || !p.answering() {
		return
	}
	r := p.replica
	must.Get(0, r.View(func(t *folder.Tree) {
		for _, s := range owed {
			if p.shown[s] = shows(t, s); p.shown[s] {
				continue
			}
			if p.w.counts["answer withheld"]++; !doubtsAbsence(r.DoubtAt, t, s.last.Dot) && !listedWhileWaiting(t, s) {
				if why := cmp.Or(whyDenied(r.DoubtAt, t, s.last.Dot), p.w.watch.twin.whyUntouched(p.device, t, s.last.Dot)); why != "" {
					p.w.excuse(why)
				} else {
					p.w.fail(Honest, "%v answers as if there were no %v, which was synced", p.device, s)
				}
			}
			for _, old := range s.replaces {
				if v := head(t, old.Dot); v != nil && !s.keeps(old) && r.Doubt(v) == nil {
					p.w.fail(Honest, "%v serves %.6s, though %v replaced it and was synced", p.device, old.ID, s)
				}
			}
		}
	}))
}

// A doubter is Replica.DoubtAt.
type doubter func(dir folder.DirID, path string, scope folder.Scope) error

// doubtsAbsence reports whether a device would neither deny nor list away any name that a
// version gives. If it cannot know those names, it must vouch for none.
func doubtsAbsence(doubt doubter, t *folder.Tree, d causal.Dot) bool {
	v := t.Get(d)
	if doubt(folder.DirID{}, "", folder.OneName) != nil {
		return true
	} else if v == nil || v.Kind == folder.Stub || v.Kind == folder.Cuts {
		return false
	}
	return !slices.ContainsFunc(v.Names(), func(l folder.Link) bool { return !doubtsName(doubt, t, l, t.Waiting) })
}

// doubtsName is doubtsAbsence for one name. If its directory has yet to show, it asks about the
// name that a waiting version gives that.
func doubtsName(doubt doubter, t *folder.Tree, l folder.Link, waiting causal.Set) bool {
	if _, _, known := t.DirPath(l.Parent); known {
		return doubt(l.Parent, l.Name, folder.OneName) != nil && doubt(l.Parent, "", folder.Entries) != nil && doubt(folder.DirID{}, "", folder.Subtree) != nil
	}
	for v := range t.Each(waiting) {
		if v.Kind == folder.Dir && v.Dir == l.Parent && doubtsName(doubt, t, v.Names()[0], waiting.Minus(causal.SetOf(v.Dot))) {
			return true
		}
	}
	return false
}

// whyDenied returns the excuse, if there is one, for not doubting every name while only a save's header is here.
// Either a waiting successor has the save's name, which is then in doubt, or a user has taken that away.
func whyDenied(doubt doubter, t *folder.Tree, d causal.Dot) excuse {
	if !t.Waiting.Has(d) || t.Get(d).Kind != folder.Stub {
		return ""
	}
	var why excuse
	for v := range t.Each(t.Waiting) {
		if v.Kind == folder.Stub || !t.Ancestors(causal.SetOf(v.Dot)).Has(d) {
			continue
		} else if !doubtsAbsence(doubt, t, v.Dot) {
			return ""
		}
		why = deniedAsReplaced
	}
	return why
}

// whyUntouched returns the excuse, if there is one, for not listing the file of a touch that waits.
// The version that it waits for has been deleted on d, so the file would be gone with the touch too.
func (t twin) whyUntouched(d *device, tree *folder.Tree, touch causal.Dot) excuse {
	if !tree.Waiting.Has(touch) || tree.Get(touch).Role != folder.Touch {
		return ""
	}
	for dot, h := range t {
		if at, entered := h.entered[d]; entered && at == d.indexedAt() && h.Strike && !tree.Waiting.Has(dot) &&
			slices.ContainsFunc(t[touch].Needs, func(need causal.Dot) bool { return t[need].file == t[touch].file && h.victims().Has(need) }) {
			return deniedAsDeleted
		}
	}
	return ""
}

// listedWhileWaiting reports whether a save waits for its content, and its file or its
// name is in the folder meanwhile.
func listedWhileWaiting(t *folder.Tree, s *save) bool {
	v := t.Get(s.last.Dot)
	return t.Waiting.Has(s.last.Dot) && (s.text == nil || slices.ContainsFunc(list(t, ""), func(e folder.Entry) bool { return e.File == v.File || e.Name == v.Name }))
}

// answering reports whether a client would be answered without waiting, unless it asks
// for something that is in doubt.
func (p *process) answering() bool {
	impatient, cancel := context.WithCancel(context.Background())
	cancel()
	return p.replica.ReadyAt(impatient, folder.DirID{}, "", folder.OneName) == nil
}

// checkFirstReads reads every file that a run serves, as soon as it answers. Lost
// data must not pass for damage, whenever the device is restarted.
func (p *process) checkFirstReads() {
	if p.hasRead || p.indexedAt() == 0 || p.rotten || !p.answering() {
		return
	}
	p.hasRead = true
	var served []folder.Entry
	must.Get(0, p.replica.View(func(t *folder.Tree) {
		served = slices.DeleteFunc(files(list(t, "")), func(e folder.Entry) bool { return p.replica.Doubt(e.Version) != nil })
	}))
	for _, e := range served {
		if err := p.w.checkContent(p.replica.Lease(lane.Urgent).Local(), e.Content); err != nil && !errors.Is(err, replica.ErrNotHere) {
			p.w.fail(Honest, "%v reading %s after a loss: %v", p.device, e.Path, err)
		}
	}
}
