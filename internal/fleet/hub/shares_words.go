package hub

// Two keepers that cannot reach each other, while the third is down, ask each other by way of the home that wants
// to unlock, or to be rescued. It takes three rounds: each draws a nonce, each signs the other's, and each is shown that.

import (
	"crypto/rand"
	"slices"
	"time"

	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

// nonceLasts allows for three rounds in which the absent keeper is waited for.
const nonceLasts = 30 * time.Second

// hearWords reports whether another keeper's fresh word makes this one as sure as its own call would have.
// If not, it returns this hub's word. The caller has found the piece sound, and no reason to keep it back.
func (s *shares) hearWords(pl *placement, home share.Home, words []share.Signed[share.Word]) (_ share.Signed[share.Word], sure bool) {
	kept := keysOf(keepers.Of(pl.list, home.Circle))
	if len(kept) < keepers.Count || !pl.keeps(nil) {
		return nil, false
	}
	ours := share.Word{Hub: org.KeyOf(s.key), Home: home, Roster: pl.digest, Whole: s.peers.whole.Load(), Nonce: s.nonceFor(home)}
	t := tally{keepers: len(kept)}
	t.add(ours.Whole)
	kept = slices.DeleteFunc(kept, func(hub org.Key) bool { return hub == ours.Hub })
	for _, signed := range words[:min(len(words), keepers.Count)] {
		theirs, err := signed.Open()
		i := slices.Index(kept, theirs.Hub)
		if err != nil || i < 0 || theirs.Home != ours.Home || theirs.Roster != ours.Roster {
			continue
		}
		if kept, ours.Heard = slices.Delete(kept, i, i+1), append(ours.Heard, theirs.Nonce); slices.Contains(theirs.Heard, ours.Nonce) {
			t.add(theirs.Whole)
		}
	}
	return share.Sign(ours, s.key), t.sure()
}

func (s *shares) nonceFor(home share.Home) share.Nonce {
	var fresh share.Nonce
	_, _ = rand.Read(fresh[:]) // It never fails.
	nonce, drawn := s.nonces.LoadOrStore(home, fresh)
	if !drawn {
		time.AfterFunc(nonceLasts, func() { s.nonces.Delete(home) })
	}
	return nonce.(share.Nonce)
}
