package folder

import "testing"

// A move that only a held unit still shows gives no file its bytes, or sync would fail once it had left history.
func TestAMoveThatAUnitHasKeptCountsAsNoFile(t *testing.T) {
	a, b := newDevice(t, "A"), newDevice(t, "B")
	change := func(fn func(*Plan) error) {
		a.do(func(p *Plan) (err error) {
			if err = fn(p); err == nil {
				p.Drafts, err = a.Stamp(p.Drafts, Author{Device: a.id, Rand: a.rand})
			}
			return err
		})
		b.pull(a)
	}
	a.mkdir(".git")
	change(func(p *Plan) error { return p.Put(".git/f", Write{Content: ref("f")}) })
	change(func(p *Plan) error { return p.Rename(".git/f", ".git/g", RenameOptions{}) })
	hold := b.Hold(b.units.all[0].top.id)
	change(func(p *Plan) error { return p.Remove(".git/g", false) })
	if b.LetGo(hold); len(b.Files.Minus(b.Shown)) > 0 {
		t.Errorf("%v count as files", b.Files.Minus(b.Shown))
	}
}
