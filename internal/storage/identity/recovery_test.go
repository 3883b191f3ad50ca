package identity

import (
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func TestOneRecoveryKeyOpensEveryCopyOfAHome(t *testing.T) {
	dir := t.TempDir()
	home, keys := disk.Dir(dir), must.Get(Generate(rand.Reader, "laptop"))
	first, second := func() Secret { return RawKey([32]byte{1}) }, func() Secret { return RawKey([32]byte{2}) }
	var copies, printed []string
	backUp := func(with Secret, err error) {
		copied := t.TempDir()
		must.Get(0, errors.Join(err, os.CopyFS(copied, os.DirFS(dir))))
		copies, printed = append(copies, copied), append(printed, must.Get(RecoveryKey(home, with)))
	}
	backUp(first(), keys.Save(home, KeysFile, first()))
	backUp(second(), Lend(home, first(), second()))
	backUp(first(), TakeBack(home, second(), first()))

	retyped := " " + strings.NewReplacer("-", " ", "o", "0").Replace(strings.ToLower(printed[0])) + "\r\n"
	for i, copied := range copies {
		for _, key := range append(printed, retyped) {
			if got, err := Load(disk.Dir(copied), KeysFile, Unlock(answering(key))); err != nil || got.ID != keys.ID {
				t.Errorf("copy %d with %q: %v", i, key, err)
			}
		}
		for key, want := range map[string]error{formatRecovery([32]byte{3}): ErrLocked, printed[0][:40]: errMistyped} {
			if _, err := Load(disk.Dir(copied), KeysFile, Unlock(answering(key))); !errors.Is(err, want) {
				t.Errorf("copy %d with %q: %v", i, key, err)
			}
		}
	}
}

func answering(answer string) User {
	return User{Ask: func(string) ([]byte, error) { return []byte(answer), nil }}
}

func FuzzRecoveryKey(f *testing.F) {
	f.Add([]byte(formatRecovery([32]byte{1})))
	f.Add([]byte(formatRecovery([32]byte{1}, [32]byte{2})))
	f.Fuzz(func(t *testing.T, typed []byte) {
		keys, found, err := parseRecovery(typed)
		if again, _, _ := parseRecovery([]byte(formatRecovery(keys...))); !slices.Equal(again, keys) || err != nil && !found {
			t.Errorf("%q gives %x, then %x: %v", typed, keys, again, err)
		}
	})
}
