package replica

import (
	"errors"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/store"
)

// Inspection is what a version's stored envelope says.
type Inspection struct {
	Epoch      circle.Epoch
	Recipients []circle.DeviceID
	Holders    []circle.DeviceID
	// Wraps has the stored bytes for each recipient.
	Wraps map[circle.DeviceID][]byte
}

// Inspect reads v's envelope from the disk.
func (r *Replica) Inspect(v *folder.Version) (Inspection, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.catalog.of(v)
	if e == nil || e.Kind == folder.Stub {
		return Inspection{}, errors.New("that version is no longer kept")
	}
	o, err := r.journal.read(e)
	if errors.Is(err, store.ErrDamaged) {
		if e.loc.File != 0 {
			r.loseEnvelopes(e)
		}
		return Inspection{}, ErrDamaged
	} else if err != nil {
		return Inspection{}, err
	}
	table := r.journal.segment(e.loc.File).table
	in := Inspection{
		Epoch: table.Epoch, Recipients: slices.Clone(table.Recipients),
		Holders: r.holderIDs(e.holders, e.durable), Wraps: map[circle.DeviceID][]byte{},
	}
	for i, id := range table.Recipients {
		in.Wraps[id] = o.envelope.Wraps[i*envelope.WrapSize:][:envelope.WrapSize]
	}
	return in, nil
}
