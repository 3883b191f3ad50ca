package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/dossier"
)

const (
	maxPeople = 1_000_000 // with the deleted
	maxNames  = 32
)

// The ways in which a change is refused. After any of them nothing has changed.
var (
	ErrUnknown = errors.New("there is no user with that id")
	ErrTaken   = errors.New("that userName is taken")
	ErrInvalid = errors.New("that user cannot be kept")
	ErrUnsure  = errors.New("nothing is changed, since the hubs cannot say whether that userName is free")
	ErrLost    = errors.New("nobody is suspended, since this server has lost the user with that id, as after a restore of its home: " +
		"have the directory send everyone again and, if this one has left, run `lockbox admin offboard` with their name")
)

func unsure(why error) error {
	if errors.Is(why, admin.ErrFewHubs) { // Its text speaks of something saved.
		return fmt.Errorf("%w: fewer than half of them answer", ErrUnsure)
	}
	return fmt.Errorf("%w: %w", ErrUnsure, why)
}

// current returns a record's person. The register knows better whether they are active, since this home may have been restored.
func (d *Directory) current(r *record) Person {
	p := r.Person
	if s := d.staff.Standing(p.UserName); !r.pending() && r.name(p.UserName) != nil && (s.Suspended() || s.Activated()) {
		p.Active = s.Activated()
	}
	return p
}

