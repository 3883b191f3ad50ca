package repair

import (
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
)

// A Verdict says what to do about a version whose bytes another has too.
//
// Either may be a thief's, which an undo will remove. So the duplicate is never struck: its
// author says it again with the content that is kept. It leaves history early only if the two
// have different authors, of whom one is then honest.
type Verdict uint8

// The verdicts. Before acting on the last two, a device that has both compares their bytes.
const (
	Leave Verdict = iota
	Wait
	Share
	Expire
)

// A Duplicate is such a version, and what is known of it.
type Duplicate struct {
	Keep, Drop *folder.Version
	// Shown is whether Drop is, and Here whether its content is on this disk.
	Shown, Here bool
	// ByMember says that Drop's author is still a member.
	ByMember bool
}

// Judge is for a Keep that is shown.
func (d Duplicate) Judge(book *copies.Book) Verdict {
	switch {
	case d.Drop.Kind == folder.Stub, d.Shown && !d.ByMember, !d.Shown && (!d.Drop.EchoedByAuthor() || d.Keep.Author == d.Drop.Author):
		return Leave
	case d.Shown && (d.Drop.Author != book.Self || !d.Here),
		!book.Content.Has(d.Keep.Dot) || len(book.Holders(d.Keep.Dot)) < min(2, len(book.Peers)+1):
		return Wait
	case d.Shown:
		return Share
	}
	return Expire
}
