package mount

import (
	"fmt"
	"syscall"
)

var errLeaving = fmt.Errorf("this device is leaving its circle: %w", syscall.EROFS)

// RefuseWrites has programs' writes fail until resume is called. A Flush after it leaves none unsaved.
func (m *Mount) RefuseWrites() (resume func()) {
	m.fs.leaving.Add(1)
	return func() { m.fs.leaving.Add(-1) }
}

// refuses reports whether a change to f is to fail for that. The kernel offers a mapped page only once, and a database
// with no log must end its transaction, for which Flush waits. It is called with f's lock.
func (t *table) refuses(f *openFile, mapped bool) bool {
	return t.leaving.Load() > 0 && !mapped && (len(f.changes.written) == 0 || !t.isBare(f))
}
