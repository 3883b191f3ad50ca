package admin

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
	"sync"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

const unlistedDir = "unlisted"

// unlisted holds the circles that sign-ons have founded, a file for each, until the register lists their enrolments.
// That is before they are answered. Those that wait at one time share a notice.
type unlisted struct {
	self    *credentials
	sending sync.Map      // the ids of those that are on their way to the hubs
	listing chan struct{} // full while some are being listed
}

func newUnlisted(self *credentials) *unlisted {
	return &unlisted{self: self, listing: make(chan struct{}, 1)}
}

func unlistedPrefix(user string) string { return fmt.Sprintf("%016x-", dossier.NamePrint(user)) }

// A newcomer is a circle that a sign-on has founded.
type newcomer struct {
	*circle.Log
	account org.Account
}

func unlistedFile(log newcomer) string {
	return fmt.Sprintf("%s/%s%s.%x", unlistedDir, unlistedPrefix(log.Enrolment().Name), log.ID(), log.account)
}

// add makes a new circle durable in the home, and then calls send. If that fails the
// ledger delivers it later, or its enrolment would look like that of a circle which the hubs have lost.
func (u *unlisted) add(log newcomer, send func() error) error {
	u.sending.Store(log.ID(), true)
	defer u.sending.Delete(log.ID())
	if err := disk.WriteFileVia(u.self.home.dir, unlistedDir+"/"+rand.Text()+disk.TempSuffix, unlistedFile(log), log.Marshal()); err != nil {
		return fmt.Errorf("write to the server's home: %w", err)
	} else if err := send(); err != nil {
		return errors.Join(err, u.self.ledger.add(log.Log, founding(log.ID()).Record))
	}
	return nil
}

func (u *unlisted) names() ([]string, error) {
	names, err := u.self.home.dir.List(unlistedDir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, disk.TempSuffix) }), err
}

// read returns the circles of a user or of an account, or with no user everyone's, but for those that this process is sending.
func (u *unlisted) read(user string, of org.Account) (logs []newcomer, err error) {
	names, err := u.names()
	for _, name := range names {
		var account org.Account
		digest, _ := hex.DecodeString(strings.TrimPrefix(path.Ext(name), ".")) // Without it, the circle is known by its name alone.
		if copy(account[:], digest); user != "" && account != of && !strings.HasPrefix(name, unlistedPrefix(user)) {
			continue
		}
		var log *circle.Log
		data, bad := disk.ReadFile(u.self.home.dir, unlistedDir+"/"+name)
		if bad == nil {
			log, bad = circle.Load(data)
		}
		if errors.Is(bad, fs.ErrNotExist) { // It has just been listed.
			continue
		} else if bad != nil || log.Enrolment() == nil {
			err = fmt.Errorf("%s/%s in the server's home cannot be read: ask an admin to remove it", unlistedDir, name)
		} else if _, unsent := u.sending.Load(log.ID()); !unsent {
			logs = append(logs, newcomer{log, account})
		}
	}
	return logs, err
}

// list enters in the register every enrolment that has been sent.
func (u *unlisted) list() error { return u.eachBatch(u.enter) }

// flush lists them all, for a hub that may have been emptied. They also go into the ledger, since a crash may have left one unsent.
func (u *unlisted) flush() error {
	return u.eachBatch(func(batch []newcomer) error {
		for _, log := range batch {
			if err := u.self.ledger.add(log.Log, founding(log.ID()).Record); err != nil {
				return err
			}
		}
		return u.enter(batch)
	})
}

func (u *unlisted) eachBatch(f func([]newcomer) error) error {
	u.listing <- struct{}{}
	defer func() { <-u.listing }()
	logs, _ := u.read("", org.Account{}) // A damaged file holds up only its own user, who is told.
	for batch := range slices.Chunk(logs, UsersInNotice) {
		if err := f(batch); err != nil {
			return fmt.Errorf("list enrolments in the server's home: %w", err)
		}
	}
	return nil
}

// enter dates no enrolment after an ending that came later, which it would then escape.
func (u *unlisted) enter(logs []newcomer) error {
	var notices [][]byte
	shared, staff := org.Statement{Kind: org.Enrolled, Time: math.MaxInt64}, &Staff{base: base{self: u.self}}
	for _, log := range logs {
		user, dated := org.Enrollee{Name: log.Enrolment().Name, Key: log.Enrolment().Key}, log.Records()[0].Time
		endings := u.self.register.Endings(user.Name)
		if len(endings) == 0 {
			shared.Users, shared.Time = append(shared.Users, user), min(shared.Time, dated-1)
			shared.Accounts = append(shared.Accounts, log.account)
			continue
		} else if staff.IsOffboarded(user.Name) { // A notice might pass for their return.
			continue
		}
		for _, n := range endings {
			if slices.Contains(n.Kept, [32]byte(log.ID())) { // So it came later, whatever the clocks say.
				dated = min(dated, n.Time-1)
			}
		}
		notices = append(notices, org.Statement{Kind: org.Enrolled, Time: dated, Users: []org.Enrollee{user}, Accounts: []org.Account{log.account}}.SignAsAdmin(u.self.cert, u.self.key))
	}
	if shared.Users != nil {
		notices = append(notices, shared.SignAsAdmin(u.self.cert, u.self.key))
	}
	if err := u.self.register.Take(notices...); err != nil {
		return err
	}
	for _, log := range logs {
		_ = u.self.home.dir.Remove(unlistedFile(log)) // One that stays is listed twice, which changes nothing.
	}
	return nil
}
