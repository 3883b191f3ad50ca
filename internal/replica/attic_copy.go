package replica

import (
	"cmp"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/replica/rejoin"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// copy saves the files that only an attic has, and notes what it has lost. It may let go of the lock.
func (t *attics) copy(c *rejoin.Copy) (err error) {
	r, a := t.r, &t.r.archive
	defer r.awaitReturningRules()()
	if c.SameCircle || !t.founder() {
		unseen := a.log.Covered().Minus(a.log.Dead()).Minus(a.log.Pending()).Minus(a.kept())
		err = c.Missing(len(unseen.Minus(a.tree.Expected(unseen)))+len(a.missing.Intersect(a.tree.Waiting)) > 0)
	} else {
		err = t.carry(c)
	}
	if err != nil {
		return err
	}
	r.catchUp.Suspect(r.holdings(), c.Old.Unshown) // It may have lost them along with their marks.
	r.catchUp.do(r.catchUp.Forfeit(r.holdings(), c.Old.Lost(r.cfg.Circle, a.tree)))
	return nil
}

// carry saves an attic's whole folder in a circle that this device has founded.
func (t *attics) carry(c *rejoin.Copy) error {
	if err := t.r.reconciler.write(asFirm(unknown(t.r.archive.tree, c.All()))); err != nil {
		return err
	} else if err := c.Parked(); err != nil {
		return err
	}
	return noteBroken(t.r)
}

// founder reports whether this device has founded the circle that it is in.
func (t *attics) founder() bool { return t.r.log.Len() > 0 && t.r.log.Records()[0].Subject == t.r.self }

// A returner is a Replica as package rejoin uses it.
type returner struct{ *Replica }

func (r returner) IsMember(id circle.DeviceID) bool { return r.log.Live(id) }
func (r returner) Keeps(v *folder.Version) bool     { return r.archive.meansToKeep(v) }
func (r returner) Copies(d causal.Dot) int          { return len(r.book.Holders(d)) }
func (r returner) Synced(v *folder.Version) bool    { return !r.archive.firm.Pending().Has(v.Dot) }
func (r returner) Want(d causal.Dot)                { r.wants.requeue(causal.SetOf(d).Minus(r.book.Content)) }
func (r returner) NoteDamaged(d causal.Dot)         { r.wants.damaged.Add(d) }
func (r returner) Pace()                            { r.mu.Pace() }

func (r returner) Whole(ref content.Ref) (bool, error) {
	walker := r.stock.Walker(nil)
	whole := lock.Without(&r.mu, func() bool { return walker.Whole(ref) })
	return whole, walker.Err
}

func (r returner) Write(drafts []folder.Draft) ([]*folder.Version, error) {
	if err := cmp.Or(r.health.check(), r.health.writable()); err != nil {
		return nil, err
	}
	made, err := r.author.writeAll(bulkPen, 0, drafts)
	return made.Versions, err
}

func (r returner) KeepAsEarlier(v *folder.Version) {
	if !r.Has(v) {
		r.wants.arrived(v.Dot, lane.Bulk)
	}
	r.earlier.Retired(v, false)
}

// unknown leaves out the carriers that a folder has already, so that copying which
// was cut short can be taken up again.
func unknown(tree *folder.Tree, drafts []folder.Draft) []folder.Draft {
	return slices.DeleteFunc(drafts, func(d folder.Draft) bool { return tree.Repeats(&d.Meta) })
}

// asFirm has drafts take effect even if their content is damaged, so that the user hears of that.
func asFirm(drafts []folder.Draft) []folder.Draft {
	for i := range drafts {
		drafts[i].Firm = true
	}
	return drafts
}
