package folder

import (
	"slices"
	"testing"
	"time"
)

func TestAUnitGoesBackWholeThoughHistoryIsThinnedMeanwhile(t *testing.T) {
	for expires, needed := range map[string]bool{"passing": false, "deleted": true} {
		for at, pauses := 1, 1; at <= pauses; at++ {
			d := newDevice(t, "a")
			change := func(fn func(*Plan) error) {
				d.wait(time.Second)
				d.do(func(p *Plan) (err error) {
					if err = fn(p); err == nil {
						p.Drafts, err = d.Stamp(p.Drafts, Author{Device: d.id, Rand: d.rand})
					}
					return err
				})
			}
			put := func(name, text string) {
				change(func(p *Plan) error { return p.Put("x.app/"+name, Write{Content: ref(text)}) })
			}
			put("a", "old")
			put("b", "deleted")
			then, want := d.clock+int64(time.Second/2), d.listing()
			put("a", "passing")
			put("a", "new")
			change(func(p *Plan) error { return p.Remove("x.app/b", false) })
			now := d.listing()
			pauses = 0
			change(func(p *Plan) error {
				p.pacer = func() {
					pauses++
					for v := range d.Each(slices.Clone(d.Past)) {
						if pauses == at && textOf(&v.Meta) == expires {
							d.Expire(v)
						}
					}
				}
				return p.RestoreAt("", then)
			})
			if got := d.listing(); !slices.Equal(got, want) && (!needed || !slices.Equal(got, now)) {
				t.Errorf("with the %s version gone at pause %d, the unit is %q", expires, at, got)
			}
		}
	}
}
