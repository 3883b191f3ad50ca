package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A User is someone with a circle.
type User struct {
	Name    string `json:"user"`
	Members int    `json:"members"`
}

// Search returns the users whose names contain every word typed, best first.
// The error may be a *Partial.
func (fl *Fleet) Search(ctx context.Context, typed string, limit int) ([]User, error) {
	typed, limit = strings.ToValidUTF8(typed, ""), min(max(limit, 0), 1000)
	replies, err := ask[wire.Users](ctx, fl.pool, &wire.Search{Text: typed, Limit: uint16(limit)}, everyHub)
	if err != nil {
		return nil, err
	}
	found, circles := map[string]User{}, map[circle.ID]wire.Headcount{}
	for _, r := range replies {
		for _, u := range r.value.Users {
			name := dossier.Fold(u.Name)
			user := User{max(u.Name, found[name].Name), found[name].Members}
			for _, c := range u.Circles {
				if old := circles[c.Circle]; c.Records > old.Records {
					circles[c.Circle], user.Members = c, user.Members+c.Members-old.Members
				}
			}
			found[name] = user
		}
	}
	users, query := slices.AppendSeq([]User{}, maps.Values(found)), text.NewQuery(typed)
	slices.SortFunc(users, func(a, b User) int {
		x, y := text.Key(a.Name), text.Key(b.Name)
		return cmp.Or(query.Rank(x)-query.Rank(y), strings.Compare(x, y), strings.Compare(dossier.Fold(a.Name), dossier.Fold(b.Name)))
	})
	partial := absent(fl.lists.Hubs(), replies)
	if len(users) == 0 {
		partial = fl.logs.askUnheard(ctx, partial)
	}
	return users[:min(len(users), limit)], partial.Err()
}

// Expected returns up to limit of the people whom Search would find if they had a device, by the enrolments that this home has heard of.
func (st *Staff) Expected(typed string, found []User, limit int) (users []string) {
	query, seen := text.NewQuery(typed), map[string]bool{}
	for _, u := range found {
		seen[dossier.Fold(u.Name)] = true
	}
	st.self.register.EntriesWhere("", func(e register.Entry) bool {
		if len(users) < limit && e.Ending == nil && query.Rank(text.Key(e.Name)) != text.NoMatch && !seen[dossier.Fold(e.Name)] {
			users, seen[dossier.Fold(e.Name)] = append(users, e.Name), true
		}
		return false
	})
	slices.Sort(users)
	return users
}
