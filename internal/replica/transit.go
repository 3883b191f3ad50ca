package replica

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
)

// A frame is of no use until all of it has come, and on a slow link that takes long. This file
// follows long frames on their way, so that they count as progress, and so that they are
// made smaller for a link that keeps breaking before one is through.

const (
	// longFrame is the size from which a frame is followed, and maxTravelling bounds those of a flow.
	longFrame, maxTravelling = 16 << 10, 64
	// A flow has been cut short if it ends with no long frame confirmed, after cutAfter of trying.
	// The next then starts with carefulFrames of about one chunk each.
	cutAfter      = time.Second
	carefulFrames = 32
	carefulTarget = content.MaxChunk / 2
)

// A meteredLink is a Link that can tell how the bytes of frames are getting on.
type meteredLink interface {
	// Given grows by about the bytes that get through.
	Given() uint64
	// Taken grows while a long frame is arriving on a lane.
	Taken(lane.Lane) uint64
}

// transit has a flow's long frames that the peer has not confirmed.
type transit struct {
	frames  []travelling
	began   time.Time // when the first left
	arrived bool      // one has been confirmed
	careful int       // how many more are to be kept small
}

type travelling struct {
	lane lane.Lane
	seq  uint32
	cargo
}

// noteLeaving is called with a frame that has just been stamped.
func (f *flow) noteLeaving(l lane.Lane, size int, c cargo) {
	t := &f.transit
	if size < longFrame {
		return
	} else if t.began.IsZero() {
		t.began = f.r.cfg.Now()
	}
	if len(f.travelling()) == maxTravelling {
		t.frames = slices.Delete(t.frames, 0, 1)
	}
	t.frames, t.careful = append(t.frames, travelling{l, f.session.sent[l], c}), max(0, t.careful-1)
}

func (f *flow) travelling() []travelling {
	t, before := &f.transit, len(f.transit.frames)
	t.frames = slices.DeleteFunc(t.frames, func(x travelling) bool { return x.seq <= f.session.unconfirmed[x.lane].confirmed })
	t.arrived = t.arrived || len(t.frames) < before
	return t.frames
}

func (f *flow) careful() bool { return f.transit.careful > 0 }

// beginTransit and endTransit carry word of a flow that was cut short over to the next.
func (f *flow) beginTransit() {
	if slices.Contains(f.r.sender.cut, f.session.peer) {
		f.transit.careful = carefulFrames
	}
}

func (f *flow) endTransit() {
	s, t, peer := &f.r.sender, &f.transit, f.session.peer
	if i := slices.Index(s.cut, peer); i >= 0 {
		s.cut = slices.Delete(s.cut, i, i+1)
	}
	if f.careful() || len(f.travelling()) > 0 && !t.arrived && f.r.cfg.Now().Sub(t.began) >= cutAfter {
		s.cut = append(s.cut, peer)
	}
}

// A reading is a meteredLink's counts.
type reading struct {
	given uint64
	taken [lane.Count]uint64
	// stamped counts the urgent frames that had been built by then, and gone those that had left this device.
	stamped, gone uint32
}

func readMeter(link meteredLink) reading {
	return reading{given: link.Given(), taken: [lane.Count]uint64{link.Taken(lane.Urgent), link.Taken(lane.Bulk)}}
}

// movedSince reports whether part of a frame has passed that a wait for ahead may be behind.
func (f *flow) movedSince(last *reading, now reading, ahead causal.Set) bool {
	const chatter = 1 << 10 // Heartbeats get through to a peer that does nothing.
	came := now.taken[lane.Bulk] != last.taken[lane.Bulk] || now.taken[lane.Urgent] != last.taken[lane.Urgent] && (f.owes() || f.source.Waiting())
	left := now.given-last.given >= chatter
	if last.taken = now.taken; left {
		last.given = now.given
	}
	left = left && slices.ContainsFunc(f.travelling(), func(x travelling) bool {
		return x.concerns(ahead) && (x.lane == lane.Bulk || x.seq > last.gone)
	})
	// A paused peer confirms nothing, while its kernel goes on taking later frames. The newest frame
	// may have yet to reach the link, so this goes by the count of the reading before.
	if link, ok := f.session.link.(interface{ Drained() bool }); ok && link.Drained() {
		last.gone = last.stamped
	}
	last.stamped = f.session.sent[lane.Urgent]
	return left || came && f.r.wants.fetcher.Accepts()
}
