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
