package parcel

// An inventory is a series of parcels that a member keeps up to date for the circle's standbys. Each has the one
// before it as its only base. No Listing to a member shows them.

import (
	"encoding/binary"
	"math"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
)

// MaxSeries is how many usable inventories a depot takes from one member.
const MaxSeries = 8

// Inventories is what a Listing tells a member of its own.
type Inventories struct {
	// Quota is for the content of all the members' inventories, and is zero if the depot takes none. Room is what is left of it.
	Quota, Room int64
	Series      []Series // the oldest first
}

// SmallKept returns how many new bytes a parcel may bring into the last eighth of a quota, which is for small files.
func SmallKept(quota int64) int64 { return min(quota/64, 1<<20) }

// Takes reports whether there is room for a parcel that brings so many new bytes.
func (in *Inventories) Takes(bytes int64) bool { return in.Lacks(bytes) <= 0 }

// Lacks returns how much more room such a parcel needs.
func (in *Inventories) Lacks(bytes int64) int64 {
	if bytes > SmallKept(in.Quota) {
		bytes += in.Quota / 8
	}
	return bytes - in.Room
}

// A Series is one inventory.
type Series struct {
	First, Last ID
	// Parcels counts them all. Two may have one base, if the member has added to it at two keepers.
	Parcels uint64
	// Usable says that it can be added to: it is undamaged, and every standby that serves can open it.
	Usable bool
}

// Take asks, on the bulk lane, for the parcels of the inventories that a standby can open. Only a member that a standby has
// admitted is told of any, and Get then brings them with that standby's slips. With no Standby, it asks for the caller's own.
type Take struct{ Standby circle.DeviceID }

// Stocked answers Take, with each series in the order of its parcels' times.
type Stocked struct {
	Parcels []Stock
	// More says that the next page follows at once.
	More bool
}

// A Stock is one parcel of the inventory that begins with First. Its other fields are as in Entry.
type Stock struct {
	ID, First ID
	Depositor circle.DeviceID
	Time      int64
}

func (f *Take) append(b []byte, _ *capsules) []byte { return appendID(append(b, kindTake), f.Standby) }

func (f *Stocked) append(b []byte, _ *capsules) []byte {
	b = compact.AppendList(append(b, kindStocked), f.Parcels, func(b []byte, s Stock) []byte {
		return binary.AppendVarint(appendID(appendID(appendID(b, s.ID), s.First), s.Depositor), s.Time)
	})
	return compact.AppendFlags(b, f.More)
}

func readStocked(r *compact.Reader) *Stocked {
	f := &Stocked{Parcels: readUpTo(r, MaxIDs, func(r *compact.Reader) Stock {
		return Stock{readID[ID](r), readID[ID](r), readID[circle.DeviceID](r), r.Varint()}
	})}
	r.Flags(&f.More)
	return f
}

func appendInventories(b []byte, in *Inventories) []byte {
	return compact.AppendList(appendSize(appendSize(b, in.Quota), in.Room), in.Series, func(b []byte, s Series) []byte {
		return compact.AppendFlags(binary.AppendUvarint(appendID(appendID(b, s.First), s.Last), s.Parcels), s.Usable)
	})
}

func readInventories(r *compact.Reader) *Inventories {
	return &Inventories{readSize(r), readSize(r), readUpTo(r, MaxIDs, func(r *compact.Reader) Series {
		s := Series{First: readID[ID](r), Last: readID[ID](r), Parcels: r.UpTo(math.MaxUint32)}
		r.Flags(&s.Usable)
		return s
	})}
}
