package outside

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"lockbox/test/trace"
)

const (
	tightQuota = 16_000_000
	// largeBudget is what the clients of a tight round may add in large files.
	largeBudget = 3 * tightQuota
	// lull is how long a device with every hub in reach must be quiet, for its turn to be over.
	lull = 2 * time.Second
)

// A squeeze is a round with a tight quota.
type squeeze struct {
	spare *machine // stays off until the audit
	// reel is a file of a quarter of the quota that all edit, and film is one that will outgrow it.
	reel, film string
	added      atomic.Int64
}

// tighten lowers the quota, while every member is on.
func (r *run) tighten() {
	s := &squeeze{reel: fmt.Sprint(sharedDir, "/reel", r.round), film: fmt.Sprint(sharedDir, "/film", r.round)}
	spares := r.members
	if upToDate := r.takersOfParts(r.members); len(upToDate) == 2 && len(r.members) > 2 {
		spares = slices.DeleteFunc(slices.Clone(spares), func(m *machine) bool { return slices.Contains(upToDate, m) })
	}
	s.spare = pick(r.rng, spares)
	c := r.newClient(r.members[0], 17)
	c.put("api", trace.Item{}, s.reel, c.content(c.token(), tightQuota/4), "")
	c.put("api", trace.Item{}, s.film, c.content(c.token(), 1<<20), "")
	r.world.Settle(nodes(r.members)...)
	r.adminDoes("policy", "--depot-size", fmt.Sprint(tightQuota))
	r.squeeze, r.trace.Tight = s, append(r.trace.Tight, r.round)
}

func (r *run) loosen() {
	r.adminDoes("policy", "--depot-size", "10GB")
	r.squeeze = nil
}

func (r *run) takersOfParts(among []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(among), func(m *machine) bool { return m.program != r.Binary || m.cache != nil })
}

// saveLarge makes a file of up to a quota and a quarter, or more often rewrites a stretch of the reel.
func (c *client) saveLarge() {
	s, token := c.r.squeeze, c.token()
	if size := 1<<20 + c.rng.IntN(tightQuota*5/4)>>c.rng.IntN(3); c.rng.IntN(4) == 0 && s.added.Add(int64(size)) <= largeBudget {
		c.start = c.r.now()
		c.put(c.via(), trace.Item{}, ownDir+"/"+token, c.content(token, size), "")
	} else if a := c.fetch("api", s.reel); a.outcome == trace.OK && len(a.body) > 1<<20 {
		old := trace.Item{Path: s.reel, Sum: sum(a.body)}
		copy(a.body[c.rng.IntN(len(a.body)-1<<20):], c.content(token, c.rng.IntN(900<<10)))
		c.start = c.r.now()
		c.put("api", old, s.reel, a.body, a.etag)
	}
}

// crossInTurns ends the load and the faults. The workers take turns until all that they saved has crossed, and two of them
// then pass a film of over twice the quota. It returns a member that has since finished more work, and is asleep.
func (r *run) crossInTurns() *machine {
	r.restoreHubs()
	r.idle.Store(true)
	r.drain()
	author := pick(r.rng, r.workers())
	if pair := r.takersOfParts(r.workers()); len(pair) >= 2 {
		pair = some(r.rng, pair, 2)
		author = pair[0]
		r.passFilm(author, pair[1])
		r.drain()
	}
	began := r.wake(author)
	if author.program == r.Binary {
		r.mustFit(r.newClient(author, 19), tightQuota/2, "with all else on two devices, and only a spare to wait for")
	}
	r.finishWork(author, began)
	r.sleep(author)
	return author
}

// drain has the workers take turns until each has nothing that is only on its disk, or on its way. With a
// device that takes no parts among them, they are on together instead.
func (r *run) drain() {
	const mostTurns = 4 * largeBudget / tightQuota
	workers := r.workers()
	if len(r.takersOfParts(workers)) < len(workers) {
		for _, m := range workers {
			r.wake(m)
			r.stopWork(m)
		}
		for _, m := range slices.Concat(workers, workers) {
			r.world.Eventually(m.Name+" has met the other workers", func() error { return m.behind() })
		}
		for _, m := range workers {
			r.sleep(m)
		}
		return
	}
	for turn, settled := 0, 0; settled < len(workers); turn++ {
		m := workers[turn%len(workers)]
		var behind error
		r.takeTurn(m, func() { behind = m.behind() })
		if settled++; behind != nil && turn >= mostTurns*len(workers) {
			r.t.Fatalf("%s has had %d turns, and %v", m.Name, mostTurns, behind)
		} else if behind != nil {
			settled = 0
		}
	}
}

