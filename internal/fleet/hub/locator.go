package hub

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/tidwall/btree"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A locator finds the rooms that may have a device, by its id or its serial number.
// It is safe for concurrent use.
type locator struct{ leads *btree.BTreeG[lead] }

// A lead has the first digits of an id, or a hash of a serial number.
type lead struct {
	key  uint64
	room *room
}

func newLocator() locator {
	return locator{btree.NewBTreeG(func(a, b lead) bool {
		if a.key != b.key {
			return a.key < b.key
		}
		return circle.Compare(a.room.id, b.room.id) < 0
	})}
}

func serialKey(serial string) uint64 { return dossier.NamePrint(serial) }

func leadKeys(d *dossier.Dossier) (keys []uint64) {
	for _, device := range d.Log.Devices() {
		keys = append(keys, uint64(binary.BigEndian.Uint32(device.ID[:])))
		for _, claim := range d.Contact(device.ID).Condition.AllClaims() {
			keys = append(keys, serialKey(claim.Serial))
		}
	}
	return keys
}

// follow is for a room whose dossier has changed, and whose lock the caller holds.
func (l locator) follow(r *room, old, next *dossier.Dossier, news dossier.Update) {
	if len(news.Records) > 0 || slices.ContainsFunc(news.Contacts, func(c dossier.Contact) bool {
		return !slices.Equal(old.Contact(c.Device).Condition.AllClaims(), next.Contact(c.Device).Condition.AllClaims())
	}) {
		l.replace(r, leadKeys(old), leadKeys(next))
	}
}

func (l locator) replace(r *room, old, next []uint64) {
	for _, key := range next {
		if !slices.Contains(old, key) {
			l.leads.Set(lead{key, r})
		}
	}
	for _, key := range old {
		if !slices.Contains(next, key) {
			l.leads.Delete(lead{key, r})
		}
	}
}

func (l locator) locate(m *wire.Locate) *wire.Located {
	key, found := serialKey(m.Serial), &wire.Located{}
	if m.Serial == "" {
		key, _ = strconv.ParseUint(m.ID[:min(len(m.ID), wire.MinPrefix)], 16, 32) // Nothing fits a bad one.
	}
	l.leads.Ascend(lead{key, &room{}}, func(at lead) bool {
		d := at.room.dossier()
		fits := func(device circle.Device) bool { return m.Fits(d, device.ID) }
		if at.key == key && slices.ContainsFunc(d.Log.Devices(), fits) && !slices.Contains(found.Users, d.User()) {
			found.Users = append(found.Users, d.User())
		}
		return at.key == key && len(found.Users) < wire.MaxLocated
	})
	return found
}
