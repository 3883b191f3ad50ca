package unit

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// A Line names a state of a unit by the changes that have led to it. States are never merged, so
// each has one line, on which the changes are numbered from 1. The empty Line is the state in which
// the directory became a unit.
//
// It has the last change of each run, oldest first.
type Line []Run

// A Run is some changes that one process has made to one directory.
type Run struct {
	// Writer stands for the device, its Life and the directory. Tag is random, so a restored disk repeats none.
	// To keep a Line short its older runs lose their tags, and then their writers. Zero stands for any.
	Writer [4]byte
	Tag    [6]byte
	Last   uint64
}

const (
	// tagsKept is how many of a writer's runs a Line tells apart.
	tagsKept = 2
	maxRuns  = 24
)

// Writer returns what stands for a device in one directory. It may work on another line in a conflict copy.
func Writer(device [32]byte, dir [16]byte) [4]byte {
	sum := sha256.Sum256(append(device[:], dir[:]...))
	return [4]byte(sum[:])
}

// A Life tells apart the homes that have gone on from one backup. Older runs lose their tags, so with one
// writer a restored home's line would come to include the runs that it has forgotten.
type Life uint16

// Next returns another Life, which the time chooses.
func (l Life) Next(now time.Time) Life {
	sum := sha256.Sum256(binary.AppendVarint(nil, now.UnixNano()))
	return l + 1 + Life(binary.BigEndian.Uint64(sum[:])%math.MaxUint16)
}

// Writer returns what stands for a device in one directory, in this Life.
func (l Life) Writer(device [32]byte, dir [16]byte) [4]byte {
	w := Writer(device, dir)
	return [4]byte{w[0], w[1], w[2] ^ byte(l>>8), w[3] ^ byte(l)}
}

// MayBeBy reports whether r may be of a writer's device, in any Life.
func (r Run) MayBeBy(writer [4]byte) bool { return [2]byte(r.Writer[:]) == [2]byte(writer[:]) }

// End returns the run of the latest change, which is zero if there is none.
func (l Line) End() Run {
	if len(l) == 0 {
		return Run{}
	}
	return l[len(l)-1]
}

// Includes reports whether l is the state earlier of the same directory, or has come from it.
func (l Line) Includes(earlier Line) bool {
	end := earlier.End()
	return len(earlier) == 0 || slices.ContainsFunc(l, func(r Run) bool {
		return r.Last >= end.Last &&
			(r.Writer == end.Writer || r.Writer == [4]byte{}) &&
			(r.Tag == end.Tag || r.Tag == [6]byte{})
	})
}

// Proves is Includes for a state of any directory. It takes nothing for granted about runs that have
// lost their writers.
func (l Line) Proves(earlier Line) bool {
	if len(l) > 0 && l[0].Writer == [4]byte{} {
		l = l[1:]
	}
	return l.Includes(earlier)
}

// Names is Includes, but takes nothing for granted: l still has the tag of the run that led to earlier.
func (l Line) Names(earlier Line) bool {
	end := earlier.End()
	return len(earlier) == 0 || slices.ContainsFunc(l, func(r Run) bool {
		return r.Last >= end.Last && r.Writer == end.Writer && r.Tag == end.Tag
	})
}

// Next returns the state after one more change.
func (l Line) Next(writer [4]byte, tag [6]byte) Line {
	next, own := Line{{writer, tag, l.End().Last + 1}}, 1
	for _, r := range slices.Backward(l) {
		if r.Writer == writer {
			if r.Tag == tag || own > tagsKept {
				continue
			}
			if own++; own > tagsKept {
				r.Tag = [6]byte{}
			}
		}
		if len(next) == maxRuns-1 {
			next = append(next, Run{Last: r.Last})
			break
		}
		next = append(next, r)
	}
	slices.Reverse(next)
	return next
}

// SharesBeyond reports whether two states may both have come by way of a change that a third lacks.
func (l Line) SharesBeyond(other, third Line) bool {
	for _, a := range l {
		for _, b := range other {
			shared := Run{a.Writer, cmp.Or(a.Tag, b.Tag), min(a.Last, b.Last)}
			nameless := a.Writer == [4]byte{} || b.Writer == [4]byte{}
			alike := a.Writer == b.Writer && shared.Tag == cmp.Or(b.Tag, a.Tag)
			if nameless && shared.Last > third.End().Last || !nameless && alike && !third.Includes(Line{shared}) {
				return true
			}
		}
	}
	return false
}

// WrittenBeyond reports whether a writer may have made one of l's changes that another state lacks.
func (l Line) WrittenBeyond(writer [4]byte, other Line) bool {
	return slices.ContainsFunc(l, func(r Run) bool {
		return (r.MayBeBy(writer) || r.Writer == [4]byte{}) && !other.Includes(Line{r})
	})
}
