package mount_test

import "testing"

func TestTheSideOfAUnitThatIsKeptGetsNothingOfTheOther(t *testing.T) {
	a, b := pair(t)
	a.sh(`for u in a b; do mkdir $u.scriv; echo old > $u.scriv/f; done`)
	const edit = `for f in */f; do echo "$1" >> $f; done`
	apart(a, b, func() { a.sh(edit, "A") }, func() { b.sh(edit, "B") })
	// Whichever device has copied a side, the other has not read it.
	const keep = `rm -r $1.scriv; mv $1\ * $1.scriv; cd $1.scriv; mv f g; cp g f; rm g; ls`
	if got := a.sh(keep, "a") + b.sh(keep, "b"); got != "f\nf\n" {
		t.Errorf("the sides have %q", got)
	}
}
