package deposit

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

// A churn changes a listing at random.
type churn struct {
	*rand.Rand
	Listing
	circle  *parceltest.Circle
	devices []circle.DeviceID
	count   int
}

func (c *churn) rarely() bool            { return c.IntN(8) == 0 }
func (c *churn) device() circle.DeviceID { return c.devices[c.IntN(len(c.devices))] }
func (c *churn) dots() causal.Set        { return causal.SetOf(causal.Dot{Seq: 1 + c.Uint32N(2000)}) }

func (c *churn) entry(id parcel.ID) parcel.Entry {
	e := parcel.Entry{ID: id, Depositor: c.device(), Damaged: c.rarely(), Marks: parcel.Marks{Own: !c.rarely(), Yields: c.rarely()}}
	e.Slips = slices.DeleteFunc(slices.Clone(c.devices), func(circle.DeviceID) bool { return c.rarely() })
	if c.rarely() {
		e.Receipts = []parcel.Receipt{{Device: c.device(), Verdict: parcel.Verdict(1 + c.IntN(3))}}
	}
	return e
}

func (c *churn) step() {
	items := c.Items()
	if len(items) == 0 || c.IntN(3) == 0 {
		c.count++
		e := c.entry(parcel.ID{byte(c.count), byte(c.count >> 8)})
		c.Apply(&parcel.Listing{Entries: []parcel.Entry{e}})
		return
	}
	switch it, n := items[c.IntN(len(items))], c.IntN(1000); {
	case n == 0:
		page := &parcel.Listing{Reset: true}
		for _, kept := range items[1:] {
			page.Entries = append(page.Entries, kept.Entry)
		}
		c.Apply(page)
	case n < 10:
		c.Read(it, nil)
	case n < 20:
		c.Save(rows{})
	case it.Label == nil:
		label := &Label{Dots: c.dots(), Whole: c.dots(), Early: c.rarely()}
		if c.rarely() {
			label.Partial = label.Whole.Union(c.dots())
		}
		it.Heads = c.log.Heads()
		c.Read(it, label)
	case n < 200:
		c.Apply(&parcel.Listing{Entries: []parcel.Entry{{ID: it.ID, Gone: true}}})
	case n < 400:
		c.Vouch(it.ID, it.Depositor)
	case n < 600:
		c.Heard(it)
	default:
		c.Apply(&parcel.Listing{Entries: []parcel.Entry{c.entry(it.ID)}})
	}
}

func (c *churn) check(t *testing.T) {
	t.Helper()
	var all []*Item
	for _, it := range c.byID {
		all = append(all, it)
	}
	all = InOrder(all)
	for class := range classCount {
		if want := slices.DeleteFunc(slices.Clone(all), func(it *Item) bool { return !c.classesOf(it).has(class) }); !slices.Equal(c.Of(class), want) {
			t.Fatalf("class %d has %d parcels, and should have %d", class, len(c.Of(class)), len(want))
		}
	}
	who, want, dots := claimant{c.device(), claim(c.IntN(3))}, new(Cover), c.dots()
	var holding []*Item
	for _, it := range all {
		c.add(want, who, it)
		if len(it.contents().Intersect(dots)) > 0 {
			holding = append(holding, it)
		}
	}
	if got := c.sumCover(who); !reflect.DeepEqual(got, want) {
		t.Fatalf("the blocks add up to %+v, and the parcels to %+v", got, want)
	} else if got := c.Holding(dots); !slices.Equal(got, holding) {
		t.Fatalf("%d parcels are found with %v, and %d have it", len(got), dots, len(holding))
	}
}

func TestClassesAndBlocksAgreeWithTheirParcels(t *testing.T) {
	c := &churn{Rand: rand.New(rand.NewPCG(1, 2)), circle: parceltest.NewCircle(3)}
	for _, m := range c.circle.Members {
		c.devices = append(c.devices, m.ID)
	}
	c.Begin(c.devices[0], c.circle.Log)
	for i := range 3000 {
		if i == 2000 {
			c.circle.Evict(c.circle.Members[2])
			c.Begin(c.devices[0], c.circle.Log)
		}
		c.step()
		if i%3 == 0 {
			c.check(t)
		}
	}
}
