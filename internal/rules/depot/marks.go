package depot

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
)

// A markTable has the bytes of the marks that a book's parcels may list. So marks need no record of
// their own, and one that is sent need not be kept until its parcel comes.
type markTable struct {
	data    map[content.ChunkID][]byte
	devices map[circle.DeviceID]bool // whose marks are among them
}

func newMarkTable() markTable {
	t := markTable{map[content.ChunkID][]byte{}, map[circle.DeviceID]bool{}}
	t.learn(parcel.Marks{})
	t.learn(parcel.Marks{Own: true, Yields: true})
	t.learn(parcel.Marks{Inventory: true, Complete: true, Fetching: true, Alone: true})
	return t
}

func (t markTable) learn(m parcel.Marks) {
	for _, c := range m.Chunks() {
		t.data[c.ID] = c.Data
	}
}

func (t markTable) meet(device circle.DeviceID) {
	if !t.devices[device] {
		t.devices[device] = true
		t.learn(parcel.Marks{Has: []circle.DeviceID{device}, KeptFor: []circle.DeviceID{device}})
	}
}

func (t markTable) has(id content.ChunkID) bool { return t.data[id] != nil }

// read gives an entry the marks in its list, and returns their ids. One that names a device counts only for a recipient.
func (t markTable) read(e *entry, list []content.ChunkID) (ids []content.ChunkID) {
	for i := range e.holders {
		t.meet(e.holders[i].Device)
	}
	e.marks = parcel.Marks{}
	for _, id := range list {
		var m parcel.Marks
		if !m.Add(t.data[id]) {
			continue
		}
		ids = append(ids, id)
		e.marks.Own, e.marks.Yields = e.marks.Own || m.Own, e.marks.Yields || m.Yields
		e.marks.Inventory, e.marks.Complete = e.marks.Inventory || m.Inventory, e.marks.Complete || m.Complete
		e.marks.Fetching, e.marks.Alone = e.marks.Fetching || m.Fetching, e.marks.Alone || m.Alone
		e.marks.Has, e.marks.KeptFor = append(e.marks.Has, m.Has...), append(e.marks.KeptFor, m.KeptFor...)
	}
	e.marks = e.liveMarks()
	return ids
}

// liveMarks returns the marks that still count.
func (e *entry) liveMarks() parcel.Marks {
	if m := &e.marks; m.Inventory {
		return parcel.Marks{Inventory: true, Yields: m.Yields, Complete: m.Complete, Fetching: m.Fetching, Alone: m.Alone}
	}
	members := func(named []circle.DeviceID) (live []circle.DeviceID) {
		for _, device := range named {
			if e.holder(device) != nil && !slices.Contains(live, device) {
				live = append(live, device)
			}
		}
		return live
	}
	return parcel.Marks{Own: e.marks.Own, Yields: e.yields(), Has: members(e.marks.Has), KeptFor: members(e.marks.KeptFor)}
}

// storeMarks reports whether the depot now holds those that a parcel lists. A keeper of 0.3.1 will ask for them.
func (b *Book) storeMarks(ids []content.ChunkID, put Put) bool {
	for _, id := range ids {
		if !b.lacks(id) {
			continue
		}
		place := put(b.marks.data[id])
		if place.lost() {
			return false
		}
		b.Enter(id, place)
	}
	return true
}
