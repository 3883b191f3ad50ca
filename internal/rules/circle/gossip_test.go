package circle

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

func TestWhomWeListenTo(t *testing.T) {
	h := baseHistory(
		"n join N after r4 by B,phrase1",
		"x evict L after r4 by admin",
		"bye leave L after r4 by L",
		"t join T after r4 by L,phrase1",
		"k evict A after r4 by L,phrase1",
		"u evict B after t by T,phrase1")
	for _, c := range []struct{ name, ours, peer, offered, want string }{
		{"a member is heard in full", "", "B", "n x t", "n x t"},
		{"so is one that joined while we were away", "", "N", "n x", "n x"},
		{"a peer is heard up to its removal", "", "L", "t bye k", "t bye"},
		{"an evicted thief is not heard", "x", "L", "k t", "x"},
		{"nor is the device that it admitted", "x", "T", "t u", "x"},
		{"nor is a stranger", "", "N", "x", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			got := must.Get(h.log(strings.Fields(c.ours)...).Hear(id(c.peer), h.records(strings.Fields(c.offered)...)))
			sameLog(t, got, h.log(strings.Fields(c.want)...))
		})
	}
	sameLog(t, must.Get(Empty(h.circle).Hear(id("B"), h.log("x").Since(nil))), h.log("x"))
}

func TestWhatWeTell(t *testing.T) {
	h := baseHistory(
		"t join T after r4 by L,phrase1",
		"x evict L after r4 by admin",
		"n join N after t,x by B,phrase1")
	l, old := h.log("t", "x", "n"), h.log()
	for peer, want := range map[string]string{"A": "t x n", "L": "x", "T": "t x", "stranger": ""} {
		told := l.Tell(id(peer), append(old.Heads(), RecordID{1}))
		if len(told) != len(strings.Fields(want)) {
			t.Errorf("%s is told %d records, want %q", peer, len(told), want)
		}
		sameLog(t, must.Get(old.Merge(told)), h.log(strings.Fields(want)...))
	}
}

// flood returns records that L signs on r4, all concurrent.
func (h *history) flood(prefix string, n int) (ids []string) {
	for i := range n {
		ids = append(ids, fmt.Sprint(prefix, i))
		h.write(ids[i] + " evict C after r4 by L,phrase1")
	}
	return ids
}

func TestFloodNeverBlocksAnEviction(t *testing.T) {
	h := baseHistory("t join T after r4 by L,phrase1")
	fill := func(prefix string) *Log {
		return must.Get(h.log().Restore(h.records(h.flood(prefix, MaxStanding-3)...)))
	}
	a, b := fill("a"), fill("b")
	if more, err := a.Hear(id("L"), h.records("t")); more != a || !errors.Is(err, ErrFlood) {
		t.Fatalf("a full log grew to %d records, with error %v", more.Len(), err)
	}

	a = must.Get(a.Add(must.Get(a.Evict(id("L"), id("A"), pub("phrase1"))), key("A"), key("phrase1")))
	b = must.Get(b.Hear(id("A"), a.Since(b.Heads())))
	if got := memberNames(b); got != "A B" {
		t.Fatalf("members after the eviction: %s", got)
	}

	// The logs meet again, and the circle can still grow.
	a = must.Get(a.Hear(id("B"), b.Since(a.Heads())))
	sameLog(t, a, b)
	a = must.Get(a.Add(must.Get(a.Join(id("N"), "N", testKEM, id("A"), pub("phrase1"))), key("N"), key("A"), key("phrase1")))
	if b = must.Get(b.Hear(id("N"), a.Since(b.Heads()))); memberNames(b) != "A B N" {
		t.Fatalf("members after the join: %s", memberNames(b))
	}
}

func TestOverfullLogStillHearsRevocations(t *testing.T) {
	h := baseHistory("t join T after r4 by L,phrase1", "x evict B after r4 by A,phrase1", "p phrase phrase2 after r4 by A,phrase1")
	full := must.Get(h.log().Restore(h.records(h.flood("a", MaxStanding)...)))
	l, err := full.Hear(id("A"), h.records("t", "x", "p"))
	if !errors.Is(err, ErrFlood) || memberNames(l) != "A L" || !l.IsOwner(pub("phrase2")) || l.Has(h.ids["t"]) {
		t.Fatalf("members %s, error %v", memberNames(l), err)
	}
}

func TestOverfullLogsAgreeAfterEvictingOneDeviceApart(t *testing.T) {
	h := baseHistory("x evict C after r4 by A,phrase1", "y evict C after r4 by B,phrase1")
	full := must.Get(h.log().Restore(h.records(h.flood("a", MaxStanding)...)))
	a, b := must.Get(full.Restore(h.records("x"))), must.Get(full.Restore(h.records("y")))
	a2, _ := a.Hear(id("B"), b.Since(a.Heads()))
	b2, _ := b.Hear(id("A"), a.Since(b.Heads()))
	sameLog(t, a2, b2)
}

func TestFullCircleRefusesJoinsOnly(t *testing.T) {
	l := baseHistory().log()
	for i := 0; ; i++ {
		name := fmt.Sprint("D", i)
		d, err := l.Join(id(name), name, testKEM, id("A"), pub("phrase1"))
		if err != nil {
			if !errors.Is(err, ErrFull) || len(l.Members()) != MaxMembers {
				t.Fatalf("at %d members: %v", len(l.Members()), err)
			}
			break
		}
		l = must.Get(l.Add(d, key(name), key("A"), key("phrase1")))
	}
	if l = must.Get(l.Add(must.Get(l.AdminEvict(id("L"), admins["admin"])), key("admin"))); l.Live(id("L")) {
		t.Fatal("L is still a member")
	}
}

func TestFloodOfJoinsIsNotHeard(t *testing.T) {
	h := baseHistory()
	l := h.log()
	for i := range MaxHeard {
		h.write(fmt.Sprintf("j join T%d after r4 by L,phrase1", i))
		l, _ = l.Hear(id("L"), h.records("j"))
	}
	if len(l.Members()) != MaxHeard {
		t.Fatalf("%d members", len(l.Members()))
	}
	h.write("x evict L after r4 by admin")
	if l = must.Get(l.Hear(id("A"), h.records("x"))); memberNames(l) != "A B C" {
		t.Fatalf("members after the eviction: %s", memberNames(l))
	}
}

func TestHeldStrangerLearnsWhy(t *testing.T) {
	h := baseHistory("t join T after r4 by L,phrase1", "x evict L after r4 by admin", "n join N after x by A,phrase1")
	ours, theirs := h.log("x", "n"), h.log("t")
	sameLog(t, must.Get(theirs.Hear(id("A"), ours.Rebut(id("T"), theirs.Heads(), theirs.Since(nil)))), h.log("t", "x"))
	if told := ours.Rebut(id("U"), nil, theirs.Since(nil)); told != nil {
		t.Errorf("a key with no join is told %d records", len(told))
	}
}
