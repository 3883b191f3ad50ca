package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/link"
)

type adminCmd struct {
	Init       adminInitCmd       `cmd:"" help:"Make an organisation's root key and its first admin."`
	HubConfig  adminHubConfigCmd  `cmd:"" help:"Write what a hub needs to start."`
	Hubs       adminHubsCmd       `cmd:"" help:"Show the hubs' health, or add, remove or replace one."`
	Enrol      adminEnrolCmd      `cmd:"" aliases:"enroll" help:"Write the enrolment of one user, or of a staff list."`
	Enrolments adminEnrolmentsCmd `cmd:"" aliases:"enrollments" help:"List enrolments and who has never started, or end a user's."`
	Offboard   adminOffboardCmd   `cmd:"" help:"Evict all of a leaver's devices, and end their enrolments."`
	Suspended  adminSuspendedCmd  `cmd:"" help:"List those whom the directory has suspended, and when each is offboarded."`
	Reinstate  adminReinstateCmd  `cmd:"" help:"Take back a directory's suspension."`

	Users         adminUsersCmd     `cmd:"" help:"Find users by part of their name."`
	Devices       adminDevicesCmd   `cmd:"" help:"List devices, with their owner, last contact, version and unsynced files."`
	Evict         adminEvictCmd     `cmd:"" help:"Evict a lost device, or a list of them."`
	Evictions     adminEvictionsCmd `cmd:"" help:"Show each eviction's progress."`
	ApprovePhrase adminApproveCmd   `cmd:"" help:"Co-sign a user's request for a new owner phrase."`
	ApproveRescue adminRescueCmd    `cmd:"" help:"Let a user's new machine into their circle, with no other device on."`
	Status        adminStatusCmd    `cmd:"" help:"Show the fleet at a glance."`
	Console       adminConsoleCmd   `cmd:"" help:"Serve the helpdesk's web page."`

	Policy        adminPolicyCmd        `cmd:"" help:"Show or set what devices need in order to unlock, the size of the depots, and whether users can be rescued."`
	Quota         adminQuotaCmd         `cmd:"" help:"Show or set one user's larger quota at the depots."`
	Locks         adminLocksCmd         `cmd:"" help:"Say whether a user's devices have been unlocked since one was lost."`
	Release       adminReleaseCmd       `cmd:"" help:"Let a device that was evicted by mistake unlock once."`
	RestoreShares adminRestoreSharesCmd `cmd:"" help:"Give the hubs the shares that they lack, of devices and of standbys."`

	Approvals adminApprovalsCmd `cmd:"" help:"List the evictions and offboardings that wait for a second admin."`
	Approve   adminSecondCmd    `cmd:"" help:"Carry out a colleague's request."`
	Refuse    adminRefuseCmd    `cmd:"" help:"Turn down a request, or take back your own."`

	Serve  adminServeCmd  `cmd:"" help:"Serve the API for ticket systems and device managers, over HTTPS."`
	Tokens adminTokensCmd `cmd:"" help:"List, make or revoke the API's tokens."`

	Events     adminEventsCmd     `cmd:"" help:"Print every join, eviction, unlock, allowance and admin's act."`
	Audit      adminAuditCmd      `cmd:"" help:"Write a report of every eviction, join, phrase and enrolment, with signed evidence."`
	CheckAudit adminCheckAuditCmd `cmd:"" help:"Check an audit report, offline."`

	Admins adminAdminsCmd `cmd:"" help:"List the admins."`
	Add    adminAddCmd    `cmd:"" help:"Certify another admin."`
	Accept adminAcceptCmd `cmd:"" help:"Become an admin, with the file from 'admin add'."`
	Revoke adminRevokeCmd `cmd:"" help:"Revoke an admin."`
	Renew  adminRenewCmd  `cmd:"" help:"Put off the expiry of an admin's certificate."`
	Root   adminRootCmd   `cmd:"" help:"Show the root key, or rotate it."`
	Refill adminRefillCmd `cmd:"" help:"Give the hubs all that this admin has signed."`
}

