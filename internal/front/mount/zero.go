//go:build linux || darwin

package mount

import "lockbox/internal/rules/content"

// wideZero is the size from which finding a range's holes is quicker than clearing it all.
const wideZero = 16 << 20

// zero clears a range, at a cost in step with the data in it.
func zero(e *content.Editor, store content.Store, s span) error {
	if s.to >= e.Size() || s.to-s.from < wideZero {
		return e.Zero(s.from, s.to-s.from)
	}
	ref, _, err := e.Commit()
	if err != nil {
		return err
	}
	r := content.NewReader(store, ref)
	defer r.Close()
	for s.from < s.to {
		end, hole, err := r.Run(s.from)
		if end = min(end, s.to); err == nil && !hole {
			err = e.Zero(s.from, end-s.from)
		}
		if err != nil {
			return err
		}
		s.from = end
	}
	return nil
}
