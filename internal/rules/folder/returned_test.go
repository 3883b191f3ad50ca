package folder

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// broughtBack returns a device that has only a carrier of the first version of away's file, and
// to which a checkpoint has said which of away's versions are dead.
func broughtBack(away *device) *device {
	d, original := newDevice(away.TB, "returned"), &away.log[0]
	d.clock, d.hooks.Forgotten = away.clock, away.Past.Union(away.Stubs).Has
	m := carrier(original, original.Meta)
	m.File = FileID{1}
	d.commit([]Draft{{Meta: m}})
	return d
}

func TestCarrierGoesWhenItsOriginalComesAsHistory(t *testing.T) {
	for edits := 1; edits <= 2; edits++ {
		away := newDevice(t, "away")
		for i := range 1 + edits {
			away.put("f", fmt.Sprint(i))
		}
		for seed := range uint64(30) {
			d := broughtBack(away)
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(away.log)) {
				d.receive(away.log[i])
				d.tidy()
			}
			d.want(fmt.Sprint("f=", edits))
		}
	}
}

func TestCarrierStaysWhileOnlyHistoryHasReplacedItsOriginal(t *testing.T) {
	away := newDevice(t, "away")
	for i := range 3 {
		away.put("f", fmt.Sprint(i))
	}
	d := broughtBack(away)
	d.receive(away.log[0])
	d.receive(away.log[1])
	d.tidy()
	d.want("f=0")
}

func TestCarrierGoesWhenOnlyItsOriginalsSuccessorComes(t *testing.T) {
	for name, c := range map[string]struct {
		onAway, here string
		givenUp      bool
		want         []string
	}{
		"edited":              {"a put f 1", "b split", false, []string{"f=1"}},
		"edited and renamed":  {"a put f 1, a mv f g", "b split", false, []string{"g=1"}},
		"deleted":             {"a rm f", "b split", false, []string{"f=0"}},
		"made anew":           {"a rm f, a put f 1, a put f 2", "b split", false, []string{"f=2", "f~A=0"}},
		"renamed here":        {"a put f 1", "b mv f g", false, []string{"f=1", "g=0"}},
		"perhaps given up on": {"a put f 1", "b split", true, []string{"f=1", "f~A=0"}},
	} {
		t.Run(name, func(t *testing.T) {
			away, d := pair(t)
			away.put("f", "0")
			s := away.Strays()[0]
			s.MayBeGivenUp = c.givenUp
			d.do(func(p *Plan) error { return p.Beside(s, func(*Version) bool { return true }) })
			play(away, d, c.onAway+", "+c.here)
			d.hooks.Forgotten = away.Past.Union(away.Stubs).Has
			for _, v := range away.log {
				if !d.forgotten(v.Dot) {
					d.receive(v)
				}
			}
			d.tidy()
			d.want(c.want...)
		})
	}
}

func TestCarrierGoesThoughItWasThoughtLostWhenItsOriginalCame(t *testing.T) {
	away, d := pair(t)
	away.put("f", "0")
	s := away.Strays()[0]
	d.do(func(p *Plan) error { return p.Beside(s, func(*Version) bool { return true }) })
	carrier := d.log[0].Dot
	d.Recede(d.Get(carrier))
	d.pull(away)
	d.tidy()
	d.Show(d.Get(carrier))
	d.tidy()
	away.put("f", "1")
	d.pull(away)
	d.tidy()
	d.want("f=1")
}
