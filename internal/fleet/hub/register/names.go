package register

// Which names are one person's.

import (
	"slices"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// A naming is a directory's last word on whose a name is.
type naming struct {
	person org.Key
	notice *org.Notice
}

func (l *roll) addNames(n *org.Notice) {
	for _, u := range n.Users {
		if last := l.namings[dossier.Fold(u.Name)].notice; last == nil || Compare(n, last) > 0 {
			l.namings[dossier.Fold(u.Name)] = naming{u.Key, n}
			if !slices.Contains(l.borne[u.Key], u.Name) {
				l.borne[u.Key] = append(l.borne[u.Key], u.Name)
			}
		}
	}
}

// Bearer returns whose a directory has last called a name, and when, or zeros.
func (r *Register) Bearer(name string) (person org.Key, unix int64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if last, ok := r.roll.namings[dossier.Fold(name)]; ok {
		return last.person, last.notice.Time
	}
	return person, 0
}

// NamesOf returns the names that a directory has last called a person's.
func (r *Register) NamesOf(person org.Key) []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(r.roll.borne[person]), func(name string) bool { return r.roll.namings[dossier.Fold(name)].person != person })
}

// Aliases returns the other names, folded, that a directory gives to the bearer of one.
func (r *Register) Aliases(name string) (names []string) {
	person, _ := r.Bearer(name)
	for _, other := range r.NamesOf(person) {
		if dossier.Fold(other) != dossier.Fold(name) {
			names = append(names, dossier.Fold(other))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// SignOns returns the enrolments of an account, under any name.
func (r *Register) SignOns(account org.Account) (entries []Entry) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, n := range r.roll.notices {
		for i, other := range n.Accounts {
			if other == account && i < len(n.Users) {
				entries = append(entries, r.roll.entry(n.Users[i]))
			}
		}
	}
	return entries
}
