package folder

import "testing"

// sharedIndex returns two devices that have a repository with an index.
func sharedIndex(t *testing.T) (a, b *device) {
	a, b = sharedRepository(t, 1)
	a.stamping(func(p *Plan) error { return p.Put(".git/index", Write{Content: ref("first"), Meaning: "staged"}) })
	b.pull(a)
	return a, b
}

func (d *device) look() {
	d.stamping(func(p *Plan) error { return p.Put(".git/index", Write{Content: ref("again"), Meaning: "staged"}) })
}

func (d *device) removeRepository() {
	d.stamping(func(p *Plan) error { return p.Remove(".git", true) })
}

func TestALookNeverShowsADeletedRepository(t *testing.T) {
	a, b := sharedIndex(t)
	a.look()
	b.removeRepository()
	a.pull(b)
	b.pull(a)
	for _, d := range []*device{a, b} {
		d.want()
		d.check()
	}
	meet(a, b)
	if a.want(); a.Files.Len() > 0 {
		t.Errorf("the versions %v are left", a.Files)
	}
}

func TestANewRepositoryGetsNoLookAtTheDeletedOne(t *testing.T) {
	a, b := sharedIndex(t)
	a.look()
	b.removeRepository()
	b.pull(a)
	b.stamping(func(p *Plan) error { return p.Mkdir(".git", Attrs{}, false) })
	b.want(".git/")
	b.putStamped(".git/HEAD")
	b.want(".git/", ".git/HEAD=.git/HEAD")
	meet(a, b)
	a.want(".git/", ".git/HEAD=.git/HEAD")
}

// The look is struck on the other side of a fork before it shows, so the deletion finds nothing of it to take.
func TestADeletionOfALookTakesTheIndexThatWasLookedAt(t *testing.T) {
	a, b := sharedIndex(t)
	c := newDevice(t, "C")
	c.pull(a)
	hold := c.Hold(c.stat(".git").Dir)
	a.look()
	look := a.stat(".git/index").Dot
	b.removeRepository()
	b.pull(a)
	b.tidy()
	a.removeRepository()
	for _, v := range append(b.log, a.log...) {
		if v.Dot != look {
			c.receive(v)
		}
	}
	c.LetGo(hold)
	c.Settle()
	if c.want(); c.units.all[0].top.visible() {
		t.Error("the deleted unit still has entries")
	}
}
