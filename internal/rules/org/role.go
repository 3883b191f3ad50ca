package org

// Devices of release 0.2.1 honour an eviction only under a certificate that they read as an
// admin's. So the helpdesk's role, and any expiry, travel as a tag at the end of the signed name.
// A hub that has lost its disk thus needs nothing but the certificate to know its limits.

import (
	"fmt"
	"strings"
	"time"
)

// Role is what a certificate lets its key do.
type Role uint8

const (
	// Admin may evict devices, co-sign a new owner phrase, and enrol and offboard users.
	Admin Role = 1 + iota
	// User may found a circle in that user's name.
	User
	// Auditor may look. No release takes a record under its certificate.
	Auditor
	// Helpdesk may look, and evict devices.
	Helpdesk
)

var roles = map[Role]struct {
	name          string
	rank, perHour int
}{User: {"user", 0, 0}, Auditor: {"auditor", 1, 0}, Helpdesk: {"helpdesk", 2, 5}, Admin: {"admin", 3, 25}}

func (r Role) String() string { return roles[r].name }

// ParseRole returns the role of an auditor, a helpdesk or an admin.
func ParseRole(name string) (Role, error) {
	for r := range roles {
		if r != User && r.String() == name {
			return r, nil
		}
	}
	return 0, fmt.Errorf("%q is no role: choose auditor, helpdesk or admin", name)
}

// Covers reports whether r may do all that an auditor, a helpdesk or an admin may.
func (r Role) Covers(need Role) bool { return roles[r].rank >= max(roles[need].rank, 1) }

// PerHour is how many devices and people a limited key may remove in an hour, with no second admin.
func (r Role) PerHour() int { return roles[r].perHour }

// Limited reports whether c expires, and is held to its role's PerHour.
// The first admin's certificate is not, nor any from before there were roles.
func (c *Cert) Limited() bool { return c.Expires != 0 }

const tagOpen, tagUntil, tagClose = " ⟨", " until ", "⟩"

// signedAs returns the role and the name that c's bytes have.
func (c *Cert) signedAs() (Role, string) {
	if !c.Limited() {
		return c.Role, c.Name
	}
	name := c.Name + tagOpen + c.Role.String() + tagUntil + time.Unix(c.Expires, 0).UTC().Format(time.RFC3339) + tagClose
	if c.Role == Helpdesk {
		return Admin, name
	}
	return c.Role, name
}

// readTag reverses signedAs. A name that signedAs cannot have made is only a name.
func (c *Cert) readTag() {
	at := strings.LastIndex(c.Name, tagOpen)
	if at <= 0 {
		return
	}
	word, date, _ := strings.Cut(strings.TrimSuffix(c.Name[at+len(tagOpen):], tagClose), tagUntil)
	role, roleErr := ParseRole(word)
	expires, dateErr := time.Parse(time.RFC3339, date)
	tagged := Cert{Role: role, Name: c.Name[:at], Expires: expires.Unix()}
	if signed, name := tagged.signedAs(); roleErr == nil && dateErr == nil && signed == c.Role && name == c.Name {
		c.Role, c.Name, c.Expires = tagged.Role, tagged.Name, tagged.Expires
	}
}
