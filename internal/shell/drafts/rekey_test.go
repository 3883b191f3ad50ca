package drafts

import (
	"bytes"
	"errors"
	"path"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func TestRekeyKeepsDraftsFromTheOldKey(t *testing.T) {
	home, old, fresh := disk.Dir(t.TempDir()), bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	d, written := New(home, NewSealer(old)), Changes{Written: []Span{{0, 3}}}
	if err := d.Write(&State{Name: "f", Size: 3}, strings.NewReader("new"), written, written); err != nil {
		t.Fatal(err)
	}
	name := path.Join(dirName, d.name)
	torn := append(must.Get(disk.ReadFile(home, name)), 0, 0, 1, 0, 7)
	if err := errors.Join(disk.WriteFile(home, name, torn), Rekey(home, old, fresh), Rekey(home, old, fresh)); err != nil {
		t.Fatal(err)
	}
	for key, want := range map[string]int{string(old): 0, string(fresh): 3} {
		opened := 0
		if err := read(home, d.name, NewSealer([]byte(key)), false, func([]byte) error { opened++; return nil }); err != nil {
			t.Fatal(err)
		}
		if opened != want {
			t.Errorf("key %x opens %d records, not %d", key[:1], opened, want)
		}
	}
}
