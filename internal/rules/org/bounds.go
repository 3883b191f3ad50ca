package org

import (
	"fmt"
	"strings"
	"time"

	"golang.org/x/mod/semver"

	"lockbox/internal/base/text"
)

// Bounded is the kind of notice in which the root key sets the fleet's Bounds.
const Bounded NoticeKind = 38

const (
	day = 24 * time.Hour
	// MaxAllowance is the longest that any home may keep its share on its disk.
	MaxAllowance = 90 * day
	// firstToSay is the first release that gives its version when it enters a circle or unlocks.
	firstToSay = "0.3.0"
	// firstToSync is the oldest release with which files are exchanged.
	firstToSync = "0.3.1"
	maxVersion  = 64
	// earlyVersion stands for a build of 0.2.1 or earlier that gives none which can be read.
	earlyVersion = "0.2.1-or-earlier"
)

// Bounds are what an organisation asks of all its devices.
type Bounds struct {
	_          struct{} `cbor:",toarray"`
	MaxOffline time.Duration
	MinVersion string // empty for none
}

// FleetBounds returns those of a notice of kind Bounded, or with nil those of a new organisation.
func (n *Notice) FleetBounds() Bounds {
	if n == nil {
		return Bounds{MaxOffline: MaxAllowance}
	}
	return *n.Bounds
}

// ParseBounds is ParsePolicy for a notice of kind Bounded.
func ParseBounds(data []byte, list *HubList) (*Notice, error) { return parseRule(Bounded, data, list) }

func tagged(version string) string { return "v" + strings.TrimPrefix(version, "v") }

// Check says why the bounds cannot be set.
func (b Bounds) Check() error {
	switch {
	case b.MaxOffline < 0 || b.MaxOffline > MaxAllowance || b.MaxOffline%time.Second != 0:
		return fmt.Errorf("the longest offline allowance must be whole seconds, and %s at most", span(MaxAllowance))
	case b.MinVersion == "":
	case len(b.MinVersion) > maxVersion || !semver.IsValid(tagged(b.MinVersion)):
		return fmt.Errorf("%.70q is not a version such as %s", b.MinVersion, firstToSay)
	case Bounds{MinVersion: firstToSay}.Outdates(b.MinVersion):
		return fmt.Errorf("the least version must be %s or later, since earlier releases do not give theirs when they unlock", firstToSay)
	}
	return nil
}

// Outdates reports whether a version is below the least. One that cannot be read is.
func (b Bounds) Outdates(version string) bool {
	return b.MinVersion != "" && semver.Compare(tagged(version), tagged(b.MinVersion)) < 0
}

// TooOldToSync reports whether a version names a release that is sent nothing but logs.
func TooOldToSync(version string) bool {
	return semver.IsValid(tagged(version)) && Bounds{MinVersion: firstToSync}.Outdates(version)
}

// EarlyVersion returns the version to note for a device whose protocol shows that it is of 0.2.1 or earlier.
func EarlyVersion(reported string) string {
	if TooOldToSync(reported) {
		return reported
	}
	return earlyVersion
}

// VersionRule words the least version, to follow "your organisation".
func (b Bounds) VersionRule() string {
	if b.MinVersion == "" {
		return "allows any version of Lockbox"
	}
	return "requires Lockbox " + b.MinVersion + " or later"
}

// OfflineRule words the longest allowance likewise.
func (b Bounds) OfflineRule() string {
	if b.MaxOffline == 0 {
		return "gives no offline allowances"
	}
	return "limits an offline allowance to " + span(b.MaxOffline)
}

func (b Bounds) String() string { return b.VersionRule() + ", and " + b.OfflineRule() }

func span(d time.Duration) string {
	if d%day == 0 {
		return text.Count(int(d/day), "day")
	} else if d%time.Hour == 0 {
		return text.Count(int(d/time.Hour), "hour")
	}
	return d.String()
}
