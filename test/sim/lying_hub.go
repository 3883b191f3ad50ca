package sim

import (
	"bytes"
	"reflect"
	"slices"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
)

// A hoard is all that has ever been sent to a keeper, slips included.
type hoard struct {
	parcels []*parcel.Sealed
	chunks  map[content.ChunkID][]byte
	notes   map[parcel.ID]report
	// copied has the parcels that a member says it has stored, other than their depositor.
	copied map[parcel.ID]bool
}

// A report is the author of a note, and the ledger's clock when the visit that brought it began.
type report struct {
	by *device
	at int
}

func newHoard() hoard {
	return hoard{chunks: map[content.ChunkID][]byte{}, notes: map[parcel.ID]report{}, copied: map[parcel.ID]bool{}}
}

func (h *hoard) find(id parcel.ID) int {
	return slices.IndexFunc(h.parcels, func(s *parcel.Sealed) bool { return s.ID == id })
}

// marksOf returns the marks that have been sent with a parcel.
func (h *hoard) marksOf(s *parcel.Sealed) (marks parcel.Marks) {
	for _, id := range s.Chunks {
		var one parcel.Marks
		one.Add(h.chunks[id])
		marks.Own, marks.Yields = marks.Own || one.Own, marks.Yields || one.Yields
		marks.Has, marks.KeptFor = append(marks.Has, one.Has...), append(marks.KeptFor, one.KeptFor...)
	}
	return marks
}

// corruptKeeper has one lie until the faults end. It serves thieves too, in whatever epoch they like.
func (w *world) corruptKeeper() {
	w.note(nil, "hub lies")
	k := pick(w, w.depots.keepers)
	k.lies, k.hasLied = pick(w, []int{2, 5, 20}), true
	w.forgeParcel()
}

// forgeParcel adds to the hoard one that a stranger has sealed for the members, with a true label and body.
func (w *world) forgeParcel() {
	log, h := w.hub.log, &w.depots.hoard
	if w.identities == maxIdentities || len(h.parcels) == 0 {
		return
	}
	key, kems := w.newIdentity()
	owner := w.ownerOf(log)
	join := must.Get(log.Join(circle.IDOf(key), "stranger", kems[0].PublicKey().Bytes(), w.anchor.id(), org.KeyOf(owner)))
	sealer := must.Get(parcel.NewSealer(must.Get(log.Add(join, key, w.anchor.key, owner)), key))
	var contents parcel.Contents
	contents.Label, contents.Body = w.unseal(pick(w, h.parcels))
	for _, m := range log.Members() {
		contents.For = append(contents.For, m.ID)
	}
	h.parcels = append(h.parcels, must.Get(sealer.Seal(contents, w.bytes)))
}

// unseal opens a parcel with the anchor's slip. It returns nothing if there is none.
func (w *world) unseal(s *parcel.Sealed) (label, body []byte) {
	if i := slipFor(s, w.anchor.id()); i >= 0 && len(s.Data) > 0 {
		label, body, _ = parcel.NewOpener(w.anchor.id(), w.anchor.kems[0]).Open(must.Get(parcel.Parse(s.Data)), s.Slips[i])
	}
	return label, body
}

// anyLabel opens a parcel with any recipient's key, since a proposal or a part may have no slip for the anchor.
func (w *world) anyLabel(s *parcel.Sealed) (label []byte) {
	label, _ = w.unseal(s)
	for _, d := range w.devices {
		if i := slipFor(s, d.id()); label == nil && i >= 0 && len(s.Data) > 0 {
			label, _, _ = parcel.NewOpener(d.id(), d.kems[0]).Open(must.Get(parcel.Parse(s.Data)), s.Slips[i])
		}
	}
	return label
}

func slipFor(s *parcel.Sealed, id circle.DeviceID) int {
	return slices.IndexFunc(s.Slips, func(slip parcel.Slip) bool { return slip.To == id })
}

// overhear is called with each frame that reaches a keeper.
func (v *visit) overhear(f parcel.Frame) {
	h := &v.w.depots.hoard
	switch f := f.(type) {
	case *parcel.Deposit:
		if h.parcels = append(h.parcels, (*parcel.Sealed)(f)); isNote((*parcel.Sealed)(f)) {
			h.notes[f.ID] = report{v.device, v.began}
		}
	case *parcel.Release:
		if i := h.find(f.ID); i >= 0 && f.Receipt.Verdict == parcel.Stored && must.Get(parcel.Parse(h.parcels[i].Data)).Depositor != v.id() {
			h.copied[f.ID] = true
		}
	case *parcel.Chunk:
		h.chunks[f.ID] = f.Data
	case *parcel.Hello:
		if v.keeper.hasLied { // It has to take back what it listed.
			f.Cursor = parcel.Cursor{}
		}
	}
}

