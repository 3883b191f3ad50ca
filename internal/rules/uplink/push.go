package uplink

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

const (
	// A save of up to tinySave goes to every peer at once, if the device has few others
	// on their way and all the copies take no more than tinyTime. That costs next to
	// nothing, and no silent peer can delay it.
	tinySave, tinyTime, fewSaves = 16 << 10, 25 * time.Millisecond, 4
	// passingTime is about how long a route takes.
	passingTime = 300 * time.Millisecond
	// Listing a file's chunks ends a frame. So a file of the backlog goes whole if it is no
	// larger than a frame, nor than maxUnlisted.
	maxUnlisted = 256 << 10
)

// Add queues a save whose content has the given root, unless there is no peer.
func (s *Scheduler) Add(save Save, root content.ChunkID) {
	if s.begun.name(save, root); len(s.peers) > 0 && !s.queue.dots.Has(save.Dot) {
		s.queue.add(s.begun.mark(save), root)
	}
}

// Hasten makes a queued save fresh, since one that is fresh cannot be synced without it.
func (s *Scheduler) Hasten(save Save) {
	if j := s.queue.job(save.Dot); j != nil {
		j.Fresh = true
	} else if save.Fresh = true; s.queue.dots.Has(save.Dot) {
		s.queue.jobs = append(s.queue.jobs, newJob(s.begun.mark(save)))
	}
}

// Queued returns the saves that have yet to leave in full. The caller must not change it.
func (s *Scheduler) Queued() causal.Set { return s.queue.dots }

// Begin starts a job for content that is still being written, so that the link need not
// wait for the disk. Write gives it chunks and Finish its root, by which Add finds it.
// It returns nil if no peer should be sent content of an unknown size.
func (s *Scheduler) Begin(fresh bool) *Job {
	if !slices.ContainsFunc(s.peers, func(p *Peer) bool { return !p.Limited }) || s.first != nil && s.first.Limited {
		return nil
	}
	j := &Job{Save: Save{Fresh: fresh}, writing: true, loaded: true}
	s.queue.jobs = append(s.queue.jobs, j)
	return j
}

// BeginSome is Begin for a writer that gives only some of the chunks. The rest are listed once there is a version.
func (s *Scheduler) BeginSome(fresh bool) *Job {
	j := s.Begin(fresh)
	if j != nil {
		j.early = map[content.ChunkID]bool{}
	}
	return j
}

// Write adds chunks to a job from Begin.
func (s *Scheduler) Write(j *Job, chunks []Chunk) {
	if !j.dropped {
		j.add(chunks)
	}
}

// Finish says that all of a job's content has been written.
func (s *Scheduler) Finish(j *Job, root content.ChunkID) { j.root = root }

// Abandon ends a job from Begin, unless it has got its version.
func (s *Scheduler) Abandon(j *Job) {
	if s.begun.abandon(j); j.writing && !j.dropped {
		s.queue.remove(j)
	}
}

// Load answers an Open item with the chunks that the peer lacks. On the urgent lane the
// owner gives up past Small, and calls Enlarge instead.
func (s *Scheduler) Load(j *Job, chunks []Chunk) {
	j.add(slices.DeleteFunc(chunks, func(c Chunk) bool { return j.early[c.ID] }))
	j.opening, j.loaded, j.early = false, true, nil
}

// Enlarge has a job opened again, on the bulk lane.
func (s *Scheduler) Enlarge(j *Job) { j.opening, j.large = false, true }

// Supersede says that a version has been replaced. A large one stops where it is. A
// small one that is on its way goes on, or a file that is saved often would never arrive.
func (s *Scheduler) Supersede(d causal.Dot) {
	if j := s.queue.job(d); j != nil && j.large && j.loaded {
		j.chunks, j.left = nil, 0
	}
}

// Refuse says that a peer could not be sent the version just taken, since it lacks too
// many earlier headers. If no other peer can take its place, the save is dropped.
func (s *Scheduler) Refuse(p *Peer, d causal.Dot, now time.Time) {
	if p.behind = true; p == s.first {
		s.replace(now)
	}
	if j := s.queue.job(d); j != nil && p == s.first {
		s.queue.remove(j)
	}
	s.Skip(p, d)
	s.passing[0].Remove(d)
}

// Skip says that the version just taken has not been sent after all.
func (s *Scheduler) Skip(p *Peer, d causal.Dot) {
	for l := range lane.Count {
		if q := &p.lanes[l].flight; len(*q) > 0 && (*q)[len(*q)-1].dot == d {
			*q = (*q)[:len(*q)-1]
		}
		if q := &s.debts[l]; p == s.first && len(*q) > 0 && (*q)[len(*q)-1].Dot == d {
			*q = (*q)[:len(*q)-1]
		}
	}
}

// Charge says that the version just taken takes along so many bytes of earlier headers.
func (s *Scheduler) Charge(p *Peer, l lane.Lane, bytes int64) {
	if q := p.lanes[l].flight; len(q) > 0 {
		q[len(q)-1].bytes += bytes
	}
	if q := s.debts[l]; p == s.first && len(q) > 0 {
		q[len(q)-1].bytes += bytes
	}
}

