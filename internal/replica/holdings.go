package replica

import (
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/causal"
)

// holdings shows package catchup what the device has. They are good until anything changes.
func (r *Replica) holdings() *catchup.Holdings {
	a := &r.archive
	r.catchUp.shown = catchup.Holdings{
		Members: r.log, Log: &a.log, Firm: &a.firm, Tree: a.tree, Copies: &r.book, Wanted: &r.wants.Queues,
		Missing: a.missing, Skipped: a.skipped, Stranded: a.stranded, Headless: a.lost, Damaged: r.wants.damaged,
		Written: r.author.written, Staging: a.staging(), Sums: sums{r},
		Hearsay: r.record.Taken.Vouched, Disproved: r.record.Taken.Disproved,
	}
	return &r.catchUp.shown
}

// sums implements catchup.Sums.
type sums struct{ r *Replica }

func (s sums) Forked() causal.Set                  { return s.r.archive.forked() }
func (s sums) Undurable() causal.Set               { return s.r.committer.undurable() }
func (s sums) Leaving() causal.Set                 { return s.r.fence.Leaving() }
func (s sums) Unproven() causal.Set                { return s.r.unproven() }
func (s sums) Lacking() causal.Set                 { return s.r.wants.lacking() }
func (s sums) Offered(among causal.Set) causal.Set { return s.r.peers.offered(among) }
func (s sums) History() causal.Set                 { return s.r.archive.history() }

func (s sums) Fetching() causal.Set {
	return s.r.wants.fetcher.Dots().Union(s.r.depot.offered()).Union(s.r.stillDue())
}