// distort returns a keeper's frame as one that lies may have it.
func (v *visit) distort(f parcel.Frame) parcel.Frame {
	w, h := v.w, &v.w.depots.hoard
	if v.keeper.lies == 0 || v.stolen != nil {
		return f
	}
	v.liedTo = true
	spoil := w.oneIn(v.keeper.lies)
	switch f := f.(type) {
	case *parcel.Listing:
		if spoil {
			v.distortListing(f)
		}
	case *parcel.Delivery:
		if s := h.parcels[h.find(f.ID)]; len(f.Data) == 0 && slipFor(s, v.id()) >= 0 {
			w.counts["hub replays a parcel"]++
			w.harm(f.ID)
			f.Data, f.Slip = s.Data, s.Slips[slipFor(s, v.id())]
		} else if spoil {
			w.harm(f.ID)
			f.Data = w.distortBytes(f.Data, pick(w, h.parcels).Data)
		}
	case *parcel.Chunk:
		if f.Data = h.chunks[f.ID]; spoil {
			f.Data = w.distortBytes(f.Data, []byte("another chunk"))
			w.harmChunks(f.ID)
		}
	case *parcel.Lacks:
		if spoil {
			w.harmChunks(f.Chunks...)
			f.Chunks = nil
		}
	case *parcel.Held:
		if spoil {
			w.counts["hub claims what it lacks"]++
			w.harm(f.ID)
			v.keeper.Lose(func(data []byte) bool { return bytes.Equal(data, h.parcels[h.find(f.ID)].Data) })
		}
	case *parcel.Refusal:
		if spoil && f.ID != (parcel.ID{}) {
			w.harm(f.ID)
			return &parcel.Held{ID: f.ID}
		}
	}
	return f
}

// harmChunks notes a lie about the parcels that have any of some chunks.
func (w *world) harmChunks(ids ...content.ChunkID) {
	for _, s := range w.depots.hoard.parcels {
		if slices.ContainsFunc(ids, func(id content.ChunkID) bool { return slices.Contains(s.Chunks, id) }) {
			w.harm(s.ID)
		}
	}
}

// distortBytes withholds them, alters them, or gives others.
func (w *world) distortBytes(data, other []byte) []byte {
	switch choice := w.rng.IntN(3); {
	case choice == 0 || len(data) == 0:
		w.counts["hub withholds"]++
		return nil
	case choice == 1:
		return other
	}
	w.counts["hub alters"]++
	data = bytes.Clone(data)
	data[w.rng.IntN(len(data))] ^= 1
	return data
}

// distortListing adds old parcels, often the latest, hides others, and says what it likes of the rest.
func (v *visit) distortListing(l *parcel.Listing) {
	w, all, truth := v.w, v.w.depots.hoard.parcels, slices.Clone(l.Entries)
	for i := 0; i < 3 && len(all) > 0; i++ {
		s := pick(w, all[w.rng.IntN(len(all)):])
		p := must.Get(parcel.Parse(s.Data))
		e := parcel.Entry{ID: s.ID, Depositor: p.Depositor, Time: genesis.Add(w.now).UnixNano(), Size: int64(len(s.Data)), Note: p.IsNote()}
		for _, slip := range s.Slips {
			e.Slips = append(e.Slips, slip.To)
		}
		l.Entries = append(l.Entries, e)
	}
	for i := range l.Entries {
		e, anyone := &l.Entries[i], pick(w, w.devices).id()
		switch e.Damaged = false; w.rng.IntN(8) {
		case 0:
			e.Depositor, e.Left = anyone, false
		case 1:
			w.counts["hub forges a receipt"]++
			e.Receipts = []parcel.Receipt{{Device: anyone, Verdict: parcel.Stored}}
		case 2:
			e.Gone = !e.Gone
		case 3:
			e.Note = !e.Note
		}
	}
	l.Entries = slices.DeleteFunc(l.Entries, func(parcel.Entry) bool { return w.oneIn(4) })
	for _, id := range misreported(truth, l.Entries) {
		w.harm(id)
	}
}

// misreported returns the parcels of which a listing says something else than the truth, or nothing.
func misreported(truth, said []parcel.Entry) (ids []parcel.ID) {
	for _, pair := range [...][2][]parcel.Entry{{truth, said}, {said, truth}} {
		for _, e := range pair[0] {
			if !slices.ContainsFunc(pair[1], func(other parcel.Entry) bool { return reflect.DeepEqual(e, other) }) {
				ids = append(ids, e.ID)
			}
		}
	}
	return ids
}
