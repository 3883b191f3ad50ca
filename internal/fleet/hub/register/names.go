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

// Aliases returns the other names, folded, that a directory gives to the bearer of one.
func (r *Register) Aliases(name string) (names []string) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	name = dossier.Fold(name)
	if own, ok := r.roll.namings[name]; ok {
		for other, n := range r.roll.namings {
			if n.person == own.person && other != name {
				names = append(names, other)
			}
		}
	}
	slices.Sort(names)
	return names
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
