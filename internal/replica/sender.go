package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/chunks"
)

const (
	// freshTime is how long a save that could not be sent still counts as awaited.
	freshTime = 2 * time.Second
	// maxFollowed bounds the changes that are looked at because a save follows them.
	maxFollowed = 2 * uplink.MaxFresh
)

// sender tells the scheduler of the uplink what there is to send.
type sender struct {
	// cut has the peers whose last flow was cut short: see transit.go.
	cut []circle.DeviceID

	r     *Replica
	queue uplink.Scheduler
}

// refresh brings up to date what the scheduler knows of the peers.
func (s *sender) refresh() {
	for f := range s.r.peers.flows() {
		h := f.session.theirs
		f.peer.Metered = f.session.metered()
		f.peer.Limited, f.peer.Asked = h != nil && (h.Full || h.Caches || h.Metered), f.requested.class()
		if f.declined = f.declined.Intersect(s.queue.Queued()); len(f.declined) > 0 {
			f.peer.Limited = true
		}
		if f.feed.Due() {
			f.peer.Asked = min(f.peer.Asked, f.pullClass())
		}
	}
}

// pullClass is how pressing the answer to the peer's pull is.
func (f *flow) pullClass() uplink.Class {
	if f.feed.Short() {
		return uplink.Awaited
	} else if f.claim.Whole() {
		return uplink.Needed
	}
	return uplink.Backlog // Its users are waiting for the headers.
}

// review is called after anything that may let some lane send.
func (s *sender) review() {
	s.refresh()
	if again := s.queue.Review(s.r.cfg.Now()); !again.IsZero() {
		s.r.clock.WakeAt(again)
	}
}

func (s *sender) saveOf(v *folder.Version, fresh bool) uplink.Save {
	save := uplink.Save{Dot: v.Dot, Fresh: fresh}
	if v.Content.Stored() && v.Role == folder.Edit {
		save.Size = v.Content.Size
	}
	// Nothing is known of what an earlier run, or another device, has sent.
	save.Begun = save.Size > uplink.Small && !s.r.author.written.Has(v.Dot)
	return save
}

// push queues a new version, without waiting for the local commit.
func (s *sender) push(v *folder.Version, l lane.Lane) {
	r := s.r
	if r.askForFollowed(v); r.Withholds(v.Dot) || r.units.unsaved.Has(v.Dot) {
		return
	}
	if l == lane.Urgent && v.Content.Stored() && v.Content.Size <= uplink.Small {
		r.stride.NoteSave(r.cfg.Now())
	}
	for _, ref := range v.Replaces {
		if !s.queue.Queued().Has(ref.Dot) {
			continue
		} else if old := r.archive.tree.Get(ref.Dot); old == nil || !r.brings(old) {
			s.queue.Supersede(ref.Dot)
		}
	}
	if r.burst.Muted() && !v.Content.Stored() {
		r.burst.Hold(v.Dot)
	} else {
		s.add(v, l == lane.Urgent && !r.burst.Muted())
	}
}

// add queues a version. If it is fresh, so are the queued ones that it follows,
// unless they are a flood.
func (s *sender) add(v *folder.Version, fresh bool) {
	if fresh && len(s.queue.Queued()) > 0 {
		followed := s.r.archive.firm.Awaited(v.Dot, maxFollowed)
		followed = slices.DeleteFunc(followed, func(d causal.Dot) bool { return !s.queue.Queued().Has(d) })
		if fresh = len(followed) < uplink.MaxFresh; fresh {
			for _, d := range slices.Backward(followed) {
				if p := s.r.archive.tree.Get(d); p != nil {
					s.queue.Hasten(s.saveOf(p, true))
				}
			}
		}
	}
	s.queue.Add(s.saveOf(v, fresh), v.Content.ID)
}

