package checkout

import (
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

// FuzzLedger starts from any file. What is noted afterwards must outlast a restart.
func FuzzLedger(f *testing.F) {
	home, secret := disk.Dir(f.TempDir()), make([]byte, 32)
	f.Add(make([]byte, noteSize+1))
	f.Add(append(make([]byte, outlineAt), 2, 1, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		must.Get(0, disk.WriteFile(home, fileName, data))
		l := Open(home, secret, nil, 0)
		file := sighting{keys: l.keys("/copy", "f"), state: state{1}, outline: l.outlineOf(1, nil)}
		must.Get(0, l.record([]sighting{file}, wasGot))
		if n, own, _, err := Open(home, secret, nil, 0).find(file.keys); err != nil || !own || n.state != file.state {
			t.Fatalf("the note reads %v, %v", n, err)
		}
	})
}
