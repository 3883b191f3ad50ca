package device

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/replica"
)

func TestExportSaysThatAKilledHomeHasLostItsNewestSegment(t *testing.T) {
	n := newCircle(t, "a")[0]
	n.put("old", "1", replica.Saved)
	n.down()
	tables, err := filepath.Glob(filepath.Join(n.cfg.Home, "store/index-*/table*"))
	n.check(err)
	saved := map[string][]byte{}
	for _, name := range tables {
		saved[name], err = os.ReadFile(name)
		n.check(err)
	}
	n.up().put("new", "2", replica.Saved)
	n.down()
	// A kill leaves the index that the last stop saved, and no word of this one.
	for name, data := range saved {
		n.check(os.WriteFile(name, data, 0o600))
	}
	n.check(os.Remove(filepath.Join(n.cfg.Home, "store/closed")))
	n.exports(map[string]string{"old": "1", "new": "2"})

	names, err := filepath.Glob(filepath.Join(n.cfg.Home, "store/index-*/*.seg"))
	n.check(err)
	n.check(os.Remove(names[len(names)-1]))
	n.Device, err = OpenForExport(n.cfg)
	n.check(err)
	defer n.down()
	if _, err := n.Files().Open(n.ctx(), "new"); err == nil {
		t.Fatal("the index has the last save")
	} else if err := n.Shortfall(""); !errors.Is(err, errIncomplete) {
		t.Errorf("the export ends with %v", err)
	}
}
