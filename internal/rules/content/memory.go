package content

// Held returns how many bytes of memory the Reader's cache takes.
func (r *Reader) Held() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return int64(len(r.cache) * len(chunkBuffer{}))
}

// Shed frees the cached chunks that are not in use.
func (r *Reader) Shed() { r.release() }

// Held returns how many bytes of memory the Editor's changes and caches take. It may
// overlap calls of ReadAt.
func (e *Editor) Held() int64 {
	pages := e.edits.resident
	if e.folding != nil {
		pages += e.folding.edits.resident
	}
	return int64(pages)*pageSize + e.base.Held()
}

// Shed frees that memory, by moving the changes to the Store.
func (e *Editor) Shed() (err error) {
	if e.edits.resident > 0 {
		err = e.storePages()
	}
	if err == nil {
		err = e.settle()
	}
	e.base.Shed()
	return err
}