func (e *env) adminConfig() (admin.Config, error) {
	home, err := e.home(adminRole)
	return admin.Config{Home: home, Secret: e.secret(), Network: link.Internet{}}, err
}

// asAdmin runs f with the admin's home unlocked, and then enforces earlier offboardings.
func (e *env) asAdmin(f func(*admin.Admin) error) error { return e.asAdminOrDry(false, f) }

// asAdminOrDry is asAdmin for a command that may have been told to sign nothing.
func (e *env) asAdminOrDry(dryRun bool, f func(*admin.Admin) error) error {
	return e.withAdmin(admin.Open, func(a *admin.Admin) error {
		if !dryRun {
			defer e.enforce(a)
		}
		return f(a)
	})
}

func (e *env) enforce(a *admin.Admin) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	evictions, err := a.Staff.Enforce(ctx)
	for _, one := range evictions {
		e.notef("%s of %s, who is offboarded, has turned up. Its eviction is signed.", one.DeviceLabel, one.User)
	}
	if err != nil {
		e.notef("An offboarded user has devices that are not evicted yet. The next command tries again: %v", err)
	}
}

func (e *env) withAdmin(open func(admin.Config) (*admin.Admin, error), f func(*admin.Admin) error) error {
	cfg, err := e.adminConfig()
	if err != nil {
		return err
	}
	a, err := open(cfg)
	if err != nil {
		return err
	}
	defer a.Close()
	if err = f(a); admin.IsWaiting(err) {
		return waitError(err)
	}
	return err
}

// tryHubs exchanges notices for a command that needs no hub, and so waits little.
// It reports whether any hub answered.
func tryHubs(ctx context.Context, a *admin.Admin) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	unheard := a.Operator.Announce(ctx)
	return unheard == nil || !unheard.All
}

// answered passes on the failure of a call that gave no answer. Otherwise it
// shows the answer, and then fails if that was partial.
func answered(err error, show func() error) error {
	if _, failure := admin.SplitPartial(err); admin.IsPartial(failure) {
		return waitError(failure) // "Not found" is an answer too.
	} else if failure != nil {
		return failure
	}
	return cmp.Or(show(), err)
}

// listing is answered for a value that is shown as a table.
func (e *env) listing(value any, err error, header []string, rows func() [][]string) error {
	return answered(err, func() error { return e.result(value, func() { e.table(header, rows()) }) })
}

// writePrivate durably writes a file that only its owner can read. It takes the place of any
// file of that name, which must therefore not be a link or a device, such as /dev/stdout.
func writePrivate(path string, data []byte) error {
	return streamPrivate(path, func(w io.Writer) error { _, err := w.Write(data); return err })
}

// streamPrivate is writePrivate for what does not fit in memory.
func streamPrivate(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a plain file: give --out another name", path)
	}
	return disk.WriteStream(disk.Dir(filepath.Dir(path)), filepath.Base(path), write)
}

func describeAdmin(e *env, a *admin.Admin, next string) error {
	list := a.Hubs()
	return e.result(map[string]string{"organisation": list.Org, "admin": a.Name(), "root": list.CurrentRoot().String()}, func() {
		e.printf("You are the admin %q of %s, whose root key is\n  %v\n%s", a.Name(), list.Org, list.CurrentRoot(), next)
	})
}

type adminInitCmd struct {
	Name string   `required:"" help:"The organisation's name, which is also the first admin's."`
	Hub  []string `required:"" placeholder:"ADDR" help:"A hub's host and port, as devices reach it. Repeat for each hub."`
}

