package folder

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// withHistory returns a new device that gets from a checkpoint what d has, in any order. No
// member has the versions with the texts given any more.
func (d *device) withHistory(seed uint64, thinned ...string) *device {
	fresh, dead := newDevice(d.TB, "fresh"), d.Past.Union(d.Stubs)
	fresh.clock, fresh.hooks.Forgotten = d.clock, dead.Has
	for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(d.log)) {
		if v := d.log[i]; !slices.Contains(thinned, textOf(&v.Meta)) {
			fresh.wait(time.Second)
			fresh.receive(v)
		}
	}
	fresh.Settle()
	return fresh
}

func TestHistoryFromACheckpointIsInOrder(t *testing.T) {
	a, b := pair(t)
	for i := range 6 {
		[]*device{a, b}[i%2].put("f", fmt.Sprint(i))
		meet(a, b)
	}
	for seed := range uint64(50) {
		a.withHistory(seed).wantHistory("f", "5", "4", "3", "2", "1", "0")
		fresh := a.withHistory(seed, "2", "4")
		fresh.wantHistory("f", "5", "3", "1", "0")
		fresh.restore("f", "")
		fresh.want("f=3")
	}
}

func TestHistoryFromACheckpointIsInOrderWhateverTheClocks(t *testing.T) {
	a, b := pair(t)
	b.skew = -int64(20 * 365 * day)
	for i := range 6 {
		[]*device{a, b}[i%2].put("f", fmt.Sprint(i))
		meet(a, b)
	}
	for seed := range uint64(50) {
		a.withHistory(seed).wantHistory("f", "5", "4", "3", "2", "1", "0")
	}
}

func TestUndoOnADeviceThatGotItsHistoryFromACheckpoint(t *testing.T) {
	a, thief := pair(t)
	for i := range 4 {
		a.put("overwritten", fmt.Sprint("a", i))
		a.put("deleted", fmt.Sprint("b", i))
	}
	meet(a, thief)
	thief.wait(time.Hour)
	since := thief.clock
	thief.put("overwritten", "junk")
	thief.remove("deleted")
	meet(a, thief)
	for seed := range uint64(50) {
		fresh := a.withHistory(seed, "a1", "b1")
		fresh.wantHistory("deleted", "deleted", "b3", "b2", "b0")
		fresh.undo(thief, since)
		fresh.want("overwritten=a3", "deleted=b3")
	}
}

func TestForgottenVersionThatComesAgainIsStillOld(t *testing.T) {
	a, b := pair(t, "f")
	b.put("f", "apart")
	a.wait(time.Minute)
	for i := range 3 {
		a.put("f", fmt.Sprint(i))
	}
	fresh := a.withHistory(0, "old", "0")
	fresh.pull(b)
	fresh.wantHistory("f", "2", "apart", "1", "old")
}

// The device's own edit is the newest, and all that came after it seemed to be as new.
func TestLateVersionIsNewerThanWhatItReplacedByWayOfAStub(t *testing.T) {
	a, b := pair(t, "f")
	a.wait(time.Minute)
	a.put("f", "first")
	known := len(a.log)
	for _, text := range []string{"stub", "late", "last"} {
		a.wait(time.Minute)
		a.put("f", text)
	}
	b.wait(time.Hour)
	b.put("f", "apart")
	b.receive(a.log[known-1])
	b.hooks.Forgotten = a.Past.Has
	b.receive(Version{Header: a.log[known].Header})
	b.pull(a)
	b.wantHistory("f", "apart", "last", "late", "first", "old")
}

// A checkpoint lists the first version, which comes after those that are waiting to replace it.
func TestOvertakenVersionIsOldOnceTheStubAboveItIsForgotten(t *testing.T) {
	a, b := pair(t, "f")
	known := len(a.log)
	for _, text := range []string{"first", "stub", "later", "last"} {
		a.wait(time.Minute)
		a.put("f", text)
	}
	first, stub, later := a.log[known], Version{Header: a.log[known+1].Header}, a.log[known+2]
	first.Order, later.Order = 0, 0
	b.Add(&stub, false)
	b.Add(&later, false)
	b.Add(&first, true)
	b.Show(b.Get(later.Dot))
	b.Drop(b.Get(stub.Dot))
	b.receive(a.log[known+3])
	b.wantHistory("f", "last", "later", "first", "old")
}

// Only the stubs tie the first version to the later one, which came before all of them.
func TestVersionThatCameBeforeItsStubsIsOlderThanWhatReplacedThem(t *testing.T) {
	for _, c := range []struct{ stubs, forgotten int }{{1, 0}, {1, 1}, {3, 0}, {3, 1}} {
		a, b := pair(t, "f")
		known := len(a.log)
		for _, text := range slices.Concat([]string{"first"}, []string{"x", "y", "z"}[:c.stubs], []string{"later", "last"}) {
			a.wait(time.Minute)
			a.put("f", text)
		}
		first, stubs, later := a.log[known], a.log[known+1:][:c.stubs], a.log[known+1+c.stubs]
		first.Order, later.Order = 0, 0
		b.Add(&later, false)
		b.Add(&first, true)
		for _, v := range stubs {
			b.Add(&Version{Header: v.Header}, false)
		}
		b.Show(b.Get(later.Dot))
		for _, v := range stubs[c.stubs-c.forgotten:] {
			b.Drop(b.Get(v.Dot))
		}
		b.receive(a.log[len(a.log)-1])
		b.wantHistory("f", "last", "later", "first", "old")
	}
}

// The first version came after the device's own, newer edit, and no header ties it to the late one.
func TestLateVersionIsNewerThanWhatItReplacedByWayOfForgottenOnes(t *testing.T) {
	a, b := pair(t, "f")
	known := len(a.log)
	for _, text := range []string{"first", "forgotten", "forgotten too", "late", "last"} {
		a.wait(time.Minute)
		a.put("f", text)
	}
	b.wait(time.Hour)
	b.put("f", "apart")
	b.receive(a.log[known])
	b.hooks.Forgotten = a.Past.Has
	b.Remove(b.Get(a.log[known].Dot), Removal{})
	b.receive(a.log[known+3])
	b.receive(a.log[known+4])
	b.wantHistory("f", "apart", "last", "late", "first", "old")
}

func TestABackdatedVersionMakesNoLateOneSeemNew(t *testing.T) {
	a, b := pair(t, "f")
	known := len(a.log)
	for _, text := range []string{"late", "forgotten", "forgotten too", "good"} {
		a.wait(time.Minute)
		a.put("f", text)
	}
	meet(a, b)
	b.skew = -int64(day)
	b.put("f", "backdated")
	b.put("f", "last")
	fresh := newDevice(t, "fresh")
	fresh.clock, fresh.hooks.Forgotten = a.clock, a.Past.Has
	for _, i := range []int{3, 4, 5, 0} {
		fresh.receive(b.log[known+i])
	}
	fresh.wantHistory("f", "last", "backdated", "good", "late")
}
