package replica

import (
	"lockbox/internal/folder"
	"lockbox/internal/lane"
)

// carry copies an attic as it stands, history and all, into the circle that this
// device has founded. Nobody else's files are there for it to replace.
func (r *Replica) carry(steps []folder.Carry) error {
	// Each copy names a receipt, by which a run that was cut short is taken up again.
	copies := map[folder.Place]folder.Place{}
	r.locked(func() {
		for _, e := range r.catalog.entries {
			if n := len(e.Replaces); n > 0 {
				copies[e.Replaces[n-1]] = e.Place
			}
		}
	})
	receipt := func(v *folder.Version) folder.Place { return atticFile{Version: v}.receipt() }
	for _, step := range steps {
		mark := receipt(step.From)
		if step.Erase {
			mark.N++
		}
		if _, done := copies[mark]; done {
			continue
		}
		draft := step.Draft(func(v *folder.Version) folder.Place { return copies[receipt(v)] })
		draft.Replaces = append(draft.Replaces, mark)
		made, err := r.Change(lane.Bulk, func(*folder.Tree) ([]folder.Draft, error) { return []folder.Draft{draft}, nil })
		if err != nil {
			return err
		}
		copies[mark] = made.Versions[0].Place
	}
	return nil
}
