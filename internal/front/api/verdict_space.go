package api

import (
	"fmt"

	"lockbox/internal/base/text"
	"lockbox/internal/shell/device"
)

// judgeSpace adds what there is to say of the disk's room, the cache and the pins.
func (s *Status) judgeSpace(known device.Safety) {
	s.Problems = append(s.Problems, unfitFiles(known)...)
	for _, dir := range known.Foreign {
		s.Problems = append(s.Problems, "This device did not write "+text.Safe(dir)+" in its home, or no longer has the keys to it. No space is freed while it is there. "+
			"If identity/ is from a backup, put back the newer one, or stop the device and try `lockbox export` or `lockbox init --new-circle`, which use a spare key. Otherwise stop the device and delete that directory.")
	}
	if known.PinsLost {
		s.Problems = append(s.Problems, "This device's list of pins is damaged, so nothing is pinned: pin again what it should keep.")
	}
	switch {
	case s.CacheSize == 0:
	case len(s.Members) < 3:
		s.Notes = append(s.Notes, "The cache size has no effect on current files until the circle has three devices, since this one is needed for second copies.")
	case s.Stored > s.CacheSize && known.SecondCopies > 0:
		s.Notes = append(s.Notes, fmt.Sprintf("This device stores more than its cache size. It keeps %s until two other members have a copy.", text.Count(known.SecondCopies, "file")))
	case s.Stored > s.CacheSize && s.PeersOnline < len(s.Members)-1:
		s.Notes = append(s.Notes, "This device stores more than its cache size. It drops a file only while two other members that have it are online.")
	}
}

func unfitFiles(known device.Safety) []string {
	if known.Unfit == 0 || known.Refusing {
		return nil
	}
	return []string{"This device's disk has no room to fetch " + text.Files(known.Unfit, known.UnfitPaths) + ". What fits is still saved and fetched."}
}

// AwaitedPins says which pins are not met yet, and is empty if all are.
func (s Status) AwaitedPins() string {
	if s.PinnedAbsent == 0 {
		return ""
	}
	return "This device has yet to fetch " + text.Count(s.PinnedAbsent, "pinned file") + "."
}
