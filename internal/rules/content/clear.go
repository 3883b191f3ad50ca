package content

// wideClear is the size from which finding a range's holes is quicker than zeroing it all.
const wideClear = 16 << 20

// Clear zeroes a range, at a cost in step with the data in it. The store is the editor's.
func (e *Editor) Clear(store Store, from, to int64) error {
	if to >= e.Size() || to-from < wideClear {
		return e.Zero(from, to-from)
	}
	ref, _, err := e.Commit()
	if err != nil {
		return err
	}
	r := NewReader(store, ref)
	defer r.Close()
	for from < to {
		end, hole, err := r.Run(from)
		if end = min(end, to); err == nil && !hole {
			err = e.Zero(from, end-from)
		}
		if err != nil {
			return err
		}
		from = end
	}
	return nil
}
