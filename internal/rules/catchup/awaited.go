package catchup

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// changes finds the awaited versions by what they change. A deletion names no file.
type changes struct {
	ofFile    map[folder.FileID][]causal.Dot
	deletions map[causal.Dot][]causal.Dot
}

// NoteWaiting takes a version that came before the device had caught up, and waits for its content. A
// start waits for the small ones.
func (m *Machine) NoteWaiting(v *folder.Version, small bool) {
	if small {
		m.small.Add(v.Dot)
	}
	if m.awaited.Has(v.Dot) {
		return
	} else if m.awaited.Add(v.Dot); m.changes.ofFile == nil {
		m.changes = changes{map[folder.FileID][]causal.Dot{}, map[causal.Dot][]causal.Dot{}}
	}
	if !v.Strike {
		m.changes.ofFile[v.File] = append(m.changes.ofFile[v.File], v.Dot)
		return
	}
	for _, ref := range v.Replaces {
		m.changes.deletions[ref.Dot] = append(m.changes.deletions[ref.Dot], v.Dot)
	}
}

// AwaitsEdits reports whether some of those are still on their way.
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
