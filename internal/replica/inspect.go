package replica

import (
	"errors"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/store"
)

// Inspection is what a version's stored envelope says.
type Inspection struct {
	Epoch      circle.Epoch
	Recipients []circle.DeviceID
	Holders    []circle.DeviceID
	// Wraps has the stored bytes for each recipient.
	Wraps map[circle.DeviceID][]byte
}

// Frontier returns the dots of the headers that the device has admitted.
func Frontier(r *Replica) causal.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.archive.log.Frontier.Dots()
}

// Held returns the versions whose contents are in the device's report.
func Held(r *Replica) causal.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.book.Content)
}

// Inventoried returns the versions whose contents the device's inventory keeps.
func Inventoried(r *Replica) causal.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	if sound, _ := r.inventories.own.Current(); sound != nil {
		return slices.Clone(sound.Kept)
	}
	return nil
}

// Inspect reads v's envelope from the disk.
func (r *Replica) Inspect(v *folder.Version) (Inspection, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := &r.archive
	if v = a.tree.Get(v.Dot); v == nil || v.Kind == folder.Stub {
		return Inspection{}, errors.New("that version is no longer kept")
	}
	it, table, err := a.shelf.Read(v.Segment, v.Dot)
	if errors.Is(err, store.ErrDamaged) || err == nil && it.Envelope.IsStub() {
		a.lose(causal.SetOf(v.Dot))
		return Inspection{}, ErrDamaged
	} else if err != nil {
		return Inspection{}, err
	}
	in := Inspection{
		Epoch:   table.Epoch,
		Holders: r.book.Holders(v.Dot), Wraps: map[circle.DeviceID][]byte{},
	}
	for i, id := range table.Recipients {
		if r.log.Live(id) || !a.shelf.Blanked(v.Segment, r.log.Epoch()) {
			in.Recipients = append(in.Recipients, id)
			in.Wraps[id] = it.Envelope.Wraps[i*envelope.WrapSize:][:envelope.WrapSize]
		}
	}
	return in, nil
}
