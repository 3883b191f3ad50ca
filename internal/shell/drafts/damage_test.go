package drafts

import (
	"bytes"
	"crypto/cipher"
	"path"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

// threeStates returns a draft's name and bytes, and where each state starts and the last one ends.
func threeStates(home disk.FS, key []byte) (name string, data []byte, bounds []int64) {
	d, written := New(home, NewSealer(key)), Changes{Written: []Span{{0, 3}}}
	for range 3 {
		bounds = append(bounds, d.size)
		must.Get(0, d.Write(&State{Name: "f", Size: 3}, strings.NewReader("new"), written, written))
	}
	return d.name, must.Get(disk.ReadFile(home, path.Join(dirName, d.name))), append(bounds, d.size)
}

func TestDamageIsToldFromATornEnd(t *testing.T) {
	old, fresh := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	for _, c := range []struct {
		hit           int
		trailer, loss bool
	}{{1, true, true}, {1, false, true}, {2, true, true}, {2, false, false}} {
		home := disk.Dir(t.TempDir())
		name, data, bounds := threeStates(home, old)
		if data[bounds[c.hit]+30] ^= 1; !c.trailer { // A power cut in the last state leaves none.
			data = data[:bounds[3]]
		}
		must.Get(0, disk.WriteFile(home, path.Join(dirName, name), data))
		for _, key := range [][]byte{old, fresh} {
			l := &leftover{Left: &Left{home: home}, name: name}
			if must.Get(0, l.loadWith(NewSealer(key))); l.ends != c.hit || (l.loss() != nil) != c.loss {
				t.Errorf("with %+v, %d states are whole, and the loss is %v", c, l.ends, l.loss())
			}
			must.Get(0, Rekey(home, old, fresh))
		}
	}
}

func TestDamageToAnyByteIsReportedAndCostsOneRecord(t *testing.T) {
	home, key := disk.Dir(t.TempDir()), make([]byte, 32)
	name, data, bounds := threeStates(home, key)
	file := must.Get(home.Open(path.Join(dirName, name)))
	defer file.Close()
	for at := range data {
		must.Get(file.WriteAt([]byte{data[at] ^ 0x41}, int64(at)))
		l, records, hit := &leftover{Left: &Left{home: home}, name: name, sealer: NewSealer(key)}, 0, int64(at) < bounds[3]
		must.Get(0, read(home, name, l.sealer, true, func([]byte) error { records++; return nil }))
		if records < 8 || (l.loss() != nil) != hit {
			t.Errorf("with byte %d hit, %d of 9 records open, and the loss is %v", at, records, l.loss())
		}
		must.Get(file.WriteAt(data[at:at+1], int64(at)))
	}
}

// badEnd cannot read files beyond an offset.
type badEnd struct {
	disk.FS
	from int64
}

type badEndFile struct {
	disk.File
	from int64
}

func (d badEnd) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return badEndFile{f, d.from}, err
}

func (f badEndFile) ReadAt(b []byte, at int64) (int, error) {
	if at+int64(len(b)) > f.from {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, at)
}

func TestUnreadableEndIsNoTornEnd(t *testing.T) {
	home, key := disk.Dir(t.TempDir()), make([]byte, 32)
	name, _, bounds := threeStates(home, key)
	l := &leftover{Left: &Left{home: badEnd{home, bounds[2]}, sealers: []cipher.AEAD{NewSealer(key)}}, name: name}
	if l.load() == nil || l.loss() == nil {
		t.Error("the draft passes for whole")
	}
	if rest := l.remains(); rest == nil || rest.ends != 2 {
		t.Error("its readable states are not offered")
	}
}

// syncedSizes notes how long a file was when it was last synced, which is what a power cut leaves.
type syncedSizes struct {
	disk.FS
	last int64
}

func (d *syncedSizes) Sync(files ...disk.File) error {
	d.last = must.Get(files[0].Size())
	return d.FS.Sync(files...)
}

func TestDamageToTheLastStateIsReportedAfterAPowerCut(t *testing.T) {
	home, key := &syncedSizes{FS: disk.Dir(t.TempDir())}, make([]byte, 32)
	name, data, bounds := threeStates(home, key)
	data[bounds[2]+30] ^= 1
	must.Get(0, disk.WriteFile(home, path.Join(dirName, name), data[:home.last]))
	l := &leftover{Left: &Left{home: home}, name: name}
	must.Get(0, l.loadWith(NewSealer(key)))
	if l.loss() == nil {
		t.Error("the damage passes for a torn end")
	}
}
