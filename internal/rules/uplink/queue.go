package uplink

import (
	"cmp"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
)

const (
	// Small is the most content that travels on the urgent lane, with room for padding.
	Small = 1<<20 + 1<<16
	// MaxChunks bounds the chunks that wait to be sent for one save. The peer asks for the rest.
	MaxChunks = 1 << 16
	// usualChunk is about the size of a chunk. Content of up to that size goes along with its version.
	usualChunk = 64 << 10
	// MaxFresh is how many saves count as awaited. Each further one moves the oldest to
	// the backlog: nobody waits for each file of a flood.
	MaxFresh = 32
)

// A Save is a version that only this device has.
type Save struct {
	Dot causal.Dot
	// Fresh says that someone may be waiting for it.
	Fresh bool
	// Size is that of its content. Up to a chunk's worth goes along with the version.
	Size int64
	// Begun says that peers may have much of its content. They know best what they lack,
	// so they are sent the version alone, and ask.
	Begun bool
	// recalls counts the peers that have failed to take it.
	recalls uint8
}

// A Chunk is a piece of content, with about its sealed size.
type Chunk struct {
	ID   content.ChunkID
	Size int32
}

// Step says what an Item is.
type Step uint8

// The steps.
const (
	// Piece is the item's Chunk.
	Piece Step = iota
	// Open sends nothing. It asks for a call of Load, with the item's Job.
	Open
	// Header is the version alone.
	Header
	// Whole is the version with its content.
	Whole
	// Last is the version after its content or, if that has gone ahead, word that
	// no more content is coming.
	Last
)

// An Item is a part of a frame.
type Item struct {
	Step  Step
	Dot   causal.Dot
	Chunk Chunk
	Job   *Job
}

// A Job is the sending of one save to the first peer.
type Job struct {
	Save
	chunks []Chunk
	// left is the size of chunks, and total that of all which it has had.
	left, total int64
	// passed is the size of the small saves that have overtaken it.
	passed int64
	// writing is set until the job has a version, and root once its content is stored.
	writing bool
	root    content.ChunkID
	// early is set for a job that is not given all its chunks as they are written. It has those that have left.
	early map[content.ChunkID]bool
	// large says that more than Small is to be sent, whether that is loaded or not.
	large                    bool
	opening, loaded, showing bool
	// dropped is set when the job has left the queue unfinished.
	dropped bool
}

func newJob(save Save) *Job {
	if save.Size <= usualChunk {
		return &Job{Save: save, left: save.Size, total: save.Size}
	} else if save.Begun {
		return &Job{Save: save, large: true, loaded: true}
	}
	return &Job{Save: save, large: !save.Fresh && save.Size > Small}
}

// name gives a job that was begun early its version.
func (j *Job) name(save Save) {
	j.Save, j.writing = save, false
	if j.early != nil {
		j.chunks, j.left, j.total, j.loaded = nil, 0, j.total-j.left, false
	}
}

// whole reports whether the job is one item.
func (j *Job) whole() bool { return !j.loaded && j.Size <= usualChunk }

// unshown reports whether the job's header is to go next. A large file is listed while it
// is sent, and the peer can decline it. A small one would only be read too soon.
func (j *Job) unshown() bool { return j.large && !j.writing && !j.showing }

func (j *Job) add(chunks []Chunk) {
	for _, c := range chunks[:min(len(chunks), MaxChunks-len(j.chunks))] {
		j.chunks, j.left, j.total = append(j.chunks, c), j.left+int64(c.Size), j.total+int64(c.Size)
	}
	j.large = j.large || j.total > Small
}

// lane keeps what would hold up receipts off the urgent lane.
func (j *Job) lane(first *Peer) lane.Lane {
	if j.Fresh && (j.unshown() || !j.large && first.takesUrgent(min(j.total, usualChunk))) {
		return lane.Urgent
	}
	return lane.Bulk
}

