package inventory

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

func dots(seqs ...uint32) (s causal.Set) {
	for _, seq := range seqs {
		s.Add(causal.Dot{Seq: seq})
	}
	return s
}

// series returns parts that are numbered from first, each the base of the next.
func series(first byte, labels ...*Label) (stock Stock) {
	var base parcel.ID
	for i, l := range labels {
		id := parcel.ID{first + byte(i)}
		stock, base = append(stock, &Part{Stock: parcel.Stock{ID: id, First: parcel.ID{first}}, Base: base, Label: l}), id
	}
	return stock
}

func numbers(stock Stock) (ns []byte) {
	for _, p := range stock {
		ns = append(ns, p.ID[0])
	}
	return ns
}

var (
	open     = &Label{}
	end      = &Label{End: true}
	complete = &Label{End: true, Complete: true}
)

func TestOnlyWholeAdditionsToCompleteInventoriesCount(t *testing.T) {
	borrowed := series(1, complete, end)
	borrowed[1].Depositor = circle.DeviceID{1}
	for name, c := range map[string]struct {
		stock Stock
		want  []byte
	}{
		"unfinished":          {series(1, open, end), nil},
		"half of an addition": {series(1, open, complete, open, end, open), []byte{1, 2, 3, 4}},
		"a part is unread":    {series(1, complete, end, nil, end), []byte{1, 2}},
		"the first is unread": {series(1, nil, complete), nil},
		"another's base":      {borrowed, []byte{1}},
		"two":                 {slices.Concat(series(1, complete, open), series(5, open), series(7, open, complete)), []byte{1, 7, 8}},
	} {
		if whole, n := c.stock.Whole(); !slices.Equal(numbers(whole), c.want) || (n == 0) != (c.want == nil) {
			t.Errorf("%s: %d inventories, with parts %v", name, n, numbers(whole))
		}
	}
}

func TestOnlyBodiesWithSomethingNewAreNeeded(t *testing.T) {
	stock := slices.Concat(
		series(1, &Label{Dots: dots(1)}, &Label{Dots: dots(2, 3), Bare: dots(3)}),
		series(5, &Label{Dots: dots(1, 2)}, &Label{Dots: dots(3)}, &Label{Checkpoint: causal.ID{1}}, &Label{Checkpoint: causal.ID{2}}),
	)
	isMember := func(id circle.DeviceID) bool { return id == circle.DeviceID{1} }
	if got := numbers(stock.Needed(dots(1), []causal.ID{{2}}, isMember)); !slices.Equal(got, []byte{2, 6, 7}) {
		t.Errorf("needs %v", got)
	}
	for _, p := range stock[2:] {
		p.Depositor = circle.DeviceID{1}
	}
	if got := numbers(stock.Needed(dots(1), []causal.ID{{2}}, isMember)); !slices.Equal(got, []byte{5, 6, 7}) {
		t.Errorf("with a member's inventory it needs %v", got)
	}
}

func TestARestoredDeviceAbandonsHalfOfAPastThatItLacks(t *testing.T) {
	stock := slices.Concat(series(1, &Label{Dots: dots(1), End: true, Complete: true}), series(5, &Label{Dots: dots(1, 2)}))
	if sound, fresh := usable(stock.Recall(dots(1))).Current(); sound == nil || fresh != nil {
		t.Errorf("without a header it goes on with %+v and %+v", sound, fresh)
	}
	if _, fresh := usable(stock.Recall(dots(1, 2))).Current(); fresh == nil {
		t.Error("with all the headers it does not go on")
	}
}

func usable(m Memory) Memory {
	for _, s := range m {
		s.Usable = true
	}
	return m
}

func TestMemoryNoticesParcelsThatItHasNotWritten(t *testing.T) {
	first, second := parcel.ID{1}, parcel.ID{2}
	for _, c := range []struct {
		listed []parcel.Series
		known  bool
	}{
		{nil, true},
		{[]parcel.Series{{First: first, Last: first, Parcels: 1}}, true},
		{[]parcel.Series{{First: first, Last: second, Parcels: 2}}, false},
		{[]parcel.Series{{First: second, Last: second, Parcels: 1}}, false},
	} {
		if m := series(1, complete).Recall(nil); m.Hear(c.listed, true) != c.known {
			t.Errorf("%+v: known should be %t", c.listed, c.known)
		}
	}
}