// Get returns the person who has an id.
func (d *Directory) Get(ctx context.Context, id string) (Person, error) {
	if err := d.recall(ctx, id); err != nil {
		return Person{}, unknownOr(err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if r := d.people.find(d.people.byID, id); r != nil {
		return d.current(r), nil
	}
	return Person{}, ErrUnknown
}

// WithUserName returns the person, if any, who now has a name, in any case.
func (d *Directory) WithUserName(name string) []Person {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r := d.people.find(d.people.byUserName, dossier.Fold(name)); r != nil {
		return []Person{d.current(r)}
	}
	return nil
}

// WithExternalID returns those who have one.
func (d *Directory) WithExternalID(id string) (found []Person) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, place := range slices.Sorted(slices.Values(d.people.byExternalID[id])) {
		found = append(found, d.current(d.people.records[place]))
	}
	return found
}

// List returns a page of people, oldest first, and how many there are in all.
func (d *Directory) List(skip, count int) (page []Person, total int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for r := range d.people.all {
		if len(page) == count {
			break
		} else if r.Deleted {
			continue
		} else if skip--; skip < 0 {
			page = append(page, d.current(r))
		}
	}
	return page, len(d.people.byID)
}

// Create is Update for a new person, who is active unless edit says otherwise.
func (d *Directory) Create(ctx context.Context, edit func(*Person) error) (Person, error) {
	return d.change(ctx, nil, d.catchUp(ctx), func(r *record) error {
		err := edit(&r.Person)
		r.ID = newID(r.UserName)
		return err
	})
}

// Update changes a person, and returns once any suspension or reinstatement that
// follows is confirmed. The error is edit's, a refusal, ErrUnheard or the disk's.
func (d *Directory) Update(ctx context.Context, id string, edit func(*Person) error) (Person, error) {
	behind := d.catchUp(ctx) // First, since it may find that the id is lost.
	if err := d.recall(ctx, id); err != nil {
		trial := Person{ID: id, Active: true}
		_ = edit(&trial) // It may fail for want of what has been lost.
		if trial.Active {
			err = unknownOr(err)
		}
		return Person{}, err
	}
	return d.change(ctx, &id, behind, func(r *record) error { return edit(&r.Person) })
}

// Delete deactivates a person, and forgets all but their user names and externalId.
func (d *Directory) Delete(ctx context.Context, id string) error {
	behind := d.catchUp(ctx)
	if err := d.recall(ctx, id); err != nil {
		return err
	}
	_, err := d.change(ctx, &id, behind, func(r *record) error {
		r.Person, r.Deleted = Person{ID: r.ID, UserName: r.UserName}, true
		return nil
	})
	if errors.Is(err, ErrUnknown) && d.isUnheard(id) { // A directory takes "unknown" for success.
		return cmp.Or(d.deliver(context.WithoutCancel(ctx)), err)
	}
	return err
}

func (d *Directory) isUnheard(id string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for place := range d.unheard {
		if d.people.records[place].ID == id {
			return true
		}
	}
	return false
}

// change edits a record or, with no id, makes one. behind is catchUp's error.
func (d *Directory) change(ctx context.Context, id *string, behind error, edit func(*record) error) (Person, error) {
	inUse := map[string]bool{}
	if behind != nil && id == nil {
		return Person{}, unsure(behind)
	}
	for {
		r, err := d.commit(id, edit, inUse)
		if q, asked := errors.AsType[question](err); asked {
			used, err := d.staff.IsInUse(ctx, q.name)
			if inUse[q.name] = used || err != nil; err != nil && !q.optional {
				return Person{}, unsure(err)
			}
			continue
		} else if err != nil {
			return Person{}, err
		}
		if r.pending() {
			err = d.deliver(context.WithoutCancel(ctx)) // Others may be waiting for the same delivery.
		} else if behind != nil {
			err = fmt.Errorf("%w: %w", ErrUnheard, behind)
		}
		return r.Person, cmp.Or(err, d.publishNames(d.naming.Allow))
	}
}

// commit saves a change. inUse has the answers to the questions with which it has failed so far.
func (d *Directory) commit(id *string, edit func(*record) error, inUse map[string]bool) (*record, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.Now().UTC().Truncate(time.Second)
	old := &record{Person: Person{Active: true, Created: now}, place: len(d.people.records)}
	if id != nil {
		old = d.people.find(d.people.byID, *id)
	}
	if old == nil {
		return nil, ErrUnknown
	} else if old.place >= maxPeople {
		return nil, fmt.Errorf("%w: there have been %d already", ErrInvalid, maxPeople)
	}
	old = old.clone()
	old.Person = d.current(old)
	r := old.clone()
	d.people.changes++
	if err := edit(r); err != nil {
		return nil, err
	} else if err := d.settleNames(old, r, inUse); err != nil {
		return nil, err
	}
	d.markPending(old, r)
	d.dateNames(old, r)
	r.Modified = now
	if err := d.people.save(r); err != nil {
		return nil, err
	}
	if r.pending() {
		d.unheard[r.place] = true
	}
	if changed := len(r.Names) != len(old.Names) || r.UserName != old.UserName || r.Known != old.Known || r.Active != old.Active; changed && d.namings(r) != nil {
		d.renamed[r.place] = true
	}
	return r, nil
}

// markPending notes which names the hubs must hear of. To say again that someone is inactive
// suspends nobody, so a directory that repeats its mistake does not undo an admin's reinstatement.
func (d *Directory) markPending(old, r *record) {
	reinstated := slices.ContainsFunc(old.Names, func(n userName) bool {
		s := d.staff.Standing(n.Name)
		return !n.Freed && !s.Suspended() && (n.Pending == 0 || s.Overruled(n.For))
	})
	for i, n := range r.Names {
		pending := old.Active != r.Active
		switch suspended := d.staff.IsSuspended(n.Name); {
		case r.Active:
			pending = pending || suspended
		case suspended && n.Pending == 0 && n.Turn != d.staff.Standing(n.Name).Number: // This home was restored from a backup.
			pending = true
		case r.Deleted:
			pending = pending || reinstated
		case old.name(n.Name) == nil:
			pending = pending || !reinstated
		}
		if pending {
			r.Names[i] = userName{Name: n.Name, Freed: n.Freed, FreedBy: n.FreedBy, Claim: n.Claim, Outdates: n.Outdates, Pending: d.people.changes, For: d.turnFor(r, n.Name)}
		}
	}
	if reinstated && !old.Active && !r.Active && !r.Deleted {
		d.Log.Warn("an admin has reinstated a user whom the directory still calls inactive", "user", r.UserName)
	}
}

// turnFor returns the number of the suspension that a record's state begins or ends for one of its names.
func (d *Directory) turnFor(r *record, name string) uint32 {
	s := d.staff.Standing(name)
	if !r.Active && !s.Suspended() {
		return s.Number + 1
	}
	return s.Number
}
