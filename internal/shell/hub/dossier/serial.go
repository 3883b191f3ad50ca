package dossier

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// maxClaims allows for a disk that outlives a few machines.
const maxClaims = 4

// A Claim is a serial number that a device has given as its machine's.
type Claim struct {
	_      struct{} `cbor:",toarray"`
	Serial string
	// First and Last are the stamps at which it first and last became the device's number.
	First, Last int64
}

var (
	serialForm = regexp.MustCompile(`^[ -~]{4,64}$`)
	// Most placeholders are words, or zeros. These are the others.
	placeholder = regexp.MustCompile(`^(SYS-)?0?1234(56?7?8?9?0?)?(ABCDEF)?$|^1+$|^9+$|SERIAL|DEFAULT|O\.E\.M`)
)

// Serial returns a serial number in the form in which it is compared, or "" for one that names no machine.
func Serial(text string) string {
	text = strings.ToUpper(strings.TrimSpace(text))
	if !serialForm.MatchString(text) || placeholder.MatchString(text) || strings.Trim(text, "0FX-_. ") == "" ||
		!strings.ContainsAny(text, "0123456789") && (strings.ContainsAny(text, " /_") || slices.Contains([]string{"NONE", "NULL", "UNKNOWN", "INVALID", "EMPTY", "STANDARD"}, text)) {
		return ""
	}
	return text
}

// AllClaims is Claims for a condition that may be nil, as in the methods below.
func (c *Condition) AllClaims() []Claim {
	if c == nil {
		return nil
	}
	return c.Claims
}

// Serial returns the number that the device gave last, if any.
func (c *Condition) Serial() string { return latest(c.AllClaims()).Serial }

// HasClaimed reports whether the device is known ever to have given a number.
func (c *Condition) HasClaimed(serial string) bool {
	return slices.ContainsFunc(c.AllClaims(), func(claim Claim) bool { return claim.Serial == serial })
}

// Claiming returns the claims as they are once the device has given a number, which may be empty.
func (c *Condition) Claiming(serial string, stamp int64) []Claim {
	last := latest(c.AllClaims())
	if serial == "" || serial == last.Serial {
		return c.AllClaims()
	}
	stamp = max(stamp, last.Last+1)
	return mergeClaims(c.AllClaims(), []Claim{{Serial: serial, First: stamp, Last: stamp}})
}

func latest(claims []Claim) (last Claim) {
	for i, claim := range claims {
		if i == 0 || claim.Last >= last.Last {
			last = claim
		}
	}
	return last
}

// mergeClaims keeps the earliest claims and the latest, so a thief cannot shed a number by giving many.
func mergeClaims(held, told []Claim) (kept []Claim) {
	if len(told) == 0 || len(told) > maxClaims || slices.Equal(held, told) {
		return held
	}
	all := slices.Concat(held, told)
	slices.SortFunc(all, func(a, b Claim) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Serial, b.Serial)) })
	for _, claim := range all {
		if i := slices.IndexFunc(kept, func(k Claim) bool { return k.Serial == claim.Serial }); i >= 0 {
			kept[i].Last = max(kept[i].Last, claim.Last)
		} else if claim.Serial != "" && claim.Serial == Serial(claim.Serial) {
			kept = append(kept, claim)
		}
	}
	if len(kept) > maxClaims {
		return append(kept[:maxClaims-1], latest(kept[maxClaims-1:]))
	}
	return kept
}

// withClaims returns c, or a copy of it, with the claims of two conditions.
func (c *Condition) withClaims(held, told *Condition) *Condition {
	kept := mergeClaims(held.AllClaims(), told.AllClaims())
	if c == nil || slices.Equal(kept, c.Claims) {
		return c
	}
	next := *c
	next.Claims = kept
	return &next
}
