package replica

import (
	"slices"

	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
	"lockbox/internal/storage/shelf"
)

// maxItems bounds the time that one frame holds the lock.
const maxItems = 64

// shipment is what a frame will carry besides its short messages.
type shipment struct {
	items         []shipped
	bytes, target int
	// envelopes is the part of bytes that cannot be left out.
	envelopes        int
	served, replaced int
	pulled, closed   bool
	// These are as in protocol.Data.
	route           []circle.DeviceID
	coming, shipped causal.Set
	// open is content whose chunks are to be listed for later frames, or nil.
	open *opening
	// scheduled says that some work has been done, though it may have come to nothing.
	scheduled bool
	last      *folder.Version
}

// get is Tree.Get while the shipment is gathered. A version is read once to be queued, and
// again to be shipped.
func (p *shipment) get(r *Replica, d causal.Dot) *folder.Version {
	if p.last == nil || p.last.Dot != d {
		p.last = r.archive.tree.Get(d)
	}
	return p.last
}

// shipped is a version to send, or a chunk that goes by itself.
type shipped struct {
	version *folder.Version
	notes   protocol.Notes
	// content goes along, but for what it shares with bases.
	content content.Ref
	bases   []content.Ref
	// stored is the envelope, if it has been read from place without the lock.
	place  shelf.Place
	stored shelf.Item
}

func (p *shipment) full() bool {
	return p.closed || p.bytes >= p.target || len(p.items) >= maxItems || p.replaced >= 4*maxItems
}

// envelopeSize is about that of a usual envelope.
func (r *Replica) envelopeSize() int { return 512 + 64*len(r.book.Peers) }

func (r *Replica) sizeOfEnvelope(v *folder.Version) int {
	size := r.envelopeSize() + 32*(len(v.Replaces)+len(v.Needs))
	if v.Repeats != nil {
		size += 32 * len(v.Repeats.Authors)
	}
	if v.Extra != nil {
		size += len(folder.AppendMeta(nil, &v.Meta))
	}
	return size
}

func (r *Replica) notesOn(v *folder.Version) protocol.Notes {
	return protocol.Notes{
		Synced: r.book.Firm.Has(v.Dot) && !r.catchUp.Lone.Withheld.Has(v.Dot),
		Held:   r.holds(v),
		Loose:  slices.ContainsFunc(v.Past(), func(d causal.Dot) bool { return !r.archive.log.Frontier.Has(d) }),
	}
}

// addHeader adds a version without its content.
func (p *shipment) addHeader(f *flow, v *folder.Version, coming, pushed bool) {
	r := f.r
	next := shipped{version: v, place: r.archive.shelf.Place(v.Segment), notes: r.notesOn(v)}
	next.notes.Pushed = pushed
	if coming {
		p.coming.Add(v.Dot)
		f.outbox.promised.Add(v.Dot)
	}
	size := r.sizeOfEnvelope(v)
	if p.replaced += len(v.Replaces); len(p.items) == 2 {
		p.items = slices.Grow(p.items, maxItems-2)
	}
	p.items, p.bytes, p.envelopes = append(p.items, next), p.bytes+size, p.envelopes+size
}

// addWhole adds a version, with its content if that is small or a small change.
func (p *shipment) addWhole(f *flow, v *folder.Version, pushed bool) {
	p.addHeader(f, v, false, pushed)
	p.load(f, v, &p.items[len(p.items)-1])
}

// addContent is addWhole without the version.
func (p *shipment) addContent(f *flow, v *folder.Version) {
	p.items = append(p.items, shipped{})
	p.load(f, v, &p.items[len(p.items)-1])
}

func (p *shipment) load(f *flow, v *folder.Version, into *shipped) {
	if !f.r.brings(v) || f.session.metered() || f.careful() && v.Content.Size > carefulTarget { // The peer asks for it.
		return
	} else if bases := f.bases(v); v.Content.Size <= fetch.Small || bases != nil {
		into.content, into.bases, p.bytes = v.Content, bases, p.bytes+int(min(v.Content.Size, fetch.Small))
	}
}

func (p *shipment) addChunk(id content.ChunkID, size int) {
	p.items, p.bytes = append(p.items, shipped{content: content.Ref{ID: id}}), p.bytes+size
}

// maxResent is the size up to which a file goes whole if the peer may lack the version before it.
// Of a larger one only the change goes, and the peer asks for anything else that it lacks.
const maxResent = 128 << 10

// bases returns the contents that v may share chunks with, and that the peer should have.
func (f *flow) bases(v *folder.Version) (bases []content.Ref) {
	sources := f.r.sourcesOf(v)
	for _, ref := range sources[:min(len(sources), 4)] {
		old := f.r.archive.tree.Named(ref)
		if old == nil || !old.Content.Stored() {
			continue
		}
		// A base that was skipped may never reach the peer.
		if f.report.Content.Has(ref.Dot) || old.Content == v.Content || old.Content.Size > maxResent {
			bases = append(bases, old.Content)
		}
	}
	return bases
}

// holds reports whether v's content is here, or is a save whose chunks are being checked.
func (r *Replica) holds(v *folder.Version) bool {
	return r.committer.has(v.Dot) || v.Author == r.self && r.author.written.Has(v.Dot) && r.wants.fetcher.Finishing(v.Dot)
}

// brings reports whether v has content that is here and worth sending unasked. It is if
// v is current, or if what replaced v has the same content. It also is if v is pending
// and its file has since been deleted or renamed over: what follows v would otherwise have to wait
// for all that comes up to then. Nor is a small save left to wait for a large one that replaced it.
func (r *Replica) brings(v *folder.Version) bool {
	tree := r.archive.tree
	if !v.Content.Stored() || v.Role != folder.Edit || !r.holds(v) {
		return false
	} else if r.archive.live(v.Dot) {
		return true
	}
	next := tree.Get(v.ReplacedBy())
	if next == nil || next.Content == v.Content {
		return next != nil
	}
	return r.archive.firm.Pending().Has(v.Dot) && (next.File != v.File || v.Content.Size <= fetch.Small && next.Content.Size > 2*fetch.Small)
}
