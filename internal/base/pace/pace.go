// Package pace has the steps that the shells' loops share: starting, resting for a
// time, and being woken.
package pace

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"
)

// Sleep waits for d, and reports whether it passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Poke wakes whoever waits on a channel of capacity one. It never blocks.
func Poke(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Drain takes back a Poke that nobody has heard.
func Drain(c <-chan struct{}) {
	select {
	case <-c:
	default:
	}
}

// Jitter returns a random time between half of d and half as much again.
func Jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }

// Rest returns the time to the next look at something that was last stirred at some moment. It
// grows with the quiet, up to a quarter of a minute, so that an idle process seldom wakes.
func Rest(least time.Duration, stirred time.Time) time.Duration {
	return max(least, min(time.Since(stirred)/2, 15*time.Second))
}

// GrowStack is the first call of a new goroutine that a save waits for. Left to itself
// the stack would double several times, with ever more frames to move.
//
//go:noinline
func GrowStack() {
	var room [10 << 10]byte
	runtime.KeepAlive(&room)
}
