package directory

// Whose a name is. Devices go by names, so whoever has one decides whether they unlock.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// Past this ration, changes of name wait for the next look, and share their notices.
const namingEvery, namingBurst = time.Minute, 100

// A question stops a change until the hubs have said whether a name is in use.
type question struct {
	name     string
	optional bool // without an answer, the name counts as in use
}

func (q question) Error() string { return "it is not known whether " + q.name + " is in use" }

// checkFree returns a refusal if a name may have devices.
func checkFree(name string, inUse map[string]bool, refusal error) error {
	if used, known := inUse[name]; !known {
		return question{name: name}
	} else if used {
		return refusal
	}
	return nil
}

func errLeavers(name string) error {
	return fmt.Errorf("%w: %s is suspended in Lockbox, and no externalId shows that this is the same person. "+
		"If it is, run `lockbox admin reinstate` with that name, and if not, `lockbox admin offboard`", ErrTaken, name)
}

// settleNames gives an edited record its userName, and the names that the same person has had in another record.
func (d *Directory) settleNames(old, r *record, inUse map[string]bool) error {
	if r.Known = cmp.Or(r.ExternalID, old.Known); r.Known != old.Known || r.Active && !old.Active {
		if err := d.succeedTwins(r, inUse); err != nil {
			return err
		}
		if old.Known != "" && old.Known != r.Known && !old.Active { // A directory may match a newcomer to a leaver by name.
			if err := d.checkReleased(old, inUse); err != nil {
				return err
			}
		}
		for _, place := range d.people.byKnown[r.Known] {
			for _, n := range d.people.records[place].Names {
				d.inherit(r, n)
			}
		}
	}
	for _, name := range d.staff.NamesOf(r.key()) { // These files may have been lost, or restored.
		if _, held := d.people.byClaim[dossier.Fold(name)]; !held {
			d.claim(r, name)
		}
	}
	if r.name(r.UserName) == nil {
		if !r.Active && !old.Active && r.UserName == old.UserName {
			return nil // A later record of theirs has the name.
		}
		if err := org.CheckName(r.UserName); err != nil {
			return fmt.Errorf("%w: userName: %w", ErrInvalid, err)
		} else if err := d.checkClaim(r.UserName, inUse); err != nil {
			return err
		}
	}
	if d.claim(r, r.UserName); len(r.Names) > maxNames {
		return fmt.Errorf("%w: they have had %d user names already", ErrInvalid, maxNames)
	}
	return d.freeUnused(r, old.Active, inUse)
}

// succeedTwins gives a record the names under which the deactivated records of its externalId have devices.
// An active one may be the same person's or another's, so it stops the change.
func (d *Directory) succeedTwins(r *record, inUse map[string]bool) error {
	for _, twin := range d.people.twins(r) {
		if d.current(twin).Active || dossier.Fold(twin.UserName) == dossier.Fold(r.UserName) {
			return fmt.Errorf("%w: its externalId is that of %s, the user %s. If this is the same person, update that user, and if not, map externalId to an id that is unique", ErrTaken, twin.UserName, twin.ID)
		}
		for _, n := range twin.Names {
			if used, known := inUse[n.Name]; !known {
				return question{name: n.Name}
			} else if used {
				d.inherit(r, n)
			}
		}
	}
	return nil
}

// freeUnused marks each former name under which an active person has no devices, or has been offboarded, since
// whoever enrols under it later may be someone else.
func (d *Directory) freeUnused(r *record, wasActive bool, inUse map[string]bool) error {
	var freed [][]org.Enrollee
	for i := range r.Names {
		n := &r.Names[i]
		ended := (r.Active || wasActive) && n.FreedBy != 0 && d.staff.Offboardings(n.Name) >= n.FreedBy
		switch used, known := inUse[n.Name]; {
		case n == r.name(r.UserName):
			n.Freed, n.FreedBy = false, 0
		case n.Freed:
		case !ended && (!r.Active || used || d.staff.IsEnrolled(n.Name)):
			n.FreedBy = cmp.Or(n.FreedBy, d.staff.Offboardings(n.Name)+1)
		case !ended && !known:
			return question{name: n.Name, optional: true}
		default:
			n.Freed, freed = true, append(freed, []org.Enrollee{admin.Nobodys(n.Name)})
		}
	}
	return d.staff.Name(freed...)
}

