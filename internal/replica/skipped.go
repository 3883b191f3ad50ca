package replica

import (
	"fmt"
	"slices"

	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/root"
)

// A checkpoint brings the folder as it is, and the history that it covers is fetched afterwards.
// Until then the root record lists that history, since a rebuild could not tell it from
// what has been purged here.

var errLacksHistory = fmt.Errorf("some history has yet to arrive: %w", ErrCatchingUp)

// DoubtHistory is Doubt for an answer that rests on all of history. Call it inside View.
func (r *Replica) DoubtHistory() error {
	if err := r.Doubt(nil); err != nil || len(r.archive.skipped) == 0 || r.catchUp.alone() {
		return err
	}
	return errLacksHistory
}

// skippedBy returns the past versions that have never come here, and that k would cover.
func (a *archive) skippedBy(k *causal.Checkpoint) causal.Set {
	return k.Dead().Minus(a.log.Frontier.Dots().Minus(a.missing)).Minus(a.kept())
}

// noteSkipped stores what is skipped once all of a list has been taken on. It is called like write.
func (c *checkpoints) noteSkipped(list []*causal.Checkpoint) error {
	r := c.r
	dots := slices.Clone(r.archive.skipped)
	for _, k := range list {
		if !slices.Contains(c.ids, k.ID) {
			dots.AddAll(r.archive.skippedBy(k))
		}
	}
	noted := r.record.Skipped
	if slices.Equal(dots, noted) {
		return nil
	}
	r.record.Skipped, r.record.urgent = dots, true // What has come must outlast the note that it had not.
	err := lock.Without(&r.mu, r.saveRecord)
	if err != nil {
		r.record.Skipped = noted
	}
	return err
}

// forgetSkipped empties that list once nothing is left to fetch. It lets go of the lock meanwhile.
func (c *checkpoints) forgetSkipped() error {
	r := c.r
	if len(r.record.Skipped) == 0 || len(r.archive.skipped) > 0 {
		return nil
	}
	lock.Without(&r.mu, func() bool { c.writing.Lock(); return true })
	defer c.writing.Unlock()
	err := c.noteSkipped(nil)
	r.health.diskError(err)
	return err
}

// maxHistorySpans bounds what the root record says of history, since it is written whole.
const maxHistorySpans = 4096

// noteHistory has the root record name the history that no header misses, since a checkpoint covers it.
func (r *Replica) noteHistory() {
	if a, x := &r.archive, &r.record; x.weighed {
		x.History = slices.Clone(a.tree.Past.Intersect(a.log.Dead()))
		for x.History.CountSpans() > maxHistorySpans {
			x.History = x.History[:len(x.History)/2]
		}
	}
}

// missHistory has the members asked for what a rebuild has not found of that. A lone device tells of the
// loss instead, unless it was killed: it may then have let that history go, and not yet have recorded so.
func (r *Replica) missHistory(rebuilt bool) {
	a := &r.archive
	if r.record.weighed = true; !rebuilt {
		return
	}
	lost := r.record.History.Intersect(a.log.Dead()).Minus(a.kept())
	if len(r.book.Peers) > 0 {
		a.skipped.AddAll(lost)
		r.record.Skipped = r.record.Skipped.Union(lost)
	} else if len(lost) > 0 && !r.store.Unclean() {
		r.catchUp.do(r.catchUp.Forfeit(r.holdings(), causal.SetOf(root.Unknown)))
	}
}
