package replica

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/folder"
)

// takePull begins the answer to the peer's pull.
func (f *flow) takePull(p *protocol.Pull) {
	if p.Again {
		f.outbox.startOver()
	}
	f.outbox.sent.AddAll(p.Have)
	f.feed.Take(p, f.outbox.source())
}

// gatherFeed adds the next of that answer to a shipment, or to the frame.
func (f *flow) gatherFeed(frame []byte, ship *shipment) []byte {
	b, source := &f.outbox, f.outbox.source()
	if f.feed.Plan(source) {
		f.r.sender.review()
	}
	if part, ok := f.feed.Part(); ok {
		ship.closed = true
		return protocol.AppendCheckpoint(frame, part)
	} else if !f.feed.Load(source) {
		ship.scheduled = true
		return frame
	}
	send := func(v *folder.Version) {
		if coming := b.promises(v); coming || f.feed.Bare() && !f.takesTiny(v) {
			ship.addHeader(f, v, coming, false)
		} else {
			ship.addWhole(f, v, false)
		}
		if v.Seq == b.position(v.Chain)+1 {
			b.note(lane.Bulk, v.Dot)
		}
	}
	for met := 0; f.feed.More() && !ship.full(); met++ {
		if met == 2*step { // They have all gone another way meanwhile.
			ship.scheduled = true
			break
		}
		f.feed.Next(source, send)
	}
	ship.pulled = f.feed.Finish()
	return frame
}

// takesTiny reports whether v's content should go along though the peer wants the
// listing first. Fetching so little would cost it more than the envelope did.
func (f *flow) takesTiny(v *folder.Version) bool {
	const tiny = 1 << 10
	h := f.session.theirs
	return v.Content.Size <= tiny && h != nil && !h.Full && !h.Caches
}
