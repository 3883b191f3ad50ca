package directory

// A home that was restored lacks those who were added since, and a directory speaks of them by id alone.
// So an id ends in a tag of the first user name, by which the register's enrolments give that name back.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"lockbox/internal/shell/hub/dossier"
)

// tagsLast is how long the enrolled names' tags are kept, since a directory may ask for everyone in turn.
const tagsLast = time.Minute

// issuedID matches newID's. Those of 0.4.0 and earlier have no tag.
var issuedID = regexp.MustCompile(`^[a-z2-7]{26,}(-[0-9a-f]{16})?$`)

func newID(name string) string { return strings.ToLower(rand.Text()) + "-" + tagOf(name) }

func tagOf(name string) string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte("lockbox user name\x00"+dossier.Fold(name))))
}

// tags finds enrolled names by their tags.
type tags struct {
	mu    sync.Mutex
	names map[string]string
	read  time.Time
}

func (d *Directory) enrolledName(tag string) string {
	d.tags.mu.Lock()
	defer d.tags.mu.Unlock()
	if d.tags.names[tag] == "" && time.Since(d.tags.read) > tagsLast {
		d.tags.names, d.tags.read = map[string]string{}, time.Now()
		for _, name := range d.staff.EnrolledNames() {
			d.tags.names[tagOf(name)] = name
		}
	}
	return d.tags.names[tag]
}

// hasLost reports whether an id is one of newID's, and no record's. The records of the deleted are kept for ever.
func (d *Directory) hasLost(id string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.people.find(d.people.byID, id) == nil && issuedID.MatchString(id) &&
		!slices.ContainsFunc(d.people.records, func(r *record) bool { return r != nil && r.ID == id })
}

// recall makes the record of an id again, if the home has lost it. It returns ErrLost if it cannot tell whose that was:
// a name that has been suspended, renamed or given to another record may have changed hands.
func (d *Directory) recall(ctx context.Context, id string) error {
	if !d.hasLost(id) {
		return nil
	} else if err := d.catchUp(ctx); err != nil {
		return unsure(err)
	}
	_, tag, _ := strings.Cut(id, "-")
	name, err := d.enrolledName(tag), ErrLost
	if name != "" && d.staff.Standing(name).Notice == nil && !d.staff.IsNamed(name) {
		_, err = d.change(ctx, nil, nil, func(r *record) error {
			if d.people.find(d.people.byClaim, dossier.Fold(name)) != nil {
				return ErrLost
			}
			r.ID, r.UserName = id, name
			return nil
		})
	}
	switch {
	case err == nil:
		d.Log.Warn("this home had lost a user whom the directory knows, as after a restore, and has them again: have the directory send everyone", "user", name)
	case !d.hasLost(id): // Another request has recalled them.
		return nil
	case errors.Is(err, ErrLost):
		d.Log.Warn("the directory speaks of a user whom this home has lost, and who cannot be suspended: have it send everyone, and offboard leavers by name", "id", id)
	}
	return err
}

// unknownOr adds ErrUnknown to ErrLost, since that is what makes a directory create someone again.
func unknownOr(err error) error {
	if errors.Is(err, ErrLost) {
		return fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	return err
}
