package catchup

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// changes finds the waiting versions by what they change. A deletion names no file.
type changes struct {
	// found has those of all that a start has found.
	all, found causal.Set
	ofFile     map[folder.FileID][]causal.Dot
	deletions  map[causal.Dot][]causal.Dot
	// added counts those noted since the maps were last swept.
	added int
}

// keep forgets those that no longer wait.
func (c *changes) keep(waiting causal.Set) {
	if c.all = c.all.Intersect(waiting); len(c.all) == 0 {
		*c = changes{}
	} else if c.added > 2*c.all.Len() {
		c.found, c.added = c.found.Intersect(c.all), 0
		keepOnly(c.ofFile, c.all)
		keepOnly(c.deletions, c.all)
	}
}

func keepOnly[K comparable](lists map[K][]causal.Dot, kept causal.Set) {
	for key, dots := range lists {
		if lists[key] = slices.DeleteFunc(dots, func(d causal.Dot) bool { return !kept.Has(d) }); len(lists[key]) == 0 {
			delete(lists, key)
		}
	}
}

// NoteWaiting takes a version that came before the device had caught up, and waits for its content. A
// start waits for the small ones.
func (m *Machine) NoteWaiting(v *folder.Version, small bool) {
	if small {
		m.small.Add(v.Dot)
	}
	m.awaited.Add(v.Dot)
	m.changes.found.Add(v.Dot)
	m.NoteChange(v)
}

// NoteChange takes any version that waits. Only a reader of its file, or of its new name, waits for it.
func (m *Machine) NoteChange(v *folder.Version) {
	if m.changes.all.Has(v.Dot) {
		return
	} else if m.changes.all.Add(v.Dot); m.changes.ofFile == nil {
		m.changes.ofFile, m.changes.deletions = map[folder.FileID][]causal.Dot{}, map[causal.Dot][]causal.Dot{}
	}
	if m.changes.added++; !v.Strike {
		m.changes.ofFile[v.File] = append(m.changes.ofFile[v.File], v.Dot)
		return
	}
	for _, ref := range v.Replaces {
		m.changes.deletions[ref.Dot] = append(m.changes.deletions[ref.Dot], v.Dot)
	}
}

// Changes returns those that have been noted.
func (m *Machine) Changes() causal.Set { return m.changes.all }

// Found returns those that a start has found. Some may have taken effect.
func (m *Machine) Found() causal.Set { return m.changes.found }

// HasChanges reports whether any of those may still be waiting.
func (m *Machine) HasChanges() bool { return len(m.changes.all) > 0 }

// AwaitsEdits reports whether some that a start has found are still on their way.
func (m *Machine) AwaitsEdits() bool { return len(m.awaited) > 0 }

// Awaited returns them.
func (m *Machine) Awaited() causal.Set { return m.awaited }

// ChangesTo returns the noted versions that change v's file or delete v. Some may have taken effect.
func (m *Machine) ChangesTo(v *folder.Version) causal.Set {
	if v.Kind == folder.Dir {
		return causal.SetOf(m.changes.deletions[v.Dot]...)
	}
	return causal.SetOf(slices.Concat(m.changes.ofFile[v.File], m.changes.deletions[v.Dot])...)
}

// FoundTo returns those of them that a start has found.
func (m *Machine) FoundTo(v *folder.Version) causal.Set {
	return m.ChangesTo(v).Intersect(m.changes.found)
}
