package drafts

import (
	"bytes"
	"path"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func TestDamageIsToldFromATornEnd(t *testing.T) {
	for hit, want := range map[int]bool{1: true, 2: false} {
		home, old, fresh := disk.Dir(t.TempDir()), bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
		d, written := New(home, NewSealer(old)), Changes{Written: []Span{{0, 3}}}
		var starts []int64
		for range 3 {
			starts = append(starts, d.size)
			must.Get(0, d.Write(&State{Name: "f", Size: 3}, strings.NewReader("new"), written, written))
		}
		name := path.Join(dirName, d.name)
		data := must.Get(disk.ReadFile(home, name))
		data[starts[hit]+30] ^= 1
		must.Get(0, disk.WriteFile(home, name, data))
		for _, key := range [][]byte{old, fresh} {
			l := &leftover{Left: &Left{home: home}, name: d.name}
			if must.Get(0, l.loadWith(NewSealer(key))); l.ends != hit || (l.loss() != nil) != want {
				t.Errorf("with write %d hit, %d states are whole, and the loss is %v", hit, l.ends, l.loss())
			}
			must.Get(0, Rekey(home, old, fresh))
		}
	}
}