func (j *Job) class(first *Peer) Class {
	switch {
	case !j.Fresh:
		return Backlog
	case j.lane(first) == lane.Urgent:
		return Prompt
	}
	return Awaited
}

// rank is class, but puts the backlog's large files behind its small ones.
func (j *Job) rank(first *Peer) Class {
	if !j.Fresh && j.large {
		return Backlog + 1
	}
	return j.class(first)
}

// cost orders the jobs of one rank. Sending the shortest first delays the others least.
// A job gains on the small saves that pass it, or a steady stream of them would starve it.
func (j *Job) cost() int64 {
	if j.writing {
		return j.total
	} else if j.unshown() {
		return 0
	}
	if !j.large {
		return j.left - j.passed
	}
	return j.left
}

// queue has the first copies that are yet to be sent.
type queue struct {
	// jobs has the fresh saves, and those of the backlog that have begun, oldest first.
	jobs []*Job
	// The rest of the backlog, in order. Small files go before large ones.
	small, large []Save
	dots         causal.Set
}

func (q *queue) empty() bool { return len(q.jobs)+len(q.small)+len(q.large) == 0 }

func (q *queue) add(save Save, root content.ChunkID) {
	q.dots.Add(save.Dot)
	if i := slices.IndexFunc(q.jobs, func(j *Job) bool { return j.writing && j.root == root }); i >= 0 && save.Size > 0 {
		q.jobs[i].name(save)
	} else if !save.Fresh {
		q.postpone(save)
	} else if q.jobs = append(q.jobs, newJob(save)); len(q.jobs) > MaxFresh {
		if i := slices.IndexFunc(q.jobs, func(j *Job) bool { return !j.loaded && !j.opening }); i >= 0 {
			q.postpone(q.jobs[i].Save)
			q.jobs = slices.Delete(q.jobs, i, i+1)
		}
	}
}

func (q *queue) postpone(save Save) {
	if save.Fresh = false; save.Size > Small {
		q.large = append(q.large, save)
	} else {
		q.small = append(q.small, save)
	}
}

func (q *queue) remove(j *Job) {
	if q.jobs = slices.DeleteFunc(q.jobs, func(other *Job) bool { return other == j }); len(q.jobs) == 0 {
		q.jobs = nil
	}
	q.dots.Remove(j.Dot)
	j.dropped, j.chunks = true, nil
}

// head returns the job to go on with, or nil.
func (q *queue) head(first *Peer) (best *Job) {
	opening, rank, cost := false, Idle, int64(0)
	for _, j := range q.jobs {
		if j.opening || j.writing && len(j.chunks) == 0 {
			opening = opening || j.opening && !j.Fresh
		} else if r, c := j.rank(first), j.cost(); r < rank || r == rank && c < cost {
			best, rank, cost = j, r, c
		}
	}
	if opening || rank <= Backlog {
		return best
	} else if j := q.begin(&q.small); j != nil || best != nil {
		return cmp.Or(j, best)
	}
	return q.begin(&q.large)
}

// begin makes a job of the next of a backlog, or returns nil.
func (q *queue) begin(backlog *[]Save) *Job {
	for len(*backlog) > 0 {
		if save := pop(backlog); q.dots.Has(save.Dot) && q.job(save.Dot) == nil { // It may have been hastened.
			j := newJob(save)
			q.jobs = append(q.jobs, j)
			return j
		}
	}
	return nil
}

func (q *queue) job(d causal.Dot) *Job {
	if i := slices.IndexFunc(q.jobs, func(j *Job) bool { return j.Dot == d }); i >= 0 {
		return q.jobs[i]
	}
	return nil
}

// restart forgets what has been sent, since another peer is to have it.
func (q *queue) restart() {
	old := q.jobs
	q.jobs = nil
	for _, j := range old {
		if j.dropped, j.chunks = true, nil; !j.writing {
			q.jobs = append(q.jobs, newJob(j.Save))
		}
	}
}
