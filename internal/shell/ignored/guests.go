package ignored

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/folder"
)

// A Guest is a name that would be held, were it not a hard link to a synced file. A hold is no reason
// to part a file from its other names, but a rule is. So while the hold lasts, a guest becomes an
// ignored file of its own as soon as the rules cover it.
type Guest struct {
	at   slot // on the shared side
	file folder.FileID
}

// host makes a guest of the synced file at a path.
func (s *Store) host(dir folder.DirID, name string) {
	if at, _ := s.sides.find(dir, name); exists(&at.shared) { // A bad path has nothing.
		s.holds.host(s.sides.shared.Now(), Guest{slot{at.shared.Parent, at.shared.Name}, at.shared.File})
	}
}

// SentFirst is called once what SendFirst returned has been sent.
func (s *Store) SentFirst(names Selection) {
	for _, pick := range names.Files {
		s.host(pick.at.Parent, pick.at.Name)
	}
}

// host gives a guest to every hold, since any of them may bring its rules.
func (hs *holds) host(now time.Time, g Guest) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if len(hs.open) == 0 {
		hs.begin(Maker{}, now)
	}
	for _, h := range hs.open {
		if !slices.Contains(h.guests, g) {
			h.guests = append(h.guests, g)
		}
	}
}

// HasGuests reports whether a synced name may yet become an ignored one.
func (s *Store) HasGuests() bool {
	s.holds.mu.Lock()
	defer s.holds.mu.Unlock()
	return s.holds.parting || slices.ContainsFunc(s.holds.open, func(h *hold) bool { return len(h.guests) > 0 })
}

// takeGuests returns the guests to judge now, which is for the last time if the hold is ending. It needs the lock.
func (h *hold) takeGuests(ending bool) []Guest {
	guests := h.guests
	if ending {
		h.guests = nil
	} else if h.Program == 0 { // They have failed, and wait for another try.
		return nil
	}
	return guests
}

// putBackGuests has some guests wait for another try, in a hold of their own.
func (hs *holds) putBackGuests(left []Guest, until time.Time) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.parting = false; left == nil {
		return
	}
	for _, h := range hs.open {
		h.guests = slices.DeleteFunc(slices.Clone(h.guests), func(g Guest) bool { return slices.Contains(left, g) })
	}
	hs.begin(Maker{}, until).guests = left
}

// partCovered calls part with the guests that the rules cover. It returns those that are to be tried again.
func (s *Store) partCovered(guests []Guest, part func(path string, g Guest) error) (left []Guest, failed error) {
	for _, g := range guests {
		at, err := s.coveredAt(g)
		if at != "" && err == nil {
			err = part(at, g)
		}
		if err != nil {
			left, failed = append(left, g), cmp.Or(failed, err)
		}
	}
	return left, failed
}

// coveredAt returns a guest's path if the rules cover it, or else nothing. A file that another
// device has put there is no guest. With an error, the rules are not sure yet.
func (s *Store) coveredAt(g Guest) (string, error) {
	at, _ := s.sides.find(g.at.dir, g.at.name) // A bad path has nothing.
	e := &at.shared
	ours := e.Author == s.sides.shared.Self() || e.File == g.file && IsLinked(e)
	if !exists(e) || e.IsDir() || !ours || exists(&at.private) || !s.covered(at.path, false) {
		return "", nil
	}
	return at.path, s.canJudge(e)
}

// Part calls move with a guest's path from the root, if the rules still cover it. Nothing else uses the folder meanwhile.
func (s *Store) Part(g Guest, move func(path string, from, to Place) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mirrors.catchUp()
	at, err := s.coveredAt(g)
	if at == "" || err != nil {
		return err
	} else if err := s.makeWay(Private, parentOf(at)); err != nil {
		return err
	}
	defer s.holds.released.Add(1)
	s.forgetVacancy(at)
	return move(at, Place{Side: Shared}, Place{Side: Private})
}