// Brings reports whether a version's content is on its way to a peer, or will be.
func (s *Scheduler) Brings(p *Peer, d causal.Dot, now time.Time) bool {
	s.agePassing(now)
	if p.relays[lane.Bulk].ending.Has(d) {
		return true
	} else if p == s.first {
		return s.queue.dots.Has(d)
	}
	return p.onRoute() && (s.queue.dots.Has(d) || s.passing[0].Has(d) || s.passing[1].Has(d))
}

func (s *Scheduler) agePassing(now time.Time) {
	if age := now.Sub(s.passingAt).Abs(); age > 2*passingTime {
		s.passing, s.passingAt = [2]causal.Set{}, now
	} else if age > passingTime {
		s.passing, s.passingAt = [2]causal.Set{nil, s.passing[0]}, now
	}
}

// head returns the next first copy, or nil. It chooses the first peer if there is none.
func (s *Scheduler) head(now time.Time) *Job {
	if s.queue.empty() {
		return nil
	} else if s.first == nil {
		s.rank(now)
		s.first = s.peers[0]
	}
	for {
		j := s.queue.head(s.first)
		if j == nil || !s.goesToAll(j) {
			return j
		}
		s.queue.remove(j)
		for _, p := range s.peers {
			p.lanes[lane.Urgent].copies = append(p.lanes[lane.Urgent].copies, Save{Dot: j.Dot, Fresh: true, Size: j.total})
		}
	}
}

// rank sorts the peers by how soon they would have what is queued.
func (s *Scheduler) rank(now time.Time) {
	size := int64(Small)
	if q := &s.queue; len(q.jobs) == 1 && !q.jobs[0].writing && len(q.small)+len(q.large) == 0 {
		size = min(q.jobs[0].Size, size)
	}
	for _, p := range s.peers {
		p.wait, p.place = p.expectedWait(size, now), p.standing(size)
	}
	// The last choice has the advantage. Its path has been measured, which others may
	// only seem not to need, and it has the headers that the next save follows.
	s.peers[0].wait -= s.peers[0].wait / 4
	slices.SortStableFunc(s.peers, func(a, b *Peer) int { return cmp.Or(a.place-b.place, cmp.Compare(a.wait, b.wait)) })
}

// route puts the peers that may be gone last, where they hold up nobody.
func (s *Scheduler) route() (ids []circle.DeviceID) {
	for _, fit := range [...]bool{true, false} {
		for _, p := range s.peers {
			if p != s.first && p.onRoute() && p.fit() == fit {
				ids = append(ids, p.Report.ID)
			}
		}
	}
	return ids
}

func (s *Scheduler) goesToAll(j *Job) bool {
	q, p := &s.queue, s.first
	return j.Fresh && !j.writing && j.total <= tinySave && (j.whole() || j.loaded && j.left == j.total) && !j.large &&
		len(q.jobs)+len(p.lanes[lane.Urgent].flight)+len(p.lanes[lane.Urgent].copies) <= fewSaves && len(q.small)+len(q.large)+len(p.lanes[lane.Bulk].flight) == 0 &&
		p.transfer(j.total*int64(len(s.peers))) <= tinyTime
}

// push takes a job's next item.
func (s *Scheduler) push(j *Job, t Turn, now time.Time) Item {
	p := s.first
	item := Item{Step: Last, Dot: j.Dot}
	switch {
	case j.unshown():
		j.showing = true
		return Item{Step: Header, Dot: j.Dot}
	case j.whole():
		item.Step = Whole
	case !j.loaded && !j.Fresh && j.Size <= min(int64(t.Budget), maxUnlisted):
		item.Step, j.left, j.total = Whole, j.Size, j.Size
	case !j.loaded:
		j.opening = true
		return Item{Step: Open, Dot: j.Dot, Job: j}
	case len(j.chunks) > 0 && (!j.large || !p.Limited || j.writing):
		c := pop(&j.chunks)
		j.left -= int64(c.Size)
		if j.early != nil && len(j.early) < MaxChunks {
			j.early[c.ID] = true
		}
		s.begun.note(j)
		p.lanes[t.Lane].sending(int64(c.Size), now)
		return Item{Step: Piece, Chunk: c}
	}
	if s.queue.remove(j); item.Step == Whole && j.Fresh {
		for _, waiting := range s.queue.jobs {
			if waiting.loaded {
				waiting.passed += j.total
			}
		}
	}
	if bytes := p.sent(t.Lane, j.Dot, j.left, now); !j.large && len(s.peers) > 1 {
		s.debts[t.Lane] = append(s.debts[t.Lane], debt{j.Save, bytes, now})
	}
	for _, q := range s.peers {
		if q != p && !slices.Contains(t.Route, q.Report.ID) {
			q.lanes[lane.Bulk].copies = append(q.lanes[lane.Bulk].copies, Save{Dot: j.Dot, Fresh: j.Fresh && !j.large, Size: j.total})
		}
	}
	if t.Route != nil {
		s.agePassing(now)
		s.passing[0].Add(j.Dot)
	}
	return item
}

// Offer queues a version for a peer that may lack it, as a further copy.
func (s *Scheduler) Offer(p *Peer, d causal.Dot) {
	p.lanes[lane.Bulk].copies = append(p.lanes[lane.Bulk].copies, Save{Dot: d, Fresh: true})
}
