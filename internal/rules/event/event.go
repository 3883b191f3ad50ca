// Package event describes what happens in an organisation, for its security feed.
//
// An event's id follows from what happened, and not from who saw it. So hubs that
// have never spoken give one event the same id, and a reader can tell it once.
package event

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

// An ID names an event everywhere.
type ID [16]byte

// IDOf returns the id of the event that some values single out.
func IDOf(parts ...any) ID {
	sum := sha256.Sum256(must.Get(cbor.Marshal(parts)))
	return ID(sum[:])
}

// The sources of events.
const (
	FromLog      = "log"      // a signed membership record
	FromRegister = "register" // a signed notice
	FromHub      = "hub"      // what a hub did or found
	FromAdmin    = "admin"    // an admin's own word
)

// Gap is the action of an event that stands for others, which may be lost.
const Gap = "gap"

// An Event says who did what to whom.
type Event struct {
	ID     ID     `cbor:"1,keyasint"`
	Source string `cbor:"2,keyasint"`
	Time   int64  `cbor:"3,keyasint,omitempty"` // Unix seconds by the signer's clock, or for an unlock the hub's
	Heard  int64  `cbor:"4,keyasint,omitempty"` // Unix milliseconds by the hub's
	Action string `cbor:"5,keyasint"`
	Actor  string `cbor:"6,keyasint,omitempty"` // "root", or a kind, a colon and a name
	User   string `cbor:"7,keyasint,omitempty"`
	Device string `cbor:"8,keyasint,omitempty"`
	Key    []byte `cbor:"9,keyasint,omitempty"`  // the device's id
	Target string `cbor:"10,keyasint,omitempty"` // if that is neither a user nor a device
	Detail string `cbor:"11,keyasint,omitempty"`
	Until  int64  `cbor:"12,keyasint,omitempty"` // Unix seconds at which what it grants ends
}

// Whom names the event's target, in the form of an Actor.
func (e Event) Whom() string {
	switch {
	case e.Target != "":
		return e.Target
	case e.Device != "" || e.Key != nil:
		return "device:" + e.User + "/" + cmp.Or(e.Device, hex.EncodeToString(e.Key))
	case e.User != "":
		return "user:" + e.User
	}
	return "fleet"
}

// AtHub returns something that one hub alone has to tell, and only once.
func AtHub(addr, action, detail string, now time.Time) Event {
	return Event{ID: IDOf(rand.Text()), Source: FromHub, Time: now.Unix(), Heard: now.UnixMilli(), Action: action, Actor: "hub:" + addr, Target: "hub:" + addr, Detail: detail}
}

var actName = regexp.MustCompile(`^[a-z]{1,20}\.[a-z-]{1,20}$`)

// CheckAct says what is wrong with an event as an admin's own word.
func (e Event) CheckAct() error {
	if !actName.MatchString(e.Action) {
		return errors.New("an act's name is two words with a dot between them")
	}
	for _, text := range []string{e.Target, e.Detail} {
		if err := org.CheckName(text); text != "" && err != nil {
			return fmt.Errorf("the act %s: %w", e.Action, err)
		}
	}
	return nil
}

// AsActOf returns as much of an event as an admin may say. It can pass neither for another's, nor for any other event.
func (e Event) AsActOf(admin *org.Cert) Event {
	return Event{
		ID: IDOf(FromAdmin, admin.Key, e.ID), Source: FromAdmin, Time: e.Time, Action: e.Action, Actor: "admin:" + admin.Name,
		Target: e.Target, Detail: e.Detail,
	}
}
