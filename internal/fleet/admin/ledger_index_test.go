package admin

import (
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// FuzzLedgerIndex has a reader with a bookmark miss no entry, whatever becomes of the index.
func FuzzLedgerIndex(f *testing.F) {
	f.Add([]byte{0, 0, 1, 0, 2, 0, 3, 0, 4, 0, 0, 5, 0, 1, 0}, []byte("torn"))
	f.Add([]byte{4, 0, 3, 5, 1, 2}, make([]byte, lineSize))
	f.Fuzz(func(t *testing.T, steps, junk []byte) {
		home := t.TempDir()
		must.Get(0, os.Mkdir(filepath.Join(home, ledgerDir), 0o700))
		process := func() ledger { return newLedger(disk.Dir(home), org.Key{}) }
		path, written, seen := process().index.path, map[wire.Ref]bool{}, map[wire.Ref]bool{}
		next := func() wire.Ref {
			ref := wire.Ref{Circle: circle.ID{byte(len(written))}}
			written[ref] = true
			return ref
		}
		var bookmark place
		read := func() (n int) {
			must.Get(0, process().index.after(bookmark, func(refs []wire.Ref, at place) error {
				for _, ref := range refs {
					seen[ref] = true
				}
				bookmark, n = at, n+len(refs)
				return nil
			}))
			return n
		}
		read()
		var backup []byte
		for i, step := range steps[:min(len(steps), 20)] {
			switch step % 6 {
			case 1: // an older Lockbox, a while later
				must.Get(0, os.WriteFile(filepath.Join(home, entryName(next())), nil, 0o600))
				must.Get(0, os.Chtimes(process().index.dir, time.Time{}, time.Now().Add(time.Duration(i+1)*time.Minute)))
			case 2:
				must.Get(0, os.Remove(path))
			case 3:
				must.Get(0, os.WriteFile(path, append(must.Get(os.ReadFile(path)), junk...), 0o600))
			case 4:
				backup = must.Get(os.ReadFile(path))
			case 5:
				must.Get(0, os.WriteFile(path, backup, 0o600))
			}
			var writers sync.WaitGroup
			for _, ref := range []wire.Ref{next(), next()} {
				writers.Go(func() { must.Get(0, process().write(entryName(ref), nil, ref)) })
			}
			writers.Wait()
			if n := read(); !maps.Equal(seen, written) || step%6 == 0 && n != 2 {
				t.Fatalf("step %d read %d entries, which makes %d of %d", i, n, len(seen), len(written))
			}
			if !process().index.isComplete() || read() != 0 {
				t.Fatalf("after step %d, there is still work for a command that finds nothing new", i)
			}
		}
	})
}
