package mount_test

import "testing"

func TestTheLaterOfTwoSavesApartHasTheNameThoughTheOtherWasBlind(t *testing.T) {
	a, b := pair(t)
	a.write("f", "first")
	apart(b, a, func() {
		b.write("f", "B")
		b.expect("f", "B")
		b.expectFiles(".", "B", "first")
	}, func() { a.write("f", "A") })
	b.expect("f", "A")
	b.expectFiles(".", "A", "B")
}

func TestMovingOneOfADevicesFilesOverAnother(t *testing.T) {
	a, b := pair(t)
	b.sh(`for d in plain edited ours; do mkdir $d; printf draft > $d/draft; printf B > $d/f; done; printf 2 >> edited/f`)
	sync(b, a)
	a.sh(`printf A >> ours/draft; for d in *; do mv $d/draft $d/f; done`)
	a.expectFiles("plain", "draft")
	a.expectFiles("edited", "draft", "B2")
	a.expectFiles("ours", "draftA", "B")
}
