package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A checkpoint is best made when every version is synced. But one whose content no member
// in reach has cannot be given up while another is away, and that may be for months. So a
// checkpoint that is long overdue lists such versions as pending. It vouches for none of
// them, and keeps live what they would replace.

// overdue is how many times the usual number of needless headers that takes.
const overdue = 8

// compute returns a checkpoint of what this device has, or nil if it has anything
// that is unsettled. Unless patient, it leaves pending what no member in reach can settle.
func (c *checkpoints) compute(patient bool) *causal.Checkpoint {
	r, a := c.r, &c.r.archive
	if r.catchUp.behind() || len(a.stranded)+len(r.committer.behind)+len(a.doomed()) > 0 {
		return nil
	}
	pending := a.tree.Waiting.Union(a.unproven).Union(a.missing.Minus(a.kept()))
	thin := pending
	if _, one := r.book.Count(a.tree.Shown); len(r.book.Peers) > 0 {
		thin = thin.Union(one)
	}
	if patient && len(thin)+len(a.tree.GiveUps) > 0 || pending.CountSpans() > maxWanted || !pending.Includes(a.missing) || len(c.inReach(thin)) > 0 {
		return nil
	}
	live, lost := c.standIns(pending)
	pending = pending.Union(lost).Union(a.tree.GiveUps).Intersect(a.log.Frontier.Dots()).Minus(a.log.Dead())
	live = live.Minus(a.log.Dead()).Union(a.tree.Shown).Union(pending).Intersect(a.log.Frontier.Dots())
	return causal.NewCheckpoint(r.cfg.Circle, slices.Clone(a.log.Frontier), live, pending)
}

// inReach returns those of some versions whose content is here, or with a peer in reach.
func (c *checkpoints) inReach(among causal.Set) causal.Set {
	held := among.Intersect(c.r.book.Content.Union(c.r.committer.undurable()))
	for f := range c.r.peers.flows() {
		held = held.Union(among.Intersect(f.report.Content))
	}
	return held
}

// standIns returns what some versions have replaced here, and which another device may
// still show in their place. Where that is not in reach either, it goes on back.
func (c *checkpoints) standIns(pending causal.Set) (whole, lost causal.Set) {
	tree := c.r.archive.tree
	for work := slices.Collect(tree.Each(pending)); len(work) > 0; work = work[1:] {
		for _, ref := range work[0].Replaces {
			switch old := tree.Named(ref); {
			case old == nil || old.ReplacedBy() != work[0].Dot || lost.Has(ref.Dot):
			case old.Kind != folder.Stub && len(c.inReach(causal.SetOf(ref.Dot))) > 0:
				whole.Add(ref.Dot)
			default:
				lost.Add(ref.Dot)
				work = append(work, old)
			}
		}
	}
	return whole, lost
}

// agrees reports whether this device would sign a peer's proposal. That may keep more than
// its own would, as long as it keeps what has replaced the extra too.
func (c *checkpoints) agrees(k *causal.Checkpoint) bool {
	a, ours := &c.r.archive, c.compute(len(k.Pending) == 0 && c.patient())
	if ours == nil || !a.log.SameTips(ours, k) || !k.Live.Includes(ours.Live) || !k.Pending.Includes(ours.Pending) {
		return false
	}
	extra := k.Live.Minus(ours.Live)
	for v := range a.tree.Each(slices.Clone(extra)) {
		if k.Live.Has(v.ReplacedBy()) || v.GivesUp {
			extra.Remove(v.Dot)
		}
	}
	return len(extra) == 0
}

func (c *checkpoints) needless() int {
	return c.r.archive.tree.Stubs.Minus(c.r.archive.log.Dead()).Len()
}

func (c *checkpoints) patient() bool { return c.needless() < overdue*c.threshold() }
