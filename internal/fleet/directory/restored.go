package directory

// The files may come from a backup. What the register has heard since then overrules them.

import (
	"cmp"
	"slices"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/dossier"
)

// reconcile corrects the records, when the hubs have first been heard. It needs the lock.
func (d *Directory) reconcile() error {
	var changed []*record
	d.people.changes++
	for old := range d.people.all {
		r := old.clone()
		d.reviewPending(r)
		d.reviewNames(r)
		if !slices.Equal(r.Names, old.Names) {
			changed = append(changed, r)
		}
	}
	return d.people.save(changed...)
}

// reviewPending forgets the pending changes of a backup, if the directory has since said otherwise.
// One that was saved since the start is later than every turn that the hubs had.
func (d *Directory) reviewPending(r *record) {
	for i, n := range r.Names {
		switch s := d.staff.Standing(n.Name); {
		case n.Pending == 0:
		case n.Pending > d.atStart:
			r.Names[i].For = d.turnFor(r, n.Name)
		case r.Active && s.Suspended() && s.Number > n.For, !r.Active && s.Activated() && s.Number >= n.For:
			r.Names[i].Pending = 0
		}
	}
}

// hasLostName reports whether the register has later word than a record, and by that a name is no longer its person's.
func (d *Directory) hasLostName(r *record, n userName) bool {
	bearer, since := d.staff.Bearer(n.Name)
	isNews := since >= cmp.Or(n.Outdates, r.Modified.Unix()+1) && since != 0
	return isNews && bearer != r.key() && (!n.Freed || !d.isGivenUp(r, n.Name))
}

// isGivenUp reports whether the register says that a name was freed, and not that anyone has it.
func (d *Directory) isGivenUp(r *record, name string) bool {
	bearer, _ := d.staff.Bearer(name)
	return d.staff.IsNobodys(name) || bearer == admin.GivenUpBy(r.key(), name).Key
}

// dateNames notes that an edited record is later than the register's word on its names.
func (d *Directory) dateNames(old, r *record) {
	for i, n := range r.Names {
		was := old.name(n.Name)
		if isTaken := r.UserName != old.UserName && r.name(r.UserName) == &r.Names[i]; was == nil || isTaken || !d.hasLostName(old, *was) {
			_, since := d.staff.Bearer(n.Name)
			r.Names[i].Outdates = since + 1
		}
	}
}

// reviewNames takes from a record the names that it has lost, and gives it those that the register has instead.
// With none, it is not known whose the record is, so its id counts as lost.
func (d *Directory) reviewNames(r *record) {
	if !slices.ContainsFunc(r.Names, func(n userName) bool { return d.hasLostName(r, n) }) {
		return
	}
	old := r.clone()
	r.Names = slices.DeleteFunc(r.Names, func(n userName) bool { return d.hasLostName(old, n) && !d.isGivenUp(old, n.Name) })
	for i, n := range r.Names {
		r.Names[i].Freed = n.Freed || d.hasLostName(old, n)
	}
	latest, latestSince := "", int64(0)
	for _, name := range d.staff.NamesOf(r.key()) {
		if holder := d.people.find(d.people.byClaim, dossier.Fold(name)); holder == nil || d.hasLostName(holder, *holder.name(name)) {
			d.claim(r, name)
		}
		if _, since := d.staff.Bearer(name); r.name(name) != nil && since > latestSince {
			latest, latestSince = name, since
		}
	}
	switch current := r.name(r.UserName); {
	case r.Deleted || current != nil && !current.Freed || old.name(r.UserName) == nil:
	case latest != "":
		r.UserName = latest
	default:
		*r = record{Deleted: true, place: r.place}
	}
	if old.pending() && !r.Active {
		d.markPending(old, r)
	}
	d.Log.Warn("this home was out of date on a user's names, as after a restore: have the directory send everyone", "user", old.UserName)
}
