// Package stakes says what an eviction would put at risk. Every way to evict, the owner's and the admin's,
// fills in what it knows and takes its warnings from here, so that none passes over a loss that another names.
package stakes

import (
	"fmt"
	"strings"

	"lockbox/internal/base/text"
)

// An Eviction is what is known of a device that is about to be evicted. Its names must be safe to print.
type Eviction struct {
	Name string
	// Standby says that it is the last of the keys by which its circle could be rescued. Staying then counts the members that have the folder.
	Standby bool
	// Reported says that the counts are the device's own word, as of its last contact with a hub.
	Reported bool
	// Sealed says that the eviction shuts the device's disk.
	Sealed bool

	// Alone are the files that no other device has, nor a depot.
	Alone Files
	// DepositsUntold says that Alone may include deposited files after all.
	DepositsUntold bool
	// Deposited counts the files that only the device and a depot have.
	Deposited int
	// Unheld are the files of which no holder is known.
	Unheld Files
	// Ignored counts the files that it does not sync.
	Ignored int
	// Partners are the devices that it counted on for second copies, and that are out, or go with it.
	Partners []string
	// Legacies has the work of removed devices that may be opened by no member afterwards.
	Legacies []Legacy
	// Staying counts the members that would be left.
	Staying int
	// Rescuable says that a standby would be too.
	Rescuable bool
}

// Files counts some, and may name a few.
type Files struct {
	Count int
	Paths []string
}

func (f Files) String() string { return text.Files(f.Count, f.Paths) }

// A Legacy is what a removed device has left in the depot, and no member has taken.
type Legacy struct {
	Author, AuthorID string
	// Readers are the devices that go, and can open it.
	Readers []string
	// Unsure says that a member which stays may be able to open it too.
	Unsure bool
}

// Losses has a sentence or two for each kind of file that the eviction puts at risk.
func (e Eviction) Losses() []string {
	losses := []string{}
	add := func(format string, args ...any) { losses = append(losses, fmt.Sprintf(format, args...)) }
	if e.Standby && e.Staying == 0 {
		add("No device of this circle has its files. Evicting the standby loses all that the hubs keep of them, for good: nothing undoes it.")
	}
	switch {
	case e.Alone.Count == 0:
	case e.DepositsUntold:
		add("At its last contact it had %s on no other device, and did not say how many of them are in the depot. %s", e.Alone, e.fate("the only copy of the rest"))
	case e.Reported:
		add("At its last contact it had %s on no other device. %s", e.Alone, e.fate("the only copy"))
	default:
		add("Only %s is known to hold %s. %s", e.Name, e.Alone, e.fate("the only copy"))
	}
	if e.Deposited > 0 {
		add("%s %s in the depot and on no other device. %s", e.has(), text.Count(e.Deposited, "file"), e.depositsFate())
	}
	if e.Unheld.Count > 0 {
		add("No member is known to hold %s, which may be on %s alone.", e.Unheld, e.Name)
	}
	if e.Ignored > 0 {
		add("%s %s, which no device syncs. %s", e.has(), text.Count(e.Ignored, "ignored file"), e.fate("the only copy"))
	}
	if len(e.Partners) > 0 && e.Staying > 0 {
		add("The members that stay may not have the files that it shared only with %s, which no count here includes. %s",
			strings.Join(e.Partners, " and "), e.fate("the last copy of those"))
	}
	for _, l := range e.Legacies {
		losses = append(losses, l.warning())
	}
	return losses
}

// Remainder warns if too few members would be left, and is otherwise empty.
func (e Eviction) Remainder() []string {
	switch {
	case e.Staying == 0 && e.Rescuable:
		return []string{"No member would be left, and no other device has the files. A rescue still gets those that the hubs keep."}
	case e.Staying == 0:
		return []string{"No member would be left, and no other device has the files."}
	case e.Staying == 1:
		return []string{"One member would be left, so files would have a single copy until another joins. If that member keeps only a cache, some may have none."}
	}
	return nil
}

func (e Eviction) has() string {
	if e.Reported {
		return "At its last contact it had"
	}
	return e.Name + " has"
}

func (e Eviction) fate(copies string) string {
	if e.Sealed {
		return "Evicting it seals " + copies + "."
	}
	return "Evicting it leaves " + copies + " there."
}

func (e Eviction) depositsFate() string {
	uncollected := e.fate("the only copy of whatever has not been collected")
	switch {
	case e.Staying == 0:
		return "No member will be left to open the depot. " + uncollected
	case len(e.Partners) > 0:
		return "The members that stay may be unable to open them. If so: " + uncollected
	}
	return "`lockbox recover`, on a device that stays, takes whatever no member has collected."
}

func (l Legacy) warning() string {
	only, lost, them, there := "Only", "is", "it", "there"
	if l.Unsure {
		only, lost = "Perhaps only", "would then be"
	}
	if len(l.Readers) > 1 {
		them, there = "them", "on one of them"
	}
	return fmt.Sprintf("%s %s can open the last work of %s, which %s lost with %s. If you can, run `lockbox recover %s` %s first.",
		only, strings.Join(l.Readers, " and "), l.Author, lost, them, text.ShortID(l.AuthorID), there)
}
