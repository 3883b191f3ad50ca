package folder

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
)

// hearOne gives d any one of from's versions that names nothing which d lacks.
func (d *device) hearOne(from *device, random *rand.Rand) {
	lacks := func(dot causal.Dot) bool { return dot.Seq > 0 && d.Get(dot) == nil }
	ready := slices.DeleteFunc(slices.Clone(from.log), func(v Version) bool {
		return d.has[v.ID] || lacks(causal.Dot{Chain: v.Chain, Seq: v.Seq - 1}) || slices.ContainsFunc(v.Needs, lacks) ||
			slices.ContainsFunc(v.Replaces, func(old causal.Ref) bool { return lacks(old.Dot) })
	})
	if len(ready) > 0 {
		d.receive(ready[random.IntN(len(ready))])
		d.Settle()
	}
}

// save writes over what is open as a mount does, and returns what is open then.
func (d *device) save(name, text string, open *Entry) *Entry {
	d.do(func(p *Plan) error { return p.Put(name, Write{Content: ref(text), Base: open, Follow: open.File}) })
	all := walk(d, d.Tree, "")
	return &all[slices.IndexFunc(all, func(e Entry) bool { return textOf(&e.Meta) == text })]
}

var appendSeeds = flag.Int("append-seeds", 500, "how many schedules of appends to try")

func TestRenameStandsWhileOthersWriteTheOpenFile(t *testing.T) {
	t.Parallel()
	seeds := []uint64{17263} // The end of a hold overtakes the end of a copy.
	for seed := range uint64(*appendSeeds) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b := pair(t, "f")
		all := []*device{a, b, newDevice(t, "C")}
		meet(all...)
		open := []*Entry{a.stat("f"), b.stat("f")}
		renameAt := 8 + random.IntN(20)
		for step := range 50 {
			i, text := random.IntN(3), fmt.Sprint(step)
			d := all[i]
			d.clock += 100
			switch op := random.IntN(8); {
			case step == renameAt:
				all[2].move("f", "g")
			case op == 0:
				d.tidy()
			case op > 2 || i == 2:
				d.hearOne(all[(i+1+random.IntN(2))%3], random)
			default:
				if e, err := d.Lookup("f"); err == nil && d == b && op == 1 { // It opens the file again.
					open[i] = &e
				}
				open[i] = d.save("f", text, open[i])
			}
		}
		meet(all...)
		if _, err := a.Lookup("f"); err == nil {
			t.Fatalf("seed %d leaves %q:\n%s", seed, a.listing(), a.story())
		}
	}
}

func TestWriterOfTheLosingSideFollowsARename(t *testing.T) {
	for heard := 1; heard <= 3; heard++ {
		a, b := pair(t, "f")
		b.put("f", "b")
		open := b.stat("f")
		a.wait(time.Second)
		a.put("f", "a")
		meet(a, b)
		before := len(a.log)
		a.move("f", "g")
		for _, v := range a.log[before : before+heard] {
			b.receive(v)
		}
		b.save("f", "b2", open)
		meet(a, b)
		if _, err := a.Lookup("f"); err == nil || len(a.listing()) != 2 {
			t.Errorf("after %d of the rename's versions, a save leaves %q", heard, a.listing())
		}
	}
}
