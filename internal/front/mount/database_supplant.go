package mount

import "lockbox/internal/rules/sqlite"

// A transaction builds on the version that it began from, unless it copies a whole database over that: a
// backup, or one that its program has kept in memory. SQLite reads each page that it replaces, so reads
// tell nothing. The first transaction on another device's version is saved alone, and judged by its outcome.

// judgeTransaction notes whether f's next save must leave its version as a conflict copy. patch has the
// commits that f's own bytes lack. It is called with f's lock.
func (t *table) judgeTransaction(f *openFile, patch sqlite.Patch) (err error) {
	t.mu.Lock()
	foreign := f.node.foreign
	t.mu.Unlock()
	if !foreign || f.source == nil {
		return nil
	}
	wrote := f.changes.has
	if !patch.Empty() {
		wrote = patch.Covers
	}
	f.changes.supplants, err = sqlite.Supplants(f.source, patch.Over(f.contents()), wrote)
	return err
}
