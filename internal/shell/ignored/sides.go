package ignored

import (
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
)

// A Side is one of the two replicas.
type Side bool

// The sides.
const (
	Shared  Side = false
	Private Side = true
)

// sides reads and changes the two replicas, by paths from the root.
type sides struct {
	shared  *replica.Replica
	private atomic.Pointer[replica.Replica] // nil until a file is ignored
}

func (s *sides) replica(on Side) *replica.Replica {
	if on == Private {
		return s.private.Load()
	}
	return s.shared
}

// viewOf runs fn under the lock of one side.
func (s *sides) viewOf(on Side, fn func(*folder.Tree) error) (err error) {
	if viewErr := s.replica(on).View(func(t *folder.Tree) { err = fn(t) }); viewErr != nil {
		return viewErr
	}
	return err
}

// view runs fn under the locks of both.
func (s *sides) view(fn func(trees) error) error {
	return s.viewOf(Shared, func(shared *folder.Tree) error {
		if s.private.Load() == nil {
			return fn(trees{shared: shared})
		}
		return s.viewOf(Private, func(private *folder.Tree) error { return fn(trees{shared, private}) })
	})
}

func (s *sides) find(dir folder.DirID, name string) (at spot, err error) {
	err = s.view(func(t trees) (err error) {
		at, err = t.find(dir, name)
		return err
	})
	return at, err
}

func (s *sides) list(on Side, dir folder.DirID) (entries []Entry, err error) {
	err = s.viewOf(on, func(t *folder.Tree) (err error) {
		entries, err = t.At(dir).List("")
		return err
	})
	return entries, err
}

// doubt says why the shared side may lack what is at a path, if it may. If that is so of the
// root, it may lack any file.
func (s *sides) doubt(path string) error {
	return s.viewOf(Shared, func(*folder.Tree) error { return s.shared.DoubtAt(folder.DirID{}, path, folder.OneName) })
}

// knows reports whether e is a version of the shared side.
func (s *sides) knows(e *Entry) (known bool) {
	if e != nil && e.Dot.Seq != 0 {
		_ = s.shared.View(func(t *folder.Tree) { known = t.Get(e.Dot) != nil }) // The write reports a failure.
	}
	return known
}

// keeps is knows for a version that no rule may take. Only then does the file's next version stay synced.
func (s *sides) keeps(e *Entry) (kept bool) {
	if e != nil && e.Dot.Seq != 0 {
		_ = s.shared.View(func(t *folder.Tree) { // The write reports a failure.
			v := t.Get(e.Dot)
			kept = v != nil && !s.isYoung(t, v)
		})
	}
	return kept
}

// isYoung reports whether the rules may still take the file of a shared version. Not each of its versions says so.
func (s *sides) isYoung(t *folder.Tree, v *folder.Version) bool {
	if v == nil || !s.shared.Withholds(v.Dot) {
		return false
	} else if v.Young {
		return true
	}
	for old := range s.withheldUnder(t, append([]*folder.Version{v}, t.HeadsOf(v)...)) {
		if old.Young && old.Object() == v.Object() {
			return true
		}
	}
	return false
}

// withheldUnder yields those of some versions that are withheld, and likewise what those have replaced.
func (s *sides) withheldUnder(t *folder.Tree, work []*folder.Version) iter.Seq[*folder.Version] {
	return func(yield func(*folder.Version) bool) {
		var met causal.Set
		for ; len(work) > 0; work = work[1:] {
			v := work[0]
			if v == nil || !s.shared.Withholds(v.Dot) || met.Has(v.Dot) {
				continue
			} else if met.Add(v.Dot); !yield(v) {
				return
			}
			for _, ref := range v.Replaces {
				work = append(work, t.Get(ref.Dot))
			}
		}
	}
}

// change plans and makes a change, and describes its subject if it has one.
func (s *sides) change(on Side, fn func(*folder.Plan) error) (subject folder.Meta, err error) {
	r := s.replica(on)
	_, err = r.ChangeInOrder(order.Mover, func(t *folder.Tree) ([]folder.Draft, error) {
		p := t.At(folder.DirID{}).Plan(r.Rand(), r.Now().UnixNano())
		if err := fn(p); err != nil {
			return nil, err
		} else if p.Subject >= 0 {
			subject = p.Drafts[p.Subject].Meta
		}
		return p.Drafts, nil
	})
	return subject, err
}

// drop removes a private directory, unless it has something of its own.
func (s *sides) drop(dir string) error {
	_, err := s.change(Private, func(p *folder.Plan) error { return p.Remove(dir, hollow(p.View, dir)) })
	return err
}

// hollow reports whether a directory has nothing in it but empty mirrors.
func hollow(t folder.View, dir string) bool {
	entries, err := t.List(dir)
	return err == nil && !slices.ContainsFunc(entries, func(e Entry) bool { return !IsMirror(&e) || !hollow(t, e.Path) })
}

// AttrsOf returns the attributes that an entry takes along to the other side.
func AttrsOf(e *Entry) folder.Attrs {
	attrs := folder.Attrs{Mode: &e.Mode, MTime: &e.MTime, Xattrs: map[string][]byte{}}
	maps.Copy(attrs.Xattrs, e.Xattrs())
	delete(attrs.Xattrs, mirrorAttr)
	delete(attrs.Xattrs, heldAttr)
	delete(attrs.Xattrs, wasAttr)
	return attrs
}

// Unmark takes from an entry of the private side what is not its user's.
func Unmark(e *Entry) {
	if IsMirror(e) {
		e.Extra = nil
	} else if isHeld(e) || e.Xattrs()[wasAttr] != nil {
		extra := *e.Extra
		extra.Xattrs, e.Extra = AttrsOf(e).Xattrs, &extra
	}
}
