package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/parcel"
)

// A device that wakes would ask for the parcels that are listed, and then for their chunks. An eager hello
// has the depot send those behind its first listing, which saves both round trips.

// eagerness is a session's part in that.
type eagerness struct {
	// eager is set from such a hello until the depot has said what is coming.
	eager bool
	// coming has the parcels that follow the listing, and gifts counts the chunks that have yet to.
	coming []parcel.ID
	gifts  int
}

// BeEager says that the depot is of a release that takes an eager hello. Call it before Next.
// A device that is unlikely to want the files asks for each thing as before.
func (s *DepotSession) BeEager() {
	r := s.r
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.closed || s.oneWay || r.cache.on() || r.meter.on || r.space.Full() || r.peers.anyFlow() {
		return
	}
	s.eager, s.lanes[lane.Urgent].out[0].(*parcel.Hello).Eager = true, true
}

func (s *DepotSession) takeComing(f *parcel.Coming) error {
	if !s.eager || s.listed {
		return errUnasked
	}
	s.eagerness = eagerness{coming: f.Parcels, gifts: int(f.Chunks)}
	return nil
}

// expectComing follows the first listing. It counts the requests that the depot has foreseen as made, and has the rest of what comes dropped.
func (s *DepotSession) expectComing() {
	if len(s.coming) == 0 {
		return
	}
	places := map[parcel.ID]int{}
	for i, id := range s.coming {
		places[id], s.ordered = i, append(s.ordered, request{Item: &deposit.Item{Entry: parcel.Entry{ID: id}}, unwanted: true})
	}
	for i := range s.unordered {
		s.unordered[i] = slices.DeleteFunc(s.unordered[i], func(q request) bool {
			place, comes := places[q.ID]
			if comes {
				delete(places, q.ID)
				q.whole = true
				s.ordered[place] = q
			}
			return comes
		})
	}
	s.coming = nil
}

// takeGifts stores the chunks that have come unasked, as a member's are stored ahead of their version.
// It returns the answers that follow them, and lets go of the lock meanwhile.
func (s *DepotSession) takeGifts(answers [][]byte) (rest [][]byte, err error) {
	n := min(s.gifts, len(answers))
	s.gifts -= n
	_, err = s.storeChunks(lane.Urgent, answers[:n])
	return answers[n:], err
}
