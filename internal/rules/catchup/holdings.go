package catchup

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/firm"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/wanted"
)

// Holdings is what a device has at one moment.
type Holdings struct {
	Members *circle.Log
	Log     *causal.Log
	Firm    *firm.State
	Tree    *folder.Tree
	Copies  *copies.Book
	Wanted  *wanted.Queues
	// Missing has the versions whose envelopes are wanted, and Skipped the history that a
	// checkpoint covered before it came.
	Missing, Skipped causal.Set
	// Stranded has those that peers cannot be given as they are.
	Stranded causal.Set
	// Headless has those that were durable here, and of which only a mark is left. Damaged has
	// those whose content was whole here, and is not.
	Headless, Damaged causal.Set
	// Written has those that this run has written.
	Written causal.Set
	// Hearsay has those that only a rescue's checkpoint vouches for, and Disproved those that every member has denied.
	Hearsay, Disproved causal.Set
	// Staging says that a checkpoint has yet to take effect.
	Staging bool
	Sums
}

// Sums are the holdings that take time to add up, and so are asked for only when they matter.
type Sums interface {
	// Forked returns the dots of forked chains that no checkpoint covers.
	Forked() causal.Set
	// Undurable returns the versions whose content is here, and awaits a commit.
	Undurable() causal.Set
	// Leaving returns the copies that are about to be dropped.
	Leaving() causal.Set
	// Fetching returns the versions whose content is being fetched.
	Fetching() causal.Set
	// Lacking returns the current versions whose content is not here, and would fit.
	Lacking() causal.Set
	// Offered returns those of some versions whose content a peer in reach has.
	Offered(among causal.Set) causal.Set
	// Unproven returns the saves that an inventory has named, and whose content is nowhere that the device knows of.
	Unproven() causal.Set
	// History returns the past versions that nothing rests on.
	History() causal.Set
}

// Alone reports whether the device is the only member that it knows of.
func (h *Holdings) Alone() bool { return len(h.Copies.Peers) == 0 && h.Members.Live(h.Copies.Self) }

func (h *Holdings) kept() causal.Set {
	return h.Tree.Shown.Union(h.Tree.Waiting).Union(h.Tree.Past).Union(h.Tree.Stubs)
}

// unarrived returns the versions that a checkpoint lists, and of which nothing is here.
func (h *Holdings) unarrived() causal.Set {
	if len(h.Missing) == 0 {
		return nil
	}
	return h.Missing.Minus(h.kept())
}

// headers returns the dots that the device has no need to be sent.
func (h *Holdings) headers() causal.Set { return h.Log.Frontier.Dots().Union(h.Forked()) }

// waiting returns the versions that have not taken effect, placeholders among them.
func (h *Holdings) waiting() causal.Set { return h.Tree.Waiting.Union(h.Firm.Waiting()) }

// Advancing reports whether some versions may be about to show, with nothing more from a peer.
func (h *Holdings) Advancing() bool { return h.Firm.Busy() || h.Firm.Tangled() }

func (h *Holdings) own(among causal.Set) causal.Set {
	return folder.WrittenBy(h.Tree, among, func(id circle.DeviceID) bool { return id == h.Copies.Self })
}

// unheld returns those of some versions of which no member is known to have a copy.
func (h *Holdings) unheld(among causal.Set) causal.Set {
	none, _ := h.Copies.Count(among)
	return none
}
