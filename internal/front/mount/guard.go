package mount

// A file that is made as mkstemp makes one may be renamed to an ignored name. So it has no version and no half until it is closed
// or renamed, whoever asks. Its draft keeps it, and nothing waits for it but a sync, since it may as well be a lock that is held all day.
// After a stop it is ignored, unless it has had an fsync. That may be a database's table, which would stay ignored through all its later writes.

// holdsBack reports whether f has bytes that must not leave yet. It is called with the table's lock.
func (f *openFile) holdsBack() bool { return f.guarded && f.dirty && f.node.size > 0 }

// isGuarded is called with f's lock.
func (sv *saver) isGuarded(f *openFile) bool {
	sv.mu.Lock()
	guarded := f.guarded
	sv.mu.Unlock()
	return guarded && !f.closed && sv.isUnfinished(f)
}

// awaitsOtherWriter reports whether f is guarded, and stays open through another handle than the one that is being closed.
func (o *opener) awaitsOtherWriter(f *openFile) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return f.guarded && len(f.node.unclosed) > 0 && f.writers > 1
}

// Unclosed returns the paths of the new files that Flush keeps on this disk, since their programs may yet rename them to ignored ones.
func (m *Mount) Unclosed() (paths []string) {
	m.fs.mu.Lock()
	defer m.fs.mu.Unlock()
	for _, f := range m.fs.heldFiles() {
		if f.holdsBack() {
			paths = append(paths, f.node.path())
		}
	}
	return paths
}