// resume is called when a peer may take pushes that it could not before: its flow has
// started, it has reported, or it has pulled. It queues the versions that no peer has.
// Of very many it takes only the short chains, and leaves the rest to be pulled, since a
// device that lacks so much does better to list the folder first.
func (s *sender) resume(f *flow) {
	r, now := s.r, s.r.cfg.Now()
	f.outbox.blocked = nil
	f.peer.CaughtUp()
	lone := r.author.written
	if f.reported() {
		lone = r.archive.log.Frontier.Dots()
	}
	for _, p := range r.book.Peers {
		lone = lone.Minus(p.Headers)
	}
	lone = lone.Minus(r.unsendable())
	for other := range r.peers.flows() {
		lone = lone.Minus(other.outbox.sent)
	}
	if lone = lone.Minus(s.queue.Queued()).Minus(r.archive.log.Covered()); lone.Len() > maxPast {
		lone = slices.DeleteFunc(slices.Clone(lone.Intersect(r.author.written)), func(p causal.Part) bool { return (causal.Set{p}).Len() > maxGuess })
	}
	versions := slices.Collect(r.archive.tree.Each(causal.SetOf(lone.Take(maxPast)...)))
	slices.SortFunc(versions, func(a, b *folder.Version) int { return cmp.Compare(a.Order, b.Order) })
	smallWaits := false // A large save does not overtake small files that have waited longer.
	for _, v := range versions {
		fresh, large := v.Author == r.self && now.Sub(time.Unix(0, v.Time)) < freshTime, v.Content.Size > uplink.Small
		s.add(v, fresh && (!large || !smallWaits))
		smallWaits = smallWaits || !fresh && !large
	}
	for _, c := range r.author.open {
		if d := c.tip.Dot; d.Seq > f.outbox.position(d.Chain) && f.reported() && !s.queue.Brings(&f.peer, d, now) {
			s.queue.Offer(&f.peer, d)
		}
	}
	s.review()
}

// opening is some content whose chunks are to be listed for a peer.
type opening struct {
	job     *uplink.Job
	content content.Ref
	bases   []content.Ref
	// small says to give up past uplink.Small.
	small bool
}

func (s *sender) open(f *flow, v *folder.Version, job *uplink.Job, l lane.Lane) *opening {
	o := &opening{job: job, small: l == lane.Urgent}
	// A push would start from its first chunk again at each break. The peer asks only for what it lacks.
	if s.r.brings(v) && !f.careful() && !f.session.metered() && (o.small || !f.peer.Limited || v.Content.Size <= uplink.Small) {
		o.content, o.bases = v.Content, f.bases(v)
	}
	return o
}

// load lets go of the lock while it reads lists of chunks.
func (s *sender) load(o *opening) {
	limit := chunks.Limit{Chunks: uplink.MaxChunks - 1, Bytes: math.MaxInt64}
	if o.small {
		limit = chunks.Limit{Chunks: 16*maxItems - 1, Bytes: uplink.Small}
	}
	listed := lock.Without(&s.r.mu, func() chunks.Listing {
		if o.content.Size > limit.Bytes && (o.bases == nil || !o.content.Stored()) {
			return chunks.Listing{Cut: true}
		}
		return s.r.stock.List(o.content, o.bases, limit)
	})
	if o.small && listed.Cut {
		s.queue.Enlarge(o.job)
	} else {
		s.queue.Load(o.job, inPushOrder(listed))
	}
	s.review()
}

// inPushOrder puts the lists last. A peer that starts to fetch too soon asks for those first,
// and so for nothing that is on its way.
func inPushOrder(l chunks.Listing) []uplink.Chunk {
	ordered := slices.Grow([]uplink.Chunk(nil), len(l.Refs))
	for _, ref := range l.Refs {
		if ref.Level == 0 {
			ordered = append(ordered, uplink.Chunk{ID: ref.ID, Size: int32(min(ref.Size, content.MaxChunk))})
		}
	}
	for _, ref := range slices.Backward(l.Lists()) {
		ordered = append(ordered, uplink.Chunk{ID: ref.ID, Size: 2 << 10})
	}
	return ordered
}
