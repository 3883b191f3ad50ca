package cache

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
)

// names is a folder, with a byte for each object.
type names map[string]byte

func (n names) ObjectAt(path string) (Object, bool) { return Object{n[path]}, n[path] != 0 }

func (n names) PathOf(o Object) (string, bool) {
	for path, id := range n {
		if id == o[0] {
			return path[1:], true
		}
	}
	return "", false
}

func (names) LastPathOf(Object) (string, bool) { return "", false }

func TestAPinFollowsSaves(t *testing.T) {
	for name, c := range map[string]struct {
		states []names
		want   []byte
	}{
		"deleted and made":        {[]names{{}, {"/f": 2}}, []byte{2}},
		"set aside and made":      {[]names{{"/f~": 1}, {"/f~": 1, "/f": 2}}, []byte{1, 2}},
		"moved, and then remade":  {[]names{{"/g": 1}, {}, {"/g": 2, "/h": 3}}, []byte{2}},
		"remade, and then moved":  {[]names{{"/f": 2}, {"/g": 2}}, []byte{2}},
		"moved more than is held": {[]names{{"/a": 1}, {"/b": 1}, {"/c": 1}, {"/d": 1}, {"/e": 1}, {"/e": 1, "/a": 3, "/f": 2}}, []byte{1, 2}},
	} {
		pins := Pins(nil).With("f", Object{1})
		for _, state := range c.states {
			pins, _ = pins.Follow(state)
		}
		var got []byte
		objects, _ := pins.Index()
		for o := range objects {
			got = append(got, o[0])
		}
		if slices.Sort(got); !slices.Equal(got, c.want) {
			t.Errorf("%s: holds %v, want %v", name, got, c.want)
		}
		if stored, err := ParsePins(pins.Marshal()); err != nil || !reflect.DeepEqual(stored, pins) {
			t.Errorf("%s: %v is read back as %v, %v", name, pins, stored, err)
		}
	}
}

func TestNumberedBackupsDoNotGrowAPin(t *testing.T) {
	pins, folder := Pins(nil).With("f", Object{1}), names{"/f": 1}
	for id := byte(2); id < 50; id++ {
		folder[fmt.Sprint("/f~", id)], folder["/f"] = id-1, id
		pins, _ = pins.Follow(folder)
	}
	if objects, _ := pins.Index(); len(objects) > maxHolds || !objects[Object{49}] {
		t.Errorf("the pin is %v", pins)
	}
}

func TestAScanRanksBelowWork(t *testing.T) {
	const size = 800
	dot := func(i int) causal.Dot { return causal.Dot{Seq: uint32(i)} }
	var r Recency
	now := time.Unix(1e9, 0)
	r.Saved(dot(1), 10, size)
	r.Opened(dot(2), 10, size, true, now)
	r.Opened(dot(2), 10, size, true, now.Add(time.Minute))
	for range 2 {
		for i := 10; i < 22; i++ {
			r.Opened(dot(i), 100, size, false, now)
			r.Opened(dot(i), 100, size, true, now) // as `file` and then `cat` do
		}
	}
	if got := []int{r.Age(dot(1)), r.Age(dot(2)), r.Age(dot(21)), r.Age(dot(12)), r.Age(dot(99))}; !slices.IsSorted(got) || got[1] == got[2] {
		t.Errorf("the ages of saved, reread, scanned last, scanned first and unused are %v", got)
	}
}

func TestSplitAndSqueeze(t *testing.T) {
	items := []*Item{{Size: 900}, {Size: 300, Age: 1}, {Size: 300, Age: 2}, {Size: 200, Age: 3}, {Size: 50, Age: 4}, {Size: 1, History: true}}
	sizes := func(items []*Item) (all []int64) {
		for _, it := range items {
			all = append(all, it.Size)
		}
		return all
	}
	Sort(items)
	kept, excess := Split(items, 800)
	if !slices.Equal(sizes(kept), []int64{300, 300, 50}) || !slices.Equal(sizes(excess), []int64{900, 200, 1}) {
		t.Fatalf("kept %v, and not %v", sizes(kept), sizes(excess))
	}
	kept, _ = Squeeze(kept, excess, 400, func(it *Item) bool { return it.Size != 900 && it.Size != 50 })
	if !slices.Equal(sizes(kept), []int64{300, 50}) || kept[0].Age != 1 {
		t.Errorf("a short disk keeps %v", sizes(kept))
	}
}
