package sim

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

const (
	// maxDemands is more than the chunks of any file.
	maxDemands = 32
	// steadyFor is how long two members are given to learn what the other has.
	steadyFor = 10 * time.Second
)

func (w *world) read() { w.onFile((*process).read) }

func (p *process) read(e folder.Entry) {
	lease := p.replica.Lease(lane.Urgent)
	_ = p.replica.View(func(*folder.Tree) { lease.PinEntry(&e) }) // It has just listed the file.
	p.w.note(p.device, "read", e.Path)
	p.opened = append(p.opened, e)
	p.fetch(lease, e, func(bool) { lease.Release() })
}

// lull lets the devices get used to the faults that there are, and has each read every file.
// A script is seldom quiet for long enough that a read must succeed.
func (w *world) lull() {
	w.run(steadyFor + 2*redialTime)
	for _, d := range w.devices {
		if p := d.proc; d.honest() {
			p.do(0, 0, func() {
				for _, e := range p.files() {
					p.checkEarlier(e)
					if p.lacks(e.Content) {
						p.read(e)
					}
				}
			})
		}
	}
	w.run(time.Second)
}

// fetch reads a file, and asks the peers for each chunk that is not here. It may fail
// only for want of a chunk, and only if no member that has the file is in reach.
func (p *process) fetch(lease *replica.Lease, e folder.Entry, then func(whole bool)) {
	w, began := p.w, p.w.now
	var try func(demands int)
	try = func(demands int) {
		store := &noting{Store: lease.Local()}
		err := w.checkContent(store, e.Content)
		switch {
		case errors.Is(err, replica.ErrNotHere) && demands > 0:
			w.counts["read on demand"]++
			p.await(lease.Demand(store.absent), func() {
				if _, err := store.Get(store.absent, nil); err != nil {
					demands = 1
				}
				try(demands - 1)
			})
			return
		case errors.Is(err, replica.ErrNotHere):
			p.checkOutOfReach(e, began)
		case err != nil:
			w.fail(Honest, "%v reading %s: %v", p.device, e.Path, err)
		}
		then(err == nil)
	}
	try(maxDemands)
}

// await calls then once done is closed.
func (p *process) await(done <-chan struct{}, then func()) {
	if isClosed(done) {
		then()
	} else {
		p.w.after(100*time.Millisecond, func() { p.do(0, 0, func() { p.await(done, then) }) })
	}
}

// checkOutOfReach judges a read that has ended with "not here".
func (p *process) checkOutOfReach(e folder.Entry, began time.Duration) {
	w, t := p.w, p.w.ledger.textOf(e)
	for _, c := range w.conns {
		for _, near := range c.ends {
			q := near.other.process
			held, has := t.beenOn[q.device]
			if near.process == p && has && held.at > q.lostAt && c.steadySince(began-steadyFor) && held.since < began-steadyFor && !q.lacks(e.Content) && q.vouches(t) {
				w.fail(Honest, "%v cannot read %s, though %v has it and has long been in reach", p.device, e.Path, q.device)
			}
		}
	}
	w.excuse(outOfReach)
}

// vouches reports whether a text is one of the process's files, and not only bytes that await collection.
func (p *process) vouches(t *text) bool {
	return slices.ContainsFunc(p.files(), func(e folder.Entry) bool { return p.w.ledger.textOf(e) == t }) && !slices.Contains(t.droppedBy, p.device)
}

// steadySince reports whether nothing has kept two members from talking since some time.
func (c *conn) steadySince(t time.Duration) bool {
	a, b := c.ends[0], c.ends[1]
	return c.opened < t && a.w.stirred < t && !c.garbled && a.side == b.side && a.seen.Epoch() == b.seen.Epoch() &&
		!slices.ContainsFunc(c.ends[:], func(e *end) bool {
			return e.closed || e.paused || !e.honest() || e.held&claimCPU != 0 || e.disk.Full > 0
		})
}
