package replica

import (
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

// commitQueue is what the next commit on a lane lets this device vouch for.
type commitQueue struct {
	entries []*entry
	// answers are offers of versions that something here has replaced.
	answers []answer
}

type answer struct {
	flow *flow
	have protocol.Have
}

// queueCommit vouches for e after the next commit. e is whole or replaced, and
// its envelope has been appended.
func (r *Replica) queueCommit(l lane.Lane, e *entry) {
	e.commits++
	if e.durable { // as a header alone: see commitLinks
		e.durable = false
		r.disqualify(e)
	}
	r.queues[l].entries = append(r.queues[l].entries, e)
	if l == lane.Bulk || !r.burst.muted {
		r.cfg.Wake(commitJob(l))
	}
}

// commit makes one group durable, and only then tells the peers. Whatever is
// queued during the fsync forms the next group.
func (r *Replica) commit(l lane.Lane) {
	r.mu.Lock()
	group := r.queues[l]
	r.queues[l], r.committing[l] = commitQueue{}, group.entries
	r.mu.Unlock()
	if l == lane.Urgent && len(group.entries) == 0 {
		return
	}

	err := r.store.Commit(l)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.committing[l] = nil
	if r.diskError(err); r.err != nil {
		return
	}
	for _, e := range group.entries {
		// Damage may have been found meanwhile, and even been repaired.
		if e.commits--; e.durable || e.commits > 0 || e.loc.File == 0 || !e.whole && !r.catalog.replaced(e) {
			continue
		}
		e.durable = true
		r.announce(e)
		if e.whole || e.isLink() {
			r.journal.owed = append(r.journal.owed, e.mark())
		}
	}
	for _, a := range group.answers {
		a.flow.tell(a.have)
	}
	r.writeMarks()
	if len(group.entries) > 0 {
		r.moved.Add(1)
		r.noteHolders()
		r.noteCommit()
		r.checkCaughtUp()
		r.signal(Progress)
	}
}

// announce tells every peer that e is durable here.
func (r *Replica) announce(e *entry) {
	for f := range r.peers.flows() {
		if f.deferring(e) {
			f.wake(lane.Bulk)
		} else if e.pushed {
			// It must not overtake the push, or the peer would ask for a second copy.
			f.enqueue(outgoing{entry: e, haveOnly: true})
		} else {
			f.tell(e.have(e.Run == r.author.run && e.holders&f.slot == 0))
		}
	}
}
