package admin

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// everything is no limit on the newest.
const everything = math.MaxInt

// A division says which circles are set apart, given some hubs' outlines.
type division struct {
	absent []uint8 // places in the list
	apart  map[*wire.Caller]*wire.Apart
	asked  map[circle.ID][]time.Time // some hub says that the question is about these, once for each time
	passed int                       // how many of those times are in circles that are not set apart

	list     *org.HubList
	at       map[uint8]reply[outline] // by place
	disputed map[keepers.Cell]bool
}

// divide with needQuorum also sets apart the cells of which too few keepers answer to make an eviction
// accepted. Of what was asked for, and is not in dispute, it sets apart only the newest.
func divide(list *org.HubList, outlines []reply[outline], needQuorum bool, newest int) *division {
	d := &division{
		apart: map[*wire.Caller]*wire.Apart{}, asked: map[circle.ID][]time.Time{},
		list: list, at: map[uint8]reply[outline]{}, disputed: map[keepers.Cell]bool{},
	}
	roster := wire.RosterOf(list)
	for place, hub := range list.Hubs {
		if i := slices.IndexFunc(outlines, func(r reply[outline]) bool { return r.addr == hub.Addr }); i >= 0 {
			d.at[uint8(place)], d.apart[outlines[i].caller] = outlines[i], &wire.Apart{Roster: roster}
		} else {
			d.absent = append(d.absent, uint8(place))
		}
	}
	chosen := map[circle.ID][]uint8{} // with any hubs that must be asked besides the keepers
	for place, r := range d.at {
		d.compare(r.value.Digests, needQuorum)
		d.noteAsked(r.value.Cells)
		for id := range r.value.Strays.All {
			chosen[id] = append(chosen[id], place)
		}
	}
	d.chooseAsked(chosen, newest)
	for id, places := range chosen {
		for _, place := range d.present(append(places, keepers.First(keepers.Order(list, id))...)) {
			d.apart[d.at[place].caller].Circles.Add(id)
		}
	}
	return d
}

func (d *division) present(places []uint8) []uint8 {
	slices.Sort(places)
	return slices.DeleteFunc(slices.Compact(places), func(place uint8) bool { return d.at[place].value == nil })
}

// compare sets apart those of one hub's cells on which the keepers differ.
func (d *division) compare(digests map[keepers.Cell]uint64, needQuorum bool) {
	for cell, digest := range digests {
		if _, compared := d.disputed[cell]; compared {
			continue
		}
		kept := d.present(cell.Keepers(len(d.list.Hubs)))
		differs := func(keeper uint8) bool { return d.at[keeper].value.Digests[cell] != digest }
		if d.disputed[cell] = needQuorum && len(kept) < quorum(d.list) || slices.ContainsFunc(kept, differs); d.disputed[cell] {
			for _, keeper := range kept {
				apart := d.apart[d.at[keeper].caller]
				apart.Cells = append(apart.Cells, cell)
			}
		}
	}
}

// noteAsked needs only one hub's times for a circle. If another's differ, it is set apart.
func (d *division) noteAsked(told wire.Cells) {
	var last circle.ID
	for id := range told.Asked.All {
		var date time.Time
		if len(told.Dates) >= 8 {
			date, told.Dates = when(int64(binary.BigEndian.Uint64(told.Dates))), told.Dates[8:]
		}
		if id != last {
			d.asked[id], last = nil, id
		}
		d.asked[id] = append(d.asked[id], date)
	}
}

// chooseAsked adds the newest to some circles that are to be set apart, and counts what is left.
func (d *division) chooseAsked(chosen map[circle.ID][]uint8, newest int) {
	type dated struct {
		id   circle.ID
		time time.Time
	}
	var agreed []dated
	for id, times := range d.asked {
		if chosen[id] == nil && !d.disputed[keepers.CellOf(keepers.Order(d.list, id), id)] {
			for _, t := range times {
				agreed = append(agreed, dated{id, t})
			}
		}
	}
	slices.SortFunc(agreed, func(a, b dated) int { return cmp.Or(b.time.Compare(a.time), circle.Compare(a.id, b.id)) })
	for i, one := range agreed {
		if i < newest {
			chosen[one.id] = []uint8{}
		} else if chosen[one.id] == nil {
			d.passed++
		}
	}
}
