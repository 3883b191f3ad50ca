package check

import (
	"maps"
	"slices"
	"time"

	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// checkSealed: no plaintext on disk, nothing for an evicted key from a device
// that has seen the eviction, and nothing from a thief once all have.
func (s *story) checkSealed() {
	for slot, d := range s.devices {
		if d.final != nil && d.final.Plaintext != "" {
			s.fail(Sealed, "%s has plaintext in %s", s.Name(slot), d.final.Plaintext)
		}
		if s.Evicts() {
			s.checkBans(slot)
		}
	}
	for _, step := range s.Steps {
		if step.Do == plan.Evict && !step.Thief && s.rejoinAfter(step) == Never {
			s.checkThief(step)
		}
	}
}

// checkBans replays one device's events. A ban outlives a restart, so a device
// that forgets an eviction is caught too.
func (s *story) checkBans(slot int) {
	banned, bannedAt := map[record.Hash]int{}, map[int][]int{}
	for _, e := range s.devices[slot].events {
		switch e.Kind {
		case record.Down:
			if e.Disk == plan.Old || e.Disk == plan.Empty {
				clear(banned)
			}
		case record.Logged:
			maps.Copy(banned, e.Log.Evicted)
			maps.DeleteFunc(banned, func(_ record.Hash, evicted int) bool {
				return slices.Contains(slots(e.Log.Members), evicted) && s.rejoinedBy(evicted, e.At)
			})
		case record.Wrapped:
			for _, key := range e.Recipients {
				if evicted, bad := banned[key]; bad && evicted != slot {
					s.fail(Sealed, "%s %s an envelope for %s at %v, after seeing its eviction", s.Name(slot), e.Way, s.Name(evicted), e.At)
				}
			}
		case record.Began:
			bannedAt[e.Op] = slots(banned)
		case record.Keyed:
			for _, evicted := range bannedAt[e.Op] {
				if s.opens(evicted, e.Keys) {
					s.fail(Sealed, "the keys and disk of the evicted %s open what %s wrote", s.Name(evicted), s.describe(s.op(e)))
				}
			}
		default:
		}
	}
}

func (s *story) rejoinedBy(slot int, t time.Duration) bool {
	return slices.ContainsFunc(s.Steps, func(step plan.Step) bool {
		return step.Do == plan.Rejoin && step.On == slot && step.At <= t+clockSlack && !step.Thief
	})
}

// opens reports whether an evicted device that never came back ends with any
// of the keys.
func (s *story) opens(slot int, keys []record.Hash) bool {
	if slot < 0 || slot >= s.Devices || s.devices[slot].final == nil || s.rejoinedBy(slot, s.End) {
		return false
	}
	return slices.ContainsFunc(keys, func(key record.Hash) bool {
		_, found := slices.BinarySearch(s.devices[slot].final.Loot, key)
		return found
	})
}

// checkThief looks for saves that an evicted device, or one that it admitted,
// got through to a member after every member had seen the eviction.
func (s *story) checkThief(step plan.Step) {
	var allSaw time.Duration
	for slot := range s.Devices {
		if s.Role(slot, step.At) == plan.Member {
			seen, _ := s.devices[slot].progress(step)
			allSaw = max(allSaw, seen)
		}
	}
	for _, o := range s.ops {
		if !o.saved() || o.began.At <= allSaw || !s.worksFor(o.Slot, step) {
			continue
		}
		for _, slot := range s.members {
			d := &s.devices[slot]
			_, shown := d.shown[o.done.Version]
			holds := d.final != nil && o.Bytes > 0 && slices.Contains(slices.Collect(maps.Values(d.final.Files)), o.began.Content)
			if (shown || holds) && !s.wipedSince(allSaw, step) {
				s.fail(Sealed, "the thief's %s reached %s", s.describe(o), s.Name(slot))
			}
		}
	}
}

// worksFor reports whether a device is the evicted one, or was admitted by it
// or by its accomplices afterwards.
func (s *story) worksFor(slot int, eviction plan.Step) bool {
	return slot == eviction.On || slices.ContainsFunc(s.Steps, func(step plan.Step) bool {
		return step.Do == plan.Join && step.On == slot && step.Thief && s.worksFor(step.By, eviction)
	})
}

// wipedSince reports whether some device that is not the thief's has had to see
// an eviction anew since t.
func (s *story) wipedSince(t time.Duration, eviction plan.Step) bool {
	return slices.ContainsFunc(s.Faults, func(f plan.Fault) bool {
		return f.Do == plan.Kill && f.Disk != plan.Kept && f.To > t && !s.worksFor(f.On, eviction)
	})
}
