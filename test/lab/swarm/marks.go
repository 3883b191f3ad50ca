package swarm

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"lockbox/internal/base/pace"
)

// A mark is an event that the parts of a patient run wait for. They are in two processes, so it is
// a file. In any other run marks do nothing.
//
// The order matters because hubs refuse a device's name while a member of its circle has been silent
// since they first started or lost their disks, if the circle was enrolled before that. Some members
// are never online, so such an eviction would be refused however often it was tried.
type mark string

// evictionsEnded says that the admin has no eviction left to make.
const evictionsEnded mark = "evictions-ended"

// hubUp says that a hub has been ready for the first time.
func hubUp(hub int) mark { return mark(fmt.Sprint("up-", hub)) }

// hubDown says that a hub has been killed for the blackout.
func hubDown(hub int) mark { return mark(fmt.Sprint("down-", hub)) }

// evictable says that a circle has reached the hubs, and has left again if it is to be away.
func evictable(circle int) mark { return mark(fmt.Sprint("evictable-", circle)) }

func (r *Run) markFile(m mark) string { return filepath.Join(r.Homes, string(m)) }

func (r *Run) setMark(m mark) {
	if r.Patient {
		_ = os.WriteFile(r.markFile(m), nil, 0o600) // Without it, what waits for it is reported as never done.
	}
}

// awaitMark returns when a mark was set, or zero if the run ends first.
func (r *Run) awaitMark(ctx context.Context, m mark) time.Time {
	for r.Patient {
		if info, err := os.Stat(r.markFile(m)); err == nil {
			return info.ModTime()
		} else if !r.linger(ctx) {
			break
		}
	}
	return time.Time{}
}

// linger sleeps for a step, unless the run has ended.
func (r *Run) linger(ctx context.Context) bool {
	return time.Now().Before(r.end()) && pace.Sleep(ctx, r.Step)
}

// returnTime returns when the blackout ends. In a patient run it waits until every hub is down,
// and the blackout has its full length from then.
func (r *Run) returnTime(ctx context.Context) time.Time {
	down := r.at(killAt)
	for hub := range r.Hubs {
		if at := r.awaitMark(ctx, hubDown(hub)); at.After(down) {
			down = at
		}
	}
	return down.Add((returnAt - killAt) * r.Step)
}
