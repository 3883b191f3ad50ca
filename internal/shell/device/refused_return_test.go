package device

import "testing"

func TestRefusedReturnLeavesNoMemberBehind(t *testing.T) {
	c := newCircle(t, "a", "laptop")
	a, laptop := c[0].down(), c[1]
	laptop.evict(a)
	laptop.down()
	a.up().evict(laptop)
	before := len(a.Log().Since(nil))
	_, err := Join(laptop.ctx(), laptop.cfg, a.invite(), "again", false)
	wantText(t, err, "another --home")
	if len(a.Log().Since(nil)) != before {
		t.Error("the sponsor has admitted a device that does not exist")
	}
}
