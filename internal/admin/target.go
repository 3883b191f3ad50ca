package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/circle"
	"lockbox/internal/hub/dossier"
)

// minPrefix is the fewest digits of an id that name a device.
const minPrefix = 8

// A target is a device in the circle that knows it.
type target struct {
	*view
	device circle.Device
}

func (a *Admin) find(ctx context.Context, user, nameOrID string) (target, error) {
	if user == "" {
		return target{}, ErrNoUser
	}
	views, err := a.gather(ctx, user)
	if err != nil {
		return target{}, err
	}
	return choose(user, nameOrID, matches(views, nameOrID))
}

// matches returns the devices that a name, an id or the start of an id could mean.
func matches(views []*view, nameOrID string) (found []target) {
	want := dossier.Fold(nameOrID)
	for _, v := range views {
		for _, d := range v.Log.Devices() {
			if d.ID.String() == want {
				found = slices.DeleteFunc(found, func(t target) bool { return t.device.ID != d.ID })
			} else if dossier.Fold(d.Name) != want && (len(want) < minPrefix || !strings.HasPrefix(d.ID.String(), want)) ||
				len(found) > 0 && found[0].device.ID.String() == want {
				continue // A thief could name a device after another's id.
			}
			found = append(found, target{v, d})
		}
	}
	return found
}

// choose picks the match that most needs evicting: a member before a device
// that is out already. It never guesses between two.
func choose(user, nameOrID string, found []target) (target, error) {
	for _, state := range []circle.State{circle.Member, circle.Held, circle.Left, circle.Evicted} {
		same := slices.DeleteFunc(slices.Clone(found), func(t target) bool { return t.device.State != state })
		if len(same) == 1 || len(same) > 1 && state == circle.Evicted {
			return same[0], nil
		}
		if len(same) > 1 {
			return target{}, fmt.Errorf("%q fits %d devices of %q: give one's id, %s", nameOrID, len(same), user, ids(same))
		}
	}
	return target{}, fmt.Errorf("%q has no device %q: `lockbox admin devices` lists them", user, nameOrID)
}

func ids(targets []target) string {
	var list []string
	for _, t := range targets {
		list = append(list, fmt.Sprintf("%.16s (%v)", t.device.ID, t.device.State))
	}
	return strings.Join(list, " or ")
}
