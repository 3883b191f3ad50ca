package folder

import (
	"testing"
	"time"
)

func TestSaveThatStandsByItsPredecessorYieldsWhateverTheClocks(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Hour} {
		a, b := pair(t, "f")
		save := func(d *device, text string, rank func(p *Plan, old *Entry)) {
			old := d.stat("f")
			d.do(func(p *Plan) error {
				err := p.Put("f", Write{Content: ref(text)})
				rank(p, old)
				return err
			})
		}
		b.wait(ahead)
		b.put("f", "base")
		meet(a, b)
		a.wait(1e9)
		save(a, "real", func(p *Plan, old *Entry) { p.StandAbove(old) })
		b.wait(5e9)
		save(b, "minor", func(p *Plan, old *Entry) { p.StandBy(old, 1, b.id, "tag") })
		meet(a, b)
		a.want("f=real", "f~B=minor")
		b.want("f=real", "f~B=minor")
	}
}
