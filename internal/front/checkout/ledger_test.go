package checkout

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"lockbox/internal/base/disk"
)

func TestNotesOutlastATornWriteAndCompaction(t *testing.T) {
	home, secret := t.TempDir(), make([]byte, 32)
	const files, rounds = 600, 5
	for round := range byte(rounds) {
		l := Open(disk.Dir(home), secret, nil, 0)
		var seen []sighting
		for i := range files {
			name := strconv.Itoa(i)
			seen = append(seen, sighting{l.keys("/copy/"+name, "t/"+name), state{round, byte(i)}, i%2 == 0})
		}
		if err := l.record(seen, round == 0); err != nil {
			t.Fatal(err)
		}
		data, _ := os.ReadFile(filepath.Join(home, fileName))
		if err := os.WriteFile(filepath.Join(home, fileName), append(data, "torn"...), 0o600); err != nil || len(data) > 3*2*files*noteSize {
			t.Fatalf("the file has %d bytes: %v", len(data), err)
		}
	}
	l := Open(disk.Dir(home), secret, nil, 0)
	for i := range files {
		name := strconv.Itoa(i)
		if n, own, _, err := l.find(l.keys("/copy/"+name, "t/"+name)); err != nil || !own || n != (note{state{rounds - 1, byte(i)}, true, i%2 == 0, false, 0}) {
			t.Fatalf("file %d has %v, %v, %v", i, n, own, err)
		}
	}
}
