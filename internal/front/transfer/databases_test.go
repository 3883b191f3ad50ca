//go:build linux

package transfer

import (
	"os"
	"path/filepath"
	"testing"
)

// The writer keeps the log at least as long as the database, and never more than a byte longer.
func TestADatabaseAndItsLogAreReadAtOneMoment(t *testing.T) {
	db := filepath.Join(t.TempDir(), "db")
	var files []*os.File
	for _, name := range []string{db + "-wal", db} {
		f, err := os.Create(name)
		must(t, err)
		defer f.Close()
		files = append(files, f)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for i := range 100_000 {
			if _, err := files[i%2].Write([]byte{0}); err != nil {
				t.Error(err)
			}
		}
	}()
	for writing := true; writing; {
		select {
		case <-done:
			writing = false
		default:
		}
		items := ScanDatabase(db, "db")
		if ahead := items[1].Size - items[0].Size; items[1].Err == nil && ahead != 0 && ahead != 1 {
			t.Errorf("the log is %d bytes ahead", ahead)
		} else if items[0].Err != nil && !writing {
			t.Error(items[0].Err)
		}
	}
}
