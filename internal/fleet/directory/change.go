package directory

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/org"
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
)

// Get returns the person who has an id.
func (d *Directory) Get(id string) (Person, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r := d.people.find(d.people.byID, id); r != nil {
		return r.Person, nil
	}
	return Person{}, ErrUnknown
}

// WithUserName returns the person, if any, who now has a name, in any case.
func (d *Directory) WithUserName(name string) []Person {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r := d.people.find(d.people.byUserName, dossier.Fold(name)); r != nil {
		return []Person{r.Person}
	}
	return nil
}

// WithExternalID returns those who have one.
func (d *Directory) WithExternalID(id string) (found []Person) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, place := range slices.Sorted(slices.Values(d.people.byExternalID[id])) {
		found = append(found, d.people.records[place].Person)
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
			page = append(page, r.Person)
		}
	}
	return page, len(d.people.byID)
}

// Create is Update for a new person, who is active unless edit says otherwise.
func (d *Directory) Create(ctx context.Context, edit func(*Person) error) (Person, error) {
	return d.change(ctx, nil, func(r *record) error { return edit(&r.Person) })
}

// Update changes a person, and returns once any suspension or reinstatement that
// follows is confirmed. The error is edit's, a refusal, ErrUnheard or the disk's.
func (d *Directory) Update(ctx context.Context, id string, edit func(*Person) error) (Person, error) {
	return d.change(ctx, &id, func(r *record) error { return edit(&r.Person) })
}

// Delete deactivates a person, and forgets all but their user names.
func (d *Directory) Delete(ctx context.Context, id string) error {
	_, err := d.change(ctx, &id, func(r *record) error {
		r.Person, r.Deleted = Person{ID: r.ID, UserName: r.UserName}, true
		return nil
	})
	return err
}

func (d *Directory) change(ctx context.Context, id *string, edit func(*record) error) (Person, error) {
	r, err := d.commit(id, edit)
	if err != nil {
		return Person{}, err
	} else if slices.ContainsFunc(r.Names, func(n userName) bool { return n.Pending != 0 }) {
		err = d.confirm(ctx)
	}
	return r.Person, err
}

func (d *Directory) commit(id *string, edit func(*record) error) (*record, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.Now().UTC().Truncate(time.Second)
	old := &record{Person: Person{ID: strings.ToLower(rand.Text()), Active: true, Created: now}, place: len(d.people.records)}
	if id != nil {
		old = d.people.find(d.people.byID, *id)
	}
	if old == nil {
		return nil, ErrUnknown
	} else if old.place >= maxPeople {
		return nil, fmt.Errorf("%w: there have been %d already", ErrInvalid, maxPeople)
	}
	r := old.clone()
	d.people.changes++
	if err := edit(r); err != nil {
		return nil, err
	} else if err := d.addName(r); err != nil {
		return nil, err
	}
	d.markPending(old, r)
	r.Modified = now
	if err := d.people.save(r); err != nil {
		return nil, err
	}
	d.unheard[r.place] = true // Even with nothing pending, the hubs may know of a suspension that this home does not.
	return r, nil
}

// addName makes a record's userName one of its names.
func (d *Directory) addName(r *record) error {
	if r.name(r.UserName) != nil {
		return nil
	} else if err := org.CheckName(r.UserName); err != nil {
		return fmt.Errorf("%w: userName: %w", ErrInvalid, err)
	} else if len(r.Names) >= maxNames {
		return fmt.Errorf("%w: they have had %d user names already", ErrInvalid, maxNames)
	}
	switch holder := d.people.find(d.people.byClaim, dossier.Fold(r.UserName)); {
	case holder == nil || holder.Deleted:
	case dossier.Fold(holder.UserName) == dossier.Fold(r.UserName):
		return fmt.Errorf("%w by the user %s", ErrTaken, holder.ID)
	case d.staff.IsEnrolled(r.UserName): // Either person's leaving would otherwise evict the other's devices.
		return fmt.Errorf("%w: %s was renamed, but is still enrolled in Lockbox as %s", ErrTaken, holder.UserName, r.UserName)
	}
	r.Names = append(r.Names, userName{Name: r.UserName, Claim: d.people.changes})
	return nil
}

// markPending notes which names the hubs must hear of. To say again that someone is inactive
// suspends nobody, so a directory that repeats its mistake does not undo an admin's reinstatement.
func (d *Directory) markPending(old, r *record) {
	reinstated := slices.ContainsFunc(old.Names, func(n userName) bool { return n.Pending == 0 && !d.staff.IsSuspended(n.Name) })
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
			r.Names[i] = userName{Name: n.Name, Claim: n.Claim, Pending: d.people.changes}
		}
	}
	if reinstated && !old.Active && !r.Active && !r.Deleted {
		d.Log.Warn("an admin has reinstated a user whom the directory still calls inactive", "user", r.UserName)
	}
}