func (c *adminInitCmd) Run(e *env) error {
	return e.withAdmin(
		func(cfg admin.Config) (*admin.Admin, error) { return admin.Init(cfg, c.Name, c.Hub) },
		func(a *admin.Admin) error {
			return describeAdmin(e, a, "Back this home up, then run `lockbox admin hub-config ADDR --out FILE` for each hub.")
		})
}

type adminAddCmd struct {
	Name string  `arg:"" help:"The new admin's name, which their evictions carry."`
	Out  string  `required:"" placeholder:"FILE" help:"Where to write their key."`
	Role *string `placeholder:"ROLE" help:"auditor, helpdesk or admin. With none, the key has no limit and never expires."`
	termFlag
}

func (c *adminAddCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		if err := c.add(ctx, e, a); err != nil {
			return err
		}
		tryHubs(ctx, a) // Failing that, the hubs learn of the new admin when they first connect.
		return e.result(map[string]string{"admin": c.Name, "file": c.Out}, func() {
			e.printf("Give %s to %s in private. They run `lockbox admin accept FILE`, and then delete it.", c.Out, c.Name)
		})
	})
}

type adminAcceptCmd struct {
	File string `arg:"" help:"The file that 'admin add' wrote."`
}

func (c *adminAcceptCmd) Run(e *env) error {
	file, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	return e.withAdmin(
		func(cfg admin.Config) (*admin.Admin, error) { return admin.Accept(cfg, file) },
		func(a *admin.Admin) error { return describeAdmin(e, a, "Delete the file now: it holds your key.") })
}

type adminRevokeCmd struct {
	Name string `arg:"" help:"The admin to revoke."`
}

func (c *adminRevokeCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		err := a.Colleagues.Revoke(ctx, c.Name)
		if err != nil && !errors.Is(err, admin.ErrUncopied) && !errors.Is(err, admin.ErrUnclosed) {
			return err
		}
		who := c.Name
		if dossier.Fold(who) == dossier.Fold(a.Name()) {
			who += "'s former key"
		}
		if unheard := a.Operator.Announce(ctx); unheard != nil {
			return cmp.Or[error](e.result(map[string]any{"revoked": c.Name, "unheard": unheard.Hubs}, func() {
				e.printf("%s is revoked, but can still act through %s.", who, strings.Join(unheard.Hubs, ", "))
			}), errors.Join(unheard, err))
		} else if err != nil {
			return err
		}
		requests, _ := a.Approvals.List(ctx) // The revocation stands, and `admin approvals` reports a failure.
		if void := slices.DeleteFunc(requests, func(r admin.Approval) bool { return r.State != admin.Void || !r.Undone() }); len(void) > 0 {
			e.notef("Void, and not carried out: %s by revoked admins. `lockbox admin approvals` lists them.", text.Count(len(void), "request"))
		}
		return e.result(map[string]string{"revoked": c.Name}, func() {
			e.printf("Every hub now refuses %s. The evictions that they made stand.", who)
		})
	})
}

type adminAdminsCmd struct{}

func (adminAdminsCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		admins, err := a.Colleagues.Admins(ctx)
		return e.listing(admins, err, []string{"ADMIN", "KEY", "STATE", "ROLE", "EXPIRES"}, func() (rows [][]string) {
			for _, one := range admins {
				state := "active"
				if one.Revoked {
					state = "revoked"
				} else if one.Expired {
					state = "expired"
				} else if one.Self {
					state = "active (you)"
				}
				role, expires := one.Role, one.Expires.Format(time.DateOnly)
				if one.Expires.IsZero() {
					role, expires = "admin, no limit", "never"
				}
				rows = append(rows, []string{one.Name, one.Key[:16], state, role, expires})
			}
			return rows
		})
	})
}

type adminRefillCmd struct{}

func (adminRefillCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		hubs, err := a.Operator.Refill(ctx)
		return cmp.Or(e.result(map[string]int{"hubs": hubs}, func() {
			e.printf("This admin's whole ledger is on %s.", text.Count(hubs, "hub"))
		}), err)
	})
}
