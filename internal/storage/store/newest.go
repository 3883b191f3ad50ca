package store

import (
	"slices"
	"sync"

	"lockbox/internal/base/disk"
)

const newestSuffix, missedSuffix = ".newest", ".missed"

// newest keeps an empty file that is named after the last segment to have been committed. A lost
// segment shows in those that follow it, and this stands in for them at the end. It is only evidence,
// so nothing waits for it or fails without it.
type newest struct {
	series *series
	// lost is the segment that the note named at the start, if that and all later ones were gone.
	lost uint32

	mu    sync.Mutex
	noted []uint32 // oldest first
}

// open is called once the series is.
func (n *newest) open(s *series) {
	n.series, n.noted = s, s.noted
	if len(n.noted) > 0 && slices.Max(append(s.numbers(), 0)) < slices.Max(n.noted) {
		n.lost = slices.Max(n.noted)
	}
}

// note is called after a commit.
func (n *newest) note() {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.series
	s.mu.Lock()
	num, f := s.last, s.files[s.last]
	due := f != nil && f.named && !slices.Contains(n.noted, num)
	s.mu.Unlock()
	if !due {
		return
	}
	if file, err := s.fs.Create(s.name(num, newestSuffix)); err == nil {
		_ = file.Close() // It is empty.
	}
	for _, older := range n.noted {
		_ = s.fs.Remove(s.name(older, newestSuffix)) // One that stays says nothing beside a later segment.
	}
	n.noted = []uint32{num}
}

// forget is called before segments are deleted on purpose. The caller syncs the directory.
func (n *newest) forget(nums []uint32) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, num := range n.noted {
		if slices.Contains(nums, num) {
			return disk.Discard(n.series.fs, n.series.name(num, newestSuffix))
		}
	}
	return nil
}

// LostEnd returns the number of the newest segment if Open found it gone, and otherwise 0.
func (x *Index) LostEnd() uint32 { return x.newest.lost }

// NoteMissed records that the segment which LostEnd names had changes that nothing else has. The
// next clean stop would hide that.
func (x *Index) NoteMissed() {
	if !x.Missed() {
		_ = Touch(x.series.fs, x.series.name(x.newest.lost, missedSuffix)) // A full disk must still start.
	}
}

// Missed reports whether some run has done so.
func (x *Index) Missed() bool {
	_, err := disk.ReadFile(x.series.fs, x.series.name(x.newest.lost, missedSuffix))
	return err == nil
}
