package hub

import (
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/hub/wal"
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

func (d *desk) readEvents(m *wire.ReadEvents) (wire.Message, error) {
	var after wal.Place
	if m.Limit < 1 || m.Limit > wire.MaxEvents || len(m.After) > 0 && cbor.Unmarshal(m.After, &after) != nil {
		return nil, wire.ErrUnexpected
	}
	unsynced := d.events.sync()
	items, err := d.events.ring.Read(after, m.Limit)
	page := &wire.Events{Restart: errors.Is(err, wal.ErrNoPlace), Register: d.register.Sum()}
	if page.Restart {
		items, err = d.events.ring.Read(wal.Place{}, m.Limit)
	}
	if err != nil || unsynced != nil && len(items) < m.Limit { // A short page would say that there is no more.
		return errDisk, nil
	}
	for _, item := range items {
		p := wire.Placed{Place: must.Get(cbor.Marshal(item.Place))}
		if cbor.Unmarshal(item.Entry, &p.Event) != nil {
			p.Event = event.AtHub(d.addr, event.Gap, "part of this hub's record was dropped for room, or damaged, before it was read", time.Now())
			p.Event.Heard = 0 // So it sorts ahead of what follows it.
		}
		page.Events = append(page.Events, p)
	}
	return page, nil
}

// recordActs takes an admin's word. It is rationed, or one admin could soon push all else out of the record.
func (d *desk) recordActs(ctx context.Context, admin *org.Cert, m *wire.Acts) error {
	for _, act := range m.Acts {
		if err := errors.Join(act.CheckAct(), d.allowance(actsAccount(admin)).Wait(ctx)); err != nil {
			return err
		}
	}
	for _, act := range m.Acts {
		d.events.add(act.AsActOf(admin))
	}
	return d.events.sync()
}

// actsAccount keeps acts from using up the rate of an admin's evictions.
func actsAccount(admin *org.Cert) org.Key { return sha256.Sum256(admin.Key[:]) }
