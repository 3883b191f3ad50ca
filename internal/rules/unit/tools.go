package unit

import (
	"slices"
	"strings"
)

// A Tool is a program that keeps one of the Trackers. It remembers, from one run to the next, which version
// of each file it has read, and checks that before it replaces it. The zero Tool is any other program.
type Tool struct {
	Tracker string
	// Remakes says that it saves a file by deleting it and making another.
	Remakes bool
	// Entrance is the file that it opens first in a unit, if it then works there with no lock.
	Entrance string

	commands, visits []string
	ignoreFile       string
}

var tools = [...]Tool{
	{
		Tracker: ".git", Remakes: true, Entrance: "HEAD", commands: []string{"git"},
		visits: []string{"checkout", "switch", "bisect", "rebase"}, ignoreFile: ".gitignore",
	},
	{Tracker: ".hg", commands: []string{"hg", "chg", "rhg", "thg"}},
	{Tracker: ".svn", commands: []string{"svn"}},
}

// ToolOf describes the program whose process has a name. That may end in its job, as in chg[worker/7].
func ToolOf(name string) Tool {
	command, _, _ := strings.Cut(name, "[")
	for _, tool := range tools {
		if slices.Contains(tool.commands, command) {
			return tool
		}
	}
	return Tool{}
}

// IsTracker reports whether a Tool keeps the units of a kind.
func (k Kind) IsTracker() bool { return k == git || k == mercurial || k == subversion }

// IsKeptBy reports whether a process's name is that of the program of a kind's units. A new one has no marker to show that by.
func (k Kind) IsKeptBy(name string) bool {
	if k.IsTracker() {
		return slices.Contains(table[k].names, ToolOf(name).Tracker)
	}
	return k == borg && name == "borg" || k == restic && name == "restic"
}

// Visits reports whether some arguments have it put another commit in place for a time.
func (t Tool) Visits(arguments []string) bool {
	return slices.ContainsFunc(arguments, func(word string) bool { return slices.Contains(t.visits, word) })
}

// IsIgnoreFile reports whether a Tool keeps rules under a name, to which the folder's own may be a link.
func IsIgnoreFile(name string) bool {
	return name != "" && slices.ContainsFunc(tools[:], func(t Tool) bool { return t.ignoreFile == name })
}
