// Package lease knows what readers and editors are using, so that no collection frees it and
// no cache drops it.
package lease

import (
	"slices"
	"sync"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
)

// KeptDemands bounds the chunks that are kept because one reader has asked for them and not
// read them. They span more than a reader may ask ahead.
const KeptDemands = 192

// A Pin is some content, and a version that has it, if one is known.
type Pin struct {
	Ref content.Ref
	Dot causal.Dot
}

// A Holder is one reader or editor. Only its Table looks inside it.
type Holder struct {
	pins []Pin
	// demanded has the chunks that it has asked peers for, and has yet to read.
	demanded []content.ChunkID
	// spared is the size of the largest file that a collection has left only because it was pinned.
	spared int64
}

func (h *Holder) last() (pin Pin) {
	if len(h.pins) > 0 {
		pin = h.pins[len(h.pins)-1]
	}
	return pin
}

// A Table has the holders that have pinned something. It is safe for concurrent use.
type Table struct {
	mu      sync.Mutex
	holders map[*Holder]bool
	read    causal.Set
}

// Add keeps some content until Remove.
func (t *Table) Add(h *Holder, ref content.Ref, d causal.Dot) {
	if !ref.Stored() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holders == nil {
		t.holders = map[*Holder]bool{}
	}
	t.holders[h], h.pins = true, append(h.pins, Pin{ref, d})
}

// Remove lets go of all that a holder keeps. It reports whether TakeRead has news, and
// about how much a collection would have freed but for this holder.
func (t *Table) Remove(h *Holder) (read bool, spared int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if read = h.demanded != nil && h.last().Dot != (causal.Dot{}); read {
		t.read.Add(h.last().Dot)
	}
	delete(t.holders, h)
	spared, *h = h.spared, Holder{}
	return read, spared
}

// File returns what a holder has last pinned.
func (t *Table) File(h *Holder) Pin {
	t.mu.Lock()
	defer t.mu.Unlock()
	return h.last()
}

// NoteDemand keeps a chunk for a while, and returns the file that it is of.
func (t *Table) NoteDemand(h *Holder, id content.ChunkID) Pin {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ids := h.demanded; len(h.pins) > 0 && !slices.Contains(ids, id) {
		h.demanded = append(ids[max(0, len(ids)+1-KeptDemands):], id)
	}
	return h.last()
}

// NoteRead ends that.
func (t *Table) NoteRead(h *Holder, id content.ChunkID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.Index(h.demanded, id); i >= 0 {
		h.demanded = slices.Delete(h.demanded, i, i+1)
	}
}

// TakeRead returns the versions of which readers have fetched some and then let go.
func (t *Table) TakeRead() (dots causal.Set) {
	t.mu.Lock()
	defer t.mu.Unlock()
	dots, t.read = t.read, nil
	return dots
}

// Open returns the versions that are being read or edited.
func (t *Table) Open() (dots causal.Set) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for h := range t.holders {
		for _, pin := range h.pins {
			if pin.Dot != (causal.Dot{}) {
				dots.Add(pin.Dot)
			}
		}
	}
	return dots
}

// Pinned returns what a collection must keep. Of the passing versions, which can be
// fetched again, that is only the chunks that are about to be read. bodies has the versions
// that have not expired.
func (t *Table) Pinned(bodies, passing causal.Set) (refs []content.Ref) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for h := range t.holders {
		for _, pin := range h.pins {
			if !passing.Has(pin.Dot) {
				refs = append(refs, pin.Ref)
			}
			if pin.Dot != (causal.Dot{}) && !bodies.Has(pin.Dot) {
				h.spared = max(h.spared, pin.Ref.Size)
			}
		}
		for _, id := range h.demanded {
			refs = append(refs, content.Ref{ID: id})
		}
	}
	return refs
}
