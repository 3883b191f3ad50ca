package folder

import (
	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
)

// A Tree is built in layers. Each embeds the one below, so it can call down and
// never up.

// records stores the versions, and says which state each is in.
type records struct {
	// Each version is in one of these four sets. They and the next two are for
	// reading only.
	Waiting, Shown, Past, Stubs causal.Set
	// Strikes has the stubs that never had a body.
	Strikes causal.Set
	// Files has the shown versions that give files and links their bytes: the edits, and the moves
	// of a file that has none.
	Files causal.Set

	// Kept has the past versions that a unit's view still has. They must not expire.
	Kept causal.Set

	// Waivers has the strikes that are waivers, until the owner removes them.
	Waivers causal.Set

	rows  *table.Table
	hooks Hooks
	now   int64
	crowd int // MaxCrowd, but for tests
	// lingering has the replaced versions that may be in rows which Settle has yet to
	// change. miscounted is set once one has lost the Meta by which it was counted.
	lingering  map[causal.Dot]bool
	miscounted bool
	// hasInodes spares a folder that has never had a hard link the search for them.
	hasInodes bool
	news      news
}

// lineage knows what has replaced a version, by name or by a cut, and what keeping
// it costs.
type lineage struct {
	records
	withholding
}

// naming says what the folder shows under each name, and tells watchers when that
// changes.
type naming struct {
	lineage
	// Directories are few, so they stay in memory.
	dirs  map[DirID]*dir
	root  *dir
	twins int // names that two directories have in one parent
	units units

	lastLinked foundLinks

	tally    tally
	watchers []*func(DirID, string)
	noted
}

// placing puts each directory in its parent, and breaks cycles.
type placing struct {
	naming
	spare     []dir
	unsaved   []*dir
	orphans   bool
	revivable []*dir
}

// Tree holds a folder's versions. It gives them effect, and so keeps the view up to
// date.
type Tree struct {
	placing
	backlog   backlog
	order     uint64
	chores    causal.Set
	unnamed   causal.Set // see noteUnnamed
	returns   returns
	unsplit   map[FileID]bool
	splitsDue bool // as in split_late.go
	vacated   map[Link]vacancy
	ids       idSource
	// refillsReviewed is as in moved_dir.go, and refillCost is for ReviewCost.
	refillsReviewed bool
	refillCost      int
}
