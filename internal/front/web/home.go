package web

import (
	"context"
	"time"

	"lockbox/internal/front/api"
)

// A Home is a device's home on this machine, with or without a device that runs.
type Home interface {
	Client() *api.Client
	// Facts needs no secret.
	Facts() HomeFacts
	// Do runs an errand in another process, so that the page's never has a key.
	Do(context.Context, Errand) Outcome
}

// A printedHome is behind an address that may be in a log, or have been passed on.
// It gives no recovery key, enters no circle and shows the folder in no new place, such as ~/.ssh.
// Each would give access that outlasts the address.
type printedHome struct{ Home }

func (h printedHome) Do(ctx context.Context, e Errand) Outcome {
	if allowed := e.Task == Stop || e.Task == Unlock || e.Task == Start && (e.Folder == "" || e.Folder == h.Facts().Folder); !allowed {
		return Outcome{Failure: "only the launcher's page can do that: open Lockbox from the applications menu, or run `lockbox open`"}
	}
	return h.Home.Do(ctx, e)
}

// HomeFacts is what anyone who can read a home knows of it.
type HomeFacts struct {
	Dir string
	// Label tells it from the machine's other homes. The default home has none.
	Label     string
	HasDevice bool
	// Seal names what seals its keys. Typed says that this is a passphrase.
	Seal  string
	Typed bool
	// Folder is where its device is to show the folder, if anywhere.
	Folder  string
	AtLogin bool
}

// A Task is a kind of errand.
type Task string

// The tasks. Found, Join and Rescue go on as Start does.
const (
	Found       Task = "found"
	Join        Task = "join"
	Rescue      Task = "rescue"
	Start       Task = "start"
	Stop        Task = "stop"
	Unlock      Task = "unlock"
	RecoveryKey Task = "recovery-key"
)

// An Errand is work that needs a home's keys.
type Errand struct {
	Task               Task
	Name, Code, Folder string
	Enrolment          []byte
	Org                string // where to sign on, in place of an enrolment, or the hub of a rescue
	AtLogin            bool
	// Passphrase may be a recovery key. Phrase is the owner's.
	Passphrase, Phrase string
	// Accepted has the Warnings of an earlier outcome that the user has agreed to.
	Accepted []string

	// The rest are for a rescue. One whose Lost is nil ends with the Devices to ask about, if there are any.
	User string
	Lost map[string]time.Time // by id
	// Waiting, if set, is given each change while the errand waits for the helpdesk.
	Waiting func(Waiting) `json:"-"`
}

// Waiting is how far a rescue has got.
type Waiting struct {
	Code                    string
	Approved, Lapsed, Short bool
}

// An Outcome is how an errand went. It is an error if it has a Failure.
type Outcome struct {
	Failure string
	// These say what it has asked for, whether or not that was given.
	AskedPassphrase, AskedPhrase bool
	// Warnings say what a join would lose. Nothing is done until all are accepted.
	Warnings []string
	// Entered says that a circle was founded or joined, even if the start then failed.
	Entered bool
	// NotAtLogin is why a device that now runs will not start at login.
	NotAtLogin  string
	RecoveryKey string

	// Waiting is set in each of an errand's answers but the last.
	Waiting *Waiting
	// Devices are those of which an approved rescue must know whether they are lost.
	Devices []api.Device
	// Notes say what a rescue has left for its user to do.
	Notes []string
}

func (o Outcome) Error() string { return o.Failure }

func (o Outcome) err() error {
	if o.Failure == "" {
		return nil
	}
	return o
}
