//go:build !linux

package disk

func (f osFile) sync() error { return f.Sync() }

func (osFile) WriteBack(int64, int64) {}

func (osFile) DropCache() {}

func (f osFile) Allocate(size int64) error {
	have, err := f.Size()
	if err == nil && have < size {
		_, err = f.WriteAt(make([]byte, size-have), have)
	}
	return err
}
