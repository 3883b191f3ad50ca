package dossier_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/test/hubtest"
)

// history is a circle of a, b and lost, in which lost is evicted and late then joins.
type history struct {
	root             org.Key
	a, b, lost, late *hubtest.Device
	eviction         circle.RecordID
}

func newHistory(t *testing.T) (h history) {
	root := org.NewKey()
	cert := must.Get(org.CertifyAdmin(root, "admin", org.KeyOf(root)))
	enrolment := must.Get(org.Enrol(rand.Reader, cert, root, "ann", must.Get(org.HubList{Org: "Example"}.Sign(root))))
	h.root, h.a = org.KeyOf(root), must.Get(hubtest.Found("a", enrolment.Marshal()))
	h.b, h.lost = must.Get(h.a.Admit("b")), must.Get(h.a.Admit("lost"))
	draft := must.Get(h.a.Log().AdminEvict(h.lost.ID, cert))
	if err := h.a.Sign(draft, root); err != nil {
		t.Fatal(err)
	}
	h.eviction, h.late = draft.ID(), must.Get(h.a.Admit("late"))
	return h
}

func request(d *hubtest.Device, time int64) []byte {
	next := org.NewKey()
	draft := must.Get(d.Log().ForgottenPhrase(org.KeyOf(next), d.ID))
	draft.Time = time
	return must.Get(draft, draft.Sign(next, d.Key)).Marshal()
}

func TestOrderDoesNotMatter(t *testing.T) {
	h := newHistory(t)
	records := h.a.Log().Since(nil)
	updates := []dossier.Update{
		{Records: records[:3], Requests: [][]byte{request(h.lost, 9)}},
		{Records: records[:2], Requests: [][]byte{request(h.b, 1)}, Contacts: []dossier.Contact{{Device: h.b.ID, Time: 9000}}},
		{Records: records[:2], Requests: [][]byte{request(h.b, 2)}, Contacts: []dossier.Contact{{Device: h.b.ID, Time: 1000}}},
		{Records: records[:4], Confirmations: []dossier.Confirmation{dossier.Confirm(h.a.Key, h.eviction, dossier.Seen, 7)}},
		{Records: records, Confirmations: []dossier.Confirmation{dossier.Confirm(h.a.Key, h.eviction, dossier.Rewrapped, 5)}},
	}
	fold := func(updates []dossier.Update) (direct, replayed *dossier.Dossier) {
		direct, replayed = dossier.New(h.a.Log().ID()), dossier.New(h.a.Log().ID())
		for _, u := range updates {
			var news dossier.Update
			direct, news, _ = direct.Merge(h.root, u)
			replayed, _, _ = replayed.Restore(h.root, news)
		}
		return direct, replayed
	}
	want, _ := fold(updates)
	if len(want.Requests) != 1 || want.Requests[0].Time != 2 || want.LastContact(h.b.ID) != 9000 ||
		want.Confirmation(h.eviction, h.a.ID).Stage != dossier.Rewrapped {
		t.Fatalf("got %+v", want)
	}
	rapid.Check(t, func(t *rapid.T) {
		direct, replayed := fold(rapid.Permutation(slices.Concat(updates, updates)).Draw(t, "order"))
		whole, _ := fold([]dossier.Update{direct.Since(nil)})
		if direct.Digest != want.Digest || replayed.Digest != want.Digest || whole.Digest != want.Digest {
			t.Fatal("the digests differ")
		}
	})
}

func TestForgeriesAreLeftOut(t *testing.T) {
	h := newHistory(t)
	log := dossier.Update{Records: h.a.Log().Since(nil)}
	if _, _, err := dossier.New(h.a.Log().ID()).Merge(org.Key{1}, log); !errors.Is(err, dossier.ErrForeign) {
		t.Fatalf("another root took the circle: %v", err)
	}
	d, _, _ := dossier.New(h.a.Log().ID()).Merge(h.root, log)
	promoted, borrowed := dossier.Confirm(h.a.Key, h.eviction, dossier.Seen, 1), dossier.Confirm(h.lost.Key, h.eviction, dossier.Rewrapped, 1)
	promoted.Stage, borrowed.Device = dossier.Rewrapped, h.b.ID
	unsigned := request(h.b, 1)
	unsigned[len(unsigned)-1]++
	for i, u := range []dossier.Update{
		{Confirmations: []dossier.Confirmation{promoted}},
		{Confirmations: []dossier.Confirmation{borrowed}},
		{Confirmations: []dossier.Confirmation{dossier.Confirm(org.NewKey(), h.eviction, dossier.Seen, 1)}},
		{Confirmations: []dossier.Confirmation{dossier.Confirm(h.a.Key, circle.RecordID{1}, dossier.Seen, 1)}},
		{Requests: [][]byte{unsigned}},
	} {
		if next, _, err := d.Merge(h.root, u); next != d || err == nil {
			t.Errorf("update %d was taken", i)
		}
	}
}

func TestAnEvictionWaitsOnlyForThoseWhoCameBefore(t *testing.T) {
	h := newHistory(t)
	if err := h.a.Merge(must.Get(h.b.Admit("unaware")).Log().Since(nil)); err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, m := range dossier.Awaited(h.a.Log(), h.eviction) {
		names = append(names, m.Name)
	}
	if slices.Sort(names); !slices.Equal(names, []string{"a", "b", "unaware"}) {
		t.Fatalf("it waits for %q", names)
	}
}

func TestASummaryReadsTheLogOnceForAllItsEvictions(t *testing.T) {
	h := newHistory(t)
	allocationsAfter := func(evictions int) float64 {
		for range evictions {
			must.Get(0, h.a.Evict(must.Get(h.a.Admit("guest"))))
		}
		d := &dossier.Dossier{Log: h.a.Log()}
		return testing.AllocsPerRun(1, func() { d.Summary() })
	}
	if few, many := allocationsAfter(15), allocationsAfter(45); many > 5*few {
		t.Errorf("four times the evictions take %.0f allocations for %.0f", many, few)
	}
}
