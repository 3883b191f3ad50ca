package mount

import (
	"bytes"
	"errors"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/shell/drafts"
)

func TestRekeyKeepsSightingsFromTheOldKey(t *testing.T) {
	home, old, fresh := disk.Dir(t.TempDir()), bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	err := errors.Join(
		disk.WriteFile(home, openedName, drafts.NewSealer(old).Seal(nil, nil, make([]byte, sightingSize), nil)),
		Rekey(home, old, fresh), Rekey(home, old, fresh),
	)
	if err != nil {
		t.Fatal(err)
	}
	for key, want := range map[string]bool{string(old): false, string(fresh): true} {
		if _, err := drafts.NewSealer([]byte(key)).Open(nil, nil, must.Get(disk.ReadFile(home, openedName)), nil); (err == nil) != want {
			t.Errorf("with key %x: %v", key[:1], err)
		}
	}
}

func TestRekeyKeepsTheTimesOfDirectories(t *testing.T) {
	home, old, fresh := disk.Dir(t.TempDir()), bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	if err := errors.Join(writeDirTimes(home, drafts.NewSealer(old), []byte("times")), Rekey(home, old, fresh), Rekey(home, old, fresh)); err != nil {
		t.Fatal(err)
	}
	if plain, err := readDirTimes(home, drafts.NewSealer(fresh)); string(plain) != "times" {
		t.Errorf("the new key reads %q, %v", plain, err)
	}
}
