package device

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/replica"
)

func TestJoiningAgainWarnsOfALostNewestSegment(t *testing.T) {
	for name, lose := range map[string]bool{"lost": true, "kept": false} {
		t.Run(name, func(t *testing.T) {
			nodes := newCircle(t, "a", "b")
			a, b := nodes[0], nodes[1]
			a.down()
			b.put("new", "1", replica.Saved)
			b.down()
			tables, err := filepath.Glob(filepath.Join(b.cfg.Home, "store/index-*/table*"))
			b.check(err)
			// So a kill leaves a home that has yet to save its index.
			for _, name := range append(tables, filepath.Join(b.cfg.Home, "store/closed")) {
				b.check(os.Remove(name))
			}
			if lose {
				names, err := filepath.Glob(filepath.Join(b.cfg.Home, "store/index-*/*.seg"))
				b.check(err)
				b.check(os.Remove(names[len(names)-1]))
			}
			a.up().evict(b)
			refusal := errors.New("not confirmed")
			b.cfg.Confirm = func(string) error { return refusal }
			if _, err = Join(b.ctx(), b.cfg, a.invite(), "b", false); lose {
				wantErr(t, err, refusal)
			} else {
				b.check(err)
			}
		})
	}
}
