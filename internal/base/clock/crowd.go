package clock

import (
	"container/list"
	"context"
	"time"
)

const (
	// few waiters are no crowd, and all look at each change.
	few = 4
	// restTime is the longest that one goes without looking at a change. None rests before it has waited as long.
	restTime = time.Second
)

// A Crowd is waiters whose waits tend to end together, or in order. If each looked at each change, a backlog of
// them would make every change dearer, and so feed itself. So but for the first, those that have waited long
// look only when another's wait has ended, or once in a while.
// The Clock's lock guards it, and the zero Crowd is ready.
type Crowd struct {
	waiters  list.List     // of the times at which they came
	roused   chan struct{} // nil if none rests
	rousedAt time.Time
}

// AwaitIn is Await for one of a crowd. While that is large, it may return up to restTime late.
func (c *Clock[Topic]) AwaitIn(ctx context.Context, crowd *Crowd, done func() (bool, error)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, rested := crowd.waiters.PushBack(c.now()), false
	defer func() {
		if crowd.waiters.Front() == place || !rested && ctx.Err() == nil {
			crowd.rouse(c.now())
		}
		crowd.waiters.Remove(place)
	}()
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		var next <-chan struct{}
		next, rested = c.nextLook(crowd, place)
		c.mu.Unlock()
		select {
		case <-next:
			c.mu.Lock()
		case <-ctx.Done():
			c.mu.Lock()
			return context.Cause(ctx)
		}
	}
}

// nextLook returns what a waiter has to wait for, and whether that is a rest.
func (c *Clock[Topic]) nextLook(crowd *Crowd, place *list.Element) (_ <-chan struct{}, rests bool) {
	now, first := c.now(), crowd.waiters.Front() == place
	switch {
	case first && crowd.roused != nil && now.Sub(crowd.rousedAt).Abs() >= restTime:
		crowd.rouse(now)
	case first && crowd.roused != nil:
		c.SignalAt(crowd.rousedAt.Add(restTime))
	case first, crowd.waiters.Len() <= few, now.Sub(place.Value.(time.Time)) < restTime:
	case !c.lookAt.IsZero() && !c.lookAt.After(now): // It may have left some work for its next look.
	default:
		if crowd.roused == nil {
			crowd.roused = make(chan struct{})
		}
		return crowd.roused, true
	}
	return c.Changed(c.everything()), false
}

func (crowd *Crowd) rouse(now time.Time) {
	if crowd.roused != nil {
		close(crowd.roused)
		crowd.roused, crowd.rousedAt = nil, now
	}
}