func TestWhatIsKept(t *testing.T) {
	const quota = 64_000_000
	now := time.Unix(1e9, 0)
	item := func(n uint32, size int64, days int) Item {
		at := now.AddDate(0, 0, -days).UnixNano()
		return Item{Dots: dots(n), Size: size, Saved: at, Modified: at}
	}
	pinned := item(1, 26_000_000, 400)
	pinned.Pinned = true
	for name, c := range map[string]struct {
		alone bool
		spent int64
		items []Item
		want  []uint32
	}{
		"small, then newest":   {items: []Item{item(1, 20_000_000, 2), item(2, 20_000_000, 1), item(3, 100, 3)}, want: []uint32{3, 2}},
		"not old or huge":      {items: []Item{item(1, 100, 31), item(2, MaxFile+1, 0)}},
		"unless alone":         {alone: true, items: []Item{item(1, 100, 31), item(2, MaxFile+1, 0)}, want: []uint32{2, 1}},
		"or pinned":            {items: []Item{item(2, 100, 0), pinned}, want: []uint32{1, 2}},
		"a little comes late":  {spent: quota, items: []Item{item(1, 20_000_000, 1), item(2, 100, 1)}, want: []uint32{2}},
		"what was kept before": {items: []Item{item(9, quota, 0)}, want: []uint32{8}},
	} {
		var got []uint32
		policy := Policy{Series: &Series{Quota: quota, Bytes: c.spent}, Now: now, Alone: c.alone}
		for _, it := range policy.Choose(c.items, func(it Item) (Item, bool) { return item(8, 100, 40), it.Dots.Has(causal.Dot{Seq: 9}) }) {
			got = append(got, it.Dots.First().Seq)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: keeps %v", name, got)
		}
	}
}

func FuzzLabel(f *testing.F) {
	f.Add((&Label{Time: -1, Dots: dots(1, 3), Bare: dots(3), Firm: dots(1), Kept: dots(1), Bytes: 9, End: true, Complete: true}).Append(nil))
	f.Add((&Label{Checkpoint: causal.ID{1}, Fetching: true}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		l, err := ParseLabel(b)
		if err != nil {
			return
		} else if again, err := ParseLabel(l.Append(nil)); err != nil || !reflect.DeepEqual(l, again) {
			t.Fatalf("%+v comes back as %+v: %v", l, again, err)
		}
		whole, _ := series(1, l, l).Whole()
		whole.Needed(l.Firm, nil, func(circle.DeviceID) bool { return true })
		whole.Recall(l.Dots)
	})
}

func FuzzMemory(f *testing.F) {
	f.Add(series(1, &Label{Checkpoint: causal.ID{1}}, &Label{Dots: dots(1, 3), Kept: dots(1), End: true, Complete: true}).Recall(nil).Append(nil))
	f.Add((&Taken{Headers: dots(1, 2), Believed: dots(2), Due: dots(1)}).Append(nil))
	f.Add((&Taken{Vouched: dots(1, 2), Disproved: dots(2)}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if m := LoadMemory(b); m != nil && !slices.Equal(LoadMemory(m.Append(nil)).Append(nil), m.Append(nil)) {
			t.Fatalf("%x does not come back", b)
		}
		r := compact.NewReader(b)
		if taken := ReadTaken(r); r.OK() && len(taken.Headers) > 0 && !reflect.DeepEqual(taken, ReadTaken(compact.NewReader(taken.Append(nil)))) {
			t.Fatalf("%+v does not come back", taken)
		}
	})
}

func TestACutGoesByTheAuthorsDateOnlyIfTheKeepersHasYetToCome(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	cut := Cut{Before: map[circle.DeviceID]time.Time{{}: now.Add(-time.Hour)}, Now: now}
	for name, c := range map[string]struct {
		keepers, authors time.Duration
		excluded         bool
	}{
		"before the loss":              {-2 * time.Hour, 0, false},
		"backdated by a thief":         {-time.Minute, -2 * time.Hour, true},
		"at a keeper that is not true": {time.Second, -2 * time.Hour, true},
		"after a clock that was ahead": {30 * 24 * time.Hour, -2 * time.Hour, false},
		"a thief's, after that":        {30 * 24 * time.Hour, -time.Minute, true},
		"with both clocks ahead":       {30 * 24 * time.Hour, time.Hour, true},
	} {
		p := &Part{Stock: parcel.Stock{Time: now.Add(c.keepers).UnixNano()}, Label: &Label{Time: now.Add(c.authors).UnixNano()}}
		if cut.Excludes(p) != c.excluded || cut.Date(p).After(now.Add(keepersDiffer)) {
			t.Errorf("a part %s is dated %v, and excluded is %v", name, cut.Date(p), !c.excluded)
		}
	}
}

func TestABudgetCountsOnlyBytes(t *testing.T) {
	items := make([]Item, 120_000)
	for i := range items {
		items[i] = Item{Dots: dots(uint32(i + 1)), Size: 40}
	}
	policy := Policy{Series: &Series{Quota: 10 << 30}, Alone: true}
	if chosen := policy.Choose(items, func(Item) (Item, bool) { return Item{}, false }); len(chosen) != len(items) {
		t.Errorf("it keeps %d of %d tiny files", len(chosen), len(items))
	}
}
