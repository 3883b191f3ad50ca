package drafts

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
)

// listsAtSync has the names that a power cut would leave.
type listsAtSync struct {
	disk.FS
	durable []string
}

func (d *listsAtSync) SyncDir(dirs ...string) (err error) {
	if slices.Contains(dirs, dirName) {
		d.durable, err = d.List(dirName)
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

func TestATornUnsyncedTailIsNoDamage(t *testing.T) {
	home, sealer := disk.Dir(t.TempDir()), NewSealer(make([]byte, 32))
	d, state, file := New(home, sealer), &State{Name: "f", Size: 4}, strings.NewReader("text")
	all := Changes{Written: []Span{{0, 4}}}
	err := errors.Join(d.Append(state, file, all), d.Write(state, file, all, Changes{}))
	defer d.Close()
	synced := d.size
	for range 3 {
		err = errors.Join(err, d.Append(state, file, all))
	}
	if names, _ := list(home); err != nil || len(names) != 1 {
		t.Fatalf("the drafts are %q: %v", names, err)
	}
	for _, at := range []int64{synced + 9, 9} {
		f, err := home.Open(path.Join(dirName, d.name))
		if err != nil {
			t.Fatal(err)
		}
		_, err = f.WriteAt(make([]byte, 16), at)
		if err = errors.Join(err, f.Close()); err != nil {
			t.Fatal(err)
		}
		loss := (&leftover{Left: &Left{home: home}, name: d.name, sealer: sealer}).loss()
		if (loss != nil) != (at < synced) {
			t.Errorf("with zeros at %d, of %d synced bytes: %v", at, synced, loss)
		}
	}
}

func TestARecycledDraftHasNothingOfTheLast(t *testing.T) {
	home, sealer := disk.Dir(t.TempDir()), NewSealer(make([]byte, 32))
	d, file, all := New(home, sealer), strings.NewReader("text"), Changes{Written: []Span{{0, 4}}}
	err := errors.Join(d.Append(&State{Name: "f", Size: 4}, file, all), d.Append(&State{Name: "f", Size: 4}, file, all))
	if d = d.Recycle(); err != nil || Count(home) != 0 {
		t.Fatalf("%d drafts count: %v", Count(home), err)
	}
	defer d.Remove()
	left := &leftover{Left: &Left{home: home}, name: d.name}
	err = errors.Join(d.Append(&State{Name: "g", Size: 4}, file, all), left.loadWith(sealer))
	if err != nil || left.ends != 1 || left.state.Name != "g" {
		t.Errorf("it has %d states, the last of %q: %v", left.ends, left.state.Name, err)
	}
}