// hasUnjudgedName reports whether freeUnused has yet to see one of an active person's former names, as in a record of 0.3.0.
func (r *record) hasUnjudgedName() bool {
	return r.Active && slices.ContainsFunc(r.Names, func(n userName) bool {
		return !n.Freed && n.FreedBy == 0 && dossier.Fold(n.Name) != dossier.Fold(r.UserName)
	})
}

// judgeNames gives freeUnused the records that had such a name at the start.
func (d *Directory) judgeNames(ctx context.Context) error {
	for len(d.unjudged) > 0 {
		if err := d.catchUp(ctx); err != nil {
			return err
		}
		inUse := map[string]bool{}
		for {
			err := d.judgeNamesOf(d.unjudged[0], inUse)
			if q, asked := errors.AsType[question](err); asked {
				inUse[q.name], err = d.staff.IsInUse(ctx, q.name)
			} else if err == nil {
				break
			}
			if err != nil {
				return err
			}
		}
		d.unjudged = d.unjudged[1:]
	}
	return nil
}

func (d *Directory) judgeNamesOf(place int, inUse map[string]bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.people.records[place].clone()
	if !r.hasUnjudgedName() || !d.current(r).Active {
		return nil
	} else if err := d.freeUnused(r, true, inUse); err != nil {
		return err
	}
	return d.people.save(r)
}

// key stands for a person in the register.
func (r *record) key() org.Key {
	return sha256.Sum256([]byte("lockbox person\x00" + cmp.Or(r.Known, r.ID)))
}

func (d *Directory) claim(r *record, name string) { d.inherit(r, userName{Name: name}) }

func (d *Directory) inherit(r *record, n userName) {
	if r.name(n.Name) == nil {
		r.Names = append(r.Names, userName{Name: n.Name, Freed: n.Freed, FreedBy: n.FreedBy, Claim: d.people.changes})
	}
}

// checkClaim refuses a name that may have someone else's devices.
func (d *Directory) checkClaim(name string, inUse map[string]bool) error {
	switch holder := d.people.find(d.people.byClaim, dossier.Fold(name)); {
	case holder == nil || holder.name(name).Freed:
		if d.staff.IsSuspended(name) { // This home may have lost the leaver's record.
			return checkFree(name, inUse, errLeavers(name))
		}
		return nil
	case holder.Deleted && dossier.Fold(holder.UserName) == dossier.Fold(name):
		return d.checkReleased(holder, inUse) // If it is the same person, they would be offboarded under another name.
	case holder.Deleted:
		return d.checkReleased(&record{Names: []userName{*holder.name(name)}}, inUse)
	case dossier.Fold(holder.UserName) == dossier.Fold(name):
		return fmt.Errorf("%w by the user %s", ErrTaken, holder.ID)
	default: // Either person's leaving would otherwise evict the other's devices.
		return checkFree(name, inUse, fmt.Errorf("%w: %s was renamed, but is still enrolled in Lockbox as %s", ErrTaken, holder.UserName, name))
	}
}

// checkReleased fails while a leaver's suspension holds devices.
func (d *Directory) checkReleased(leaver *record, inUse map[string]bool) error {
	for _, n := range leaver.Names {
		if n.Pending == 0 && !d.staff.IsSuspended(n.Name) {
			continue
		} else if err := checkFree(n.Name, inUse, errLeavers(n.Name)); err != nil {
			return err
		}
	}
	return nil
}

// namings returns what the register must know of a record's names. Sign-on and a restored home have to hear of a rename, or of a name
// that has changed hands, and a leaver has to be known again should these files be lost. An admin who reinstates one has to find the freed names too.
func (d *Directory) namings(r *record) (names []org.Enrollee) {
	for _, n := range r.Names {
		if !n.Freed {
			names = append(names, org.Enrollee{Name: n.Name, Key: r.key()})
		} else if !r.Active && d.staff.IsNobodys(n.Name) {
			names = append(names, admin.GivenUpBy(r.key(), n.Name))
		}
	}
	if len(r.Names) == 1 && len(names) == 1 && (r.Active || r.Known == "") && !d.staff.IsNamed(names[0].Name) {
		return nil
	}
	return names
}

// publishNames enters those names in the register, if there are any and it may. It waits for the hubs, which may know better.
func (d *Directory) publishNames(may func() bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.renamed) == 0 || !d.courier.level.Load() || !may() {
		return nil
	}
	var people [][]org.Enrollee
	for _, place := range slices.Sorted(maps.Keys(d.renamed)) {
		people = append(people, d.namings(d.people.records[place]))
	}
	err := d.staff.Name(people...)
	if err == nil {
		clear(d.renamed)
	}
	return err
}
