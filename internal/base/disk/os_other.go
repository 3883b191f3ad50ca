//go:build !linux

package disk

func (f osFile) sync() error { return f.Sync() }

func (osFile) WriteBack(int64, int64) {}

func (osFile) DropCache() {}

func (f osFile) Allocate(size int64) error { return f.fill(size) }

func (osFile) CopiesOnWrite() bool { return false }

func (osFile) KeepInPlace() {}
