package drafts

import (
	"strings"
	"testing"

	"lockbox/internal/base/disk"
)

// listsAtSync has the names that a power cut would leave.
type listsAtSync struct {
	disk.FS
	durable []string
}

func (d *listsAtSync) SyncDir(dir string) (err error) {
	if dir == dirName {
		d.durable, err = d.List(dir)
	}
	return err
}

func TestRemovalIsDurable(t *testing.T) {
	home := &listsAtSync{FS: disk.Dir(t.TempDir())}
	d := New(home, NewSealer(make([]byte, 32)))
	if err := d.Write(&State{Name: "f"}, strings.NewReader(""), Changes{}, Changes{}); err != nil || len(home.durable) != 1 {
		t.Fatalf("a power cut would leave %q: %v", home.durable, err)
	}
	if d.Remove(); len(home.durable) > 0 {
		t.Errorf("a power cut would bring back %q", home.durable)
	}
}
