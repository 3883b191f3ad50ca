package files

import (
	"slices"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

// Result says what a change did. The change is visible here at once; Wait says
// when it is safe.
type Result struct {
	// Entry is what the change left at its path, if it wrote a single one.
	Entry    Entry
	Replaced []folder.VersionID
	Receipts []Receipt
	// Files and Bytes count the files and links written, and Ignored those of them
	// that stay on this device.
	Files, Ignored int
	Bytes          int64
	// Undone is the report of Undo.
	Undone []folder.Undone
}

// A Receipt stands for a part of a change on its way to being safe.
type Receipt struct {
	*replica.Receipt
	private *replica.Replica
}

// Ignored reports whether that part stays on this device.
func (r Receipt) Ignored() bool { return r.private != nil }

// Absence returns a Result to wait on for a name that was not there to delete. Whatever took it away may not be synced yet.
func (f *Folder) Absence() Result {
	return Result{Receipts: []Receipt{{Receipt: f.shared.r.NamesBarrier()}}}
}

// Latest returns the receipts of a change, after those of earlier ones that they do
// not cover. What is ignored reaches the disk apart from what is shared.
func Latest(earlier, change []Receipt) []Receipt {
	for _, r := range earlier {
		if !slices.ContainsFunc(change, func(c Receipt) bool { return c.private == r.private }) {
			change = append(slices.Clip(change), r)
		}
	}
	return change
}

func (res *Result) add(more *Result) {
	res.Replaced = append(res.Replaced, more.Replaced...)
	res.Receipts = append(res.Receipts, more.Receipts...)
	res.Files += more.Files
	res.Ignored += more.Ignored
	res.Bytes += more.Bytes
}

func (res *Result) count(m *folder.Meta) {
	if (m.Kind == folder.File || m.Kind == folder.Symlink) && !m.Incidental() {
		res.Files++
		res.Bytes += m.Content.Size
	}
}
