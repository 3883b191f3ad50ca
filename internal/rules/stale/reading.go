package stale

import "slices"

// A Reading follows the reads of one open file, to tell whether they amount to reading it.
type Reading struct {
	unread []span
	size   int64
	again  bool
	// cached says that the calls are the kernel's, which asks for whole pages and reads ahead.
	cached bool
	calls  int
}

type span struct{ from, to int64 }

const (
	// A program that wants a file's type reads one block of up to maxSniff bytes.
	maxSniff = 64 << 10
	// A read that would leave more than maxGaps unread ranges is not counted.
	maxGaps = 1024
)

// NewReading begins one. again says that the process has read an earlier version, and may still hold that.
func NewReading(size int64, again bool) *Reading {
	return &Reading{unread: []span{{0, size}}, size: size, again: again}
}

// ThroughCache says that the reads will be the kernel's. Their sizes then tell nothing of a sniff.
func (r *Reading) ThroughCache() { r.cached = true }

// IsAgain reports whether the process may still hold an earlier version.
func (r *Reading) IsAgain() bool { return r.again }

// Add notes that some bytes were asked for, and reports whether the file has now been read.
//
// One block may hold all of a small file. A process that takes one, and does not go on to find the
// end, may only be sniffing. That does not show that it has given up an earlier version.
func (r *Reading) Add(off, asked int64) bool {
	read := span{off, off + asked}
	var left []span
	for _, s := range r.unread {
		left = append(left, span{s.from, min(s.to, read.from)}, span{max(s.from, read.to), s.to})
	}
	left = slices.DeleteFunc(left, func(s span) bool { return s.from >= s.to })
	if len(left) <= maxGaps {
		r.unread = left
	}
	r.calls++
	sniff := !r.cached && r.calls == 1 && asked > r.size+1 && asked <= maxSniff
	return len(r.unread) == 0 && (!r.again || !sniff)
}

// OnlyCompares reports whether a command reads what it is about to replace only to copy less.
// What it saves is not made from that, and its user is shown nothing.
func OnlyCompares(command string) bool { return command == "rsync" || command == "openrsync" }
