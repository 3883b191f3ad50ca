package folder

import (
	"slices"
	"testing"
)

// forgetDirs drops the history of directories, which has no content to keep it.
func (d *device) forgetDirs() {
	for _, v := range slices.Collect(d.Each(d.Past)) {
		if v.Kind == Dir {
			d.Expire(v)
		}
	}
}

func TestARestoreInAUnitBringsBackItsDirectoriesInTheSameChange(t *testing.T) {
	for name, c := range map[string]struct{ top, removed, restored string }{
		"a bundle":      {"u.app", "u.app", "u.app"},
		"a marked unit": {"u", "u", "u"},
		"a part of one": {"u", "u/e", "u/e"},
		"one file":      {"u.app", "u.app/e", "u.app/e/deep/g"},
	} {
		t.Run(name, func(t *testing.T) {
			maker, restorer := newDevice(t, "A"), newDevice(t, "B")
			for _, name := range []string{"/f", "/e/deep/g", "/.lockboxunit"} {
				maker.putStamped(c.top + name)
			}
			restorer.pull(maker)
			want := restorer.listing()
			restorer.stamping(func(p *Plan) error { return p.Remove(c.removed, true) })
			restorer.forgetDirs()
			restorer.stamping(func(p *Plan) error { return p.Restore(c.restored, "") })
			if restorer.tidy() {
				t.Error("a chore has changed the unit after its seal")
			}
			maker.pull(restorer)
			devices := []*device{restorer, maker}
			if c.top != "u" { // That checkpoint covers nothing, and so no basis.
				devices = append(devices, restorer.fromCheckpoint("C"))
			}
			for _, d := range devices {
				d.tend()
				d.want(want...)
				d.check()
			}
		})
	}
}
