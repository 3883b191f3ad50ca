package admin

// A circle keeps the name under which it was founded, so one person may have several.

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// Name enters in the register whose some names are. Each of people has all the names of one, with a key that stands for that person.
// It signs only what is news.
func (st *Staff) Name(people ...[]org.Enrollee) error {
	var news []org.Enrollee
	dated := time.Now().Unix()
	for _, names := range people {
		for _, u := range names {
			if bearer, since := st.self.register.Bearer(u.Name); bearer != u.Key {
				news, dated = append(news, u), max(dated, since+1)
			}
		}
	}
	var notices [][]byte
	for part := range slices.Chunk(news, UsersInNotice) {
		if err := st.self.may(org.Admin); err != nil {
			return err
		}
		notices = append(notices, org.Statement{Kind: org.Named, Time: dated, Users: part}.SignAsAdmin(st.self.cert, st.self.key))
	}
	return st.self.register.Take(notices...)
}

// Bearer returns for whom Name has last entered a name, and when, or zeros. A later entry has a later date.
func (st *Staff) Bearer(name string) (person org.Key, unix int64) {
	return st.self.register.Bearer(name)
}

// IsNamed reports whether Name has entered a name for anyone.
func (st *Staff) IsNamed(name string) bool {
	_, since := st.self.register.Bearer(name)
	return since != 0
}

// Nobodys is what Name enters for a name that has been freed.
func Nobodys(name string) org.Enrollee {
	return org.Enrollee{Name: name, Key: sha256.Sum256([]byte("lockbox nobody\x00" + dossier.Fold(name)))}
}

// IsNobodys reports whether a name has never been entered, or has been freed.
func (st *Staff) IsNobodys(name string) bool {
	bearer, since := st.self.register.Bearer(name)
	return since == 0 || bearer == Nobodys(name).Key
}

// GivenUpBy is what Name enters for a freed name that is suspended along with its former bearer. It is no name of theirs, nor of anyone else.
func GivenUpBy(person org.Key, name string) org.Enrollee {
	return org.Enrollee{Name: name, Key: masked(person, name)}
}

// masked is its own inverse, so a name that has been given up leads back to the person.
func masked(key org.Key, name string) org.Key {
	mask := sha256.Sum256([]byte("lockbox given up\x00" + dossier.Fold(name)))
	subtle.XORBytes(key[:], key[:], mask[:])
	return key
}

// ReinstatedWith returns a test for the names that reinstating some users covers: theirs, and those that they have given up.
// It leaves out another name that has been offboarded, which may be someone else's by now.
func (st *Staff) ReinstatedWith(users ...string) func(name string) bool {
	given, people := map[string]bool{}, map[org.Key]bool{}
	for _, user := range users {
		given[dossier.Fold(user)] = true
		if person, since := st.self.register.Bearer(user); since != 0 {
			people[person] = true
		}
	}
	return func(name string) bool {
		bearer, _ := st.self.register.Bearer(name)
		return given[dossier.Fold(name)] || (people[bearer] || people[masked(bearer, name)]) && !st.IsOffboarded(name)
	}
}

// NamesOf returns the names that Name has entered for a person, and for nobody else since.
func (st *Staff) NamesOf(person org.Key) []string { return st.self.register.NamesOf(person) }

// OtherNames returns those that a directory also gives to a user, except any that has been offboarded and not enrolled since.
func (st *Staff) OtherNames(user string) []string {
	return slices.DeleteFunc(st.self.register.Aliases(user), st.IsOffboarded)
}

// ErrOtherName means that an offboarding is done, but that its person is still enrolled under another name.
// That is not offboarded along with it, since an admin may be freeing a former name of someone who stays.
var ErrOtherName = errors.New("devices under another name are NOT evicted")

// enrolledAs fails if a user is enrolled under another name.
func (st *Staff) enrolledAs(user string) error {
	names := slices.DeleteFunc(st.OtherNames(user), func(name string) bool { return !st.IsEnrolled(name) })
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the directory knows %s also as %s, so if they have left, offboard that too", ErrOtherName, user, strings.Join(names, " and "))
}

// formerNames returns the other names under which a user may have a circle, going by the directory and by their account's
// sign-ons. It sets apart those under which they were offboarded, which may be someone else's by now.
func (st *Staff) formerNames(user string, signOns []register.Entry) (names, offboarded []string) {
	for _, name := range st.self.register.Aliases(user) {
		if st.IsOffboarded(name) {
			offboarded = append(offboarded, name)
		} else {
			names = append(names, name)
		}
	}
	for _, e := range signOns {
		name := dossier.Fold(e.Name)
		passedOn := slices.ContainsFunc(st.self.register.Entries(name), func(later register.Entry) bool {
			return later.Time > e.Time && later.Account != e.Account && later.Account != org.Account{}
		})
		switch last, _ := st.lastOffboarding(name); {
		case name == dossier.Fold(user) || slices.Contains(names, name):
		case last != nil && (e.Time < last.Time || slices.Contains(last.Keys, e.Key)):
			offboarded = append(offboarded, name)
		case !passedOn:
			names = append(names, name)
		}
	}
	return names, offboarded
}

// SuspendedSince keeps of some suspensions those of the people who were suspended at or after a time.
// A name that a leaver is given later has a date of its own, so a person's earliest counts.
func (st *Staff) SuspendedSince(all []Suspension, since time.Time) []Suspension {
	isEarlier := func(s Suspension) bool { return s.Since.Before(since.Truncate(time.Second)) }
	var earlier []string
	for _, s := range all {
		if isEarlier(s) && s.State != SuspensionOffboarded { // Such a name stays suspended when its person is reinstated.
			earlier = append(earlier, s.User)
		}
	}
	isTheirs := st.ReinstatedWith(earlier...)
	return slices.DeleteFunc(slices.Clone(all), func(s Suspension) bool { return isEarlier(s) || isTheirs(s.User) })
}