// behind says what a device has that is not on two, or lacks.
func (m *machine) behind() error {
	var s struct {
		Absent   int
		Unsynced int `json:"unsynced_changes"`
		Verdict  string
	}
	if !m.get(&s, "status") || s.Unsynced+s.Absent > 0 {
		return fmt.Errorf("it says %+v", s)
	}
	return nil
}

// takeTurn wakes a device, and has it sleep once it has done something and its transfers are over.
func (r *run) takeTurn(m *machine, do func()) {
	began := r.wake(m)
	r.stopWork(m)
	r.awaitQuiet(m, lull)
	do()
	_ = r.closeLid(m, began) // A file may be crossing.
	r.sleep(m)
}

// awaitQuiet waits until a device has moved next to nothing for a while.
func (r *run) awaitQuiet(m *machine, while time.Duration) {
	const chatter = 32 << 10
	before := int64(-chatter)
	r.world.Eventually(m.Name+" has ended its transfers", func() error {
		var s struct {
			Sent     int64 `json:"bytes_sent"`
			Received int64 `json:"bytes_received"`
			Depot    string
		}
		if m.get(&s, "status") && s.Depot != "unreachable" && s.Sent+s.Received < before+chatter {
			return nil
		}
		before = s.Sent + s.Received
		time.Sleep(while)
		return fmt.Errorf("it says %+v", s)
	})
}

func (r *run) passFilm(author, taker *machine) {
	const mostTurns = 8
	x := trace.Crossing{Size: tightQuota*2 + r.rng.IntN(tightQuota/2), Quota: tightQuota}
	r.takeTurn(author, func() {
		c := r.newClient(author, 18)
		old := c.fetch("api", r.squeeze.film)
		content := c.content(c.token(), x.Size)
		x.Old, x.New = trace.Item{Path: r.squeeze.film, Sum: sum(old.body)}, trace.Item{Path: r.squeeze.film, Sum: sum(content)}
		c.start = r.now()
		if saved := c.put("api", x.Old, x.New.Path, content, old.etag); old.outcome != trace.OK || saved != trace.Saved {
			r.t.Fatalf("%s reads the film as %s, and saves it as %s", author.Name, old.outcome, saved)
		}
		r.awaitQuiet(author, lull)
		r.mustFit(c, tightQuota/128, "while a larger file than the quota waited")
	})
	for crossed := false; !crossed && len(x.Turns) < mostTurns; {
		r.takeTurn(taker, func() {
			c := r.newClient(taker, 18)
			a := c.fetch("api", x.New.Path)
			read := trace.Read{Call: c.call("api", a), Item: trace.Item{Path: x.New.Path, Sum: sum(a.body)}}
			x.Turns, crossed = append(x.Turns, read), read.Item == x.New
		})
		r.takeTurn(author, func() {})
	}
	r.trace.Crossings = append(r.trace.Crossings, x)
}

// mustFit saves a new file, and waits long for its deposit.
func (r *run) mustFit(c *client, size int, why string) {
	token := c.token()
	path, content := ownDir+"/"+token, c.content(token, size)
	c.start = r.now()
	a := c.m.request(http.MethodPut, "files/"+path, "wait=deposited&timeout=30s", "", content)
	change := trace.Change{Call: c.call("api", a), New: trace.Item{Path: path, Sum: sum(content)}, Size: len(content)}
	r.trace.Fits = append(r.trace.Fits, trace.Fit{Call: change.Call, Size: size, Why: why})
	if a.outcome == trace.OK {
		change.Outcome, change.DepositedAt = trace.Saved, r.now()
	}
	note(r, &r.trace.Changes, change)
}
