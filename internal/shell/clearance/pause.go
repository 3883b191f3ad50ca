package clearance

import (
	"context"
	"sync"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/contact"
	"lockbox/internal/shell/link"
)

// A pause can be too short to end a session. The thief's frames and the news of its eviction are then
// both queued when the device goes on, and the news must come first. So file data waits, and nothing is
// reset: a busy machine pauses all the time. See journal/pauses.md.

// lateLook is the time between two looks that shows a pause. A hub keeps a device through any shorter one.
const lateLook = 4500 * time.Millisecond

// pause is what the Watch shares with the goroutines that carry frames.
type pause struct {
	mu     sync.Mutex
	hub    Hub
	looked time.Time       // zero while the device is held
	wait   context.Context // nil unless file data is waiting
	end    context.CancelFunc
	asked  bool // a task is to end the wait
}

// Heed returns once the device has had the news that it may have missed in a pause. Call it
// after reading a frame of file data and before acting on it, or after making one and before sending it.
func (w *Watch) Heed() {
	p := &w.pause
	p.mu.Lock()
	if p.notice() {
		w.Look()
	}
	wait, hub := p.wait, p.hub
	p.mu.Unlock()
	if wait != nil {
		<-wait.Done()
	}
	if hub != nil {
		hub.AwaitBacklog(Patience)
	}
}

// notice begins a wait if a look is late and there is none yet, and reports whether it has.
func (p *pause) notice() bool {
	if p.wait != nil && p.wait.Err() != nil {
		p.wait = nil
	}
	if p.wait != nil || p.looked.IsZero() || age(p.looked) < lateLook {
		return false
	}
	wait, end := context.WithCancel(context.Background())
	go func() {
		defer end()
		pace.RunFor(wait, Patience)
	}()
	p.wait, p.end = wait, end
	p.asked = false
	return true
}

// reviewPause is called at each look. With held set it ends any wait, since a hold asks for more.
func (w *Watch) reviewPause(held bool) {
	p, hadConnection := &w.pause, w.connected
	w.connected = w.hub != nil && w.hub.Connected()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.notice()
	if p.hub, p.looked = w.hub, w.looked; held {
		p.looked = time.Time{}
	}
	switch wait, end := p.wait, p.end; {
	case wait == nil:
	case held:
		end()
	case !p.asked:
		p.asked = true
		w.tasks.Go(func() {
			defer end()
			if hadConnection {
				w.awaitVoucher(wait)
			} else { // Or saves would stall on a busy machine whenever the hubs are down.
				pace.RunFor(wait, contact.AskTime)
			}
		})
	}
}

// awaitVoucher returns once the log has all that a hub has now, or ctx ends.
func (w *Watch) awaitVoucher(ctx context.Context) {
	v, err := w.hub.Ask(ctx, w.newAsk())
	for changed := w.core.Changed(replica.Membership); err == nil && !holds(w.core.Log(), v.Heads); err = ctx.Err() {
		select {
		case <-changed:
			changed = w.core.Changed(replica.Membership)
		case <-ctx.Done():
		}
	}
}

// Guard returns a session whose file data passes Heed. Its logs do not wait.
func (w *Watch) Guard(s link.Session) link.Session { return guarded{s, w} }

type guarded struct {
	link.Session
	watch *Watch
}

func (g guarded) pass(frame []byte) []byte {
	if protocol.IsData(frame) {
		g.watch.Heed()
	}
	return frame
}

// Next can make its frame first, since an eviction resets a link that has wraps unconfirmed.
func (g guarded) Next(l lane.Lane, buf []byte) []byte { return g.pass(g.Session.Next(l, buf)) }

func (g guarded) Receive(l lane.Lane, frame []byte) error { return g.Session.Receive(l, g.pass(frame)) }

func (g guarded) Stage(l lane.Lane, frame []byte) func() error {
	return g.Session.Stage(l, g.pass(frame))
}
