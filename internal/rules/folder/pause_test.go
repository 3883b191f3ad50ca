package folder

import (
	"fmt"
	"testing"
)

func TestRemovalOfALargeTreeLetsOtherChangesThrough(t *testing.T) {
	d := newDevice(t, "a")
	d.do(func(p *Plan) (err error) {
		for i := 0; i < 3*namesPerPause && err == nil; i++ {
			err = p.Put(fmt.Sprintf("top/%d/f%d", i/(namesPerPause-1), i), Write{Content: ref("old")})
		}
		return err
	})
	meanwhile := []func(){
		func() { // The walk has finished top/0, and is in top/1.
			d.put("top/0/f0", "edited")
			d.put("elsewhere", "new")
			d.move("top/0", "top/2/again")
			d.move("top/3", "rescued")
			d.move("top/2/again/f1", "top/2/twice")
		},
		func() { d.remove("rescued/f1533") },
	}
	d.do(func(p *Plan) error {
		p.Pause = func() {
			meanwhile[0]()
			meanwhile = meanwhile[1:]
		}
		return p.Remove("top", true)
	})
	if len(meanwhile) > 0 {
		t.Fatalf("%d pauses too few", len(meanwhile))
	}
	d.want("elsewhere=new", "rescued/", "rescued/f1534=old", "rescued/f1535=old", "top/", "top/2/", "top/2/again/", "top/2/again/f0=edited")
}
