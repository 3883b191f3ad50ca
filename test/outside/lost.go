package outside

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockbox/test/trace"
)

// giveUpLost does what the manual asks for a file whose every copy went with two
// devices: it brings back an earlier version, or deletes it. That is not among the
// changes, so the judge takes the file for lost, and decides whether it could be.
func (r *run) giveUpLost() {
	const abandonWithin = 30 * time.Second // by the product itself, if it was never synced
	m := r.members[0]
	// The first sync may fail at once, for an unsynced change, before a lost file is known to be so.
	for range 2 {
		if r.devicesLost() < 2 || r.trySync(m, abandonWithin).Outcome == trace.OK {
			return
		}
		r.giveUpListed(m)
	}
}

func (r *run) giveUpListed(m *machine) {
	// Each step can rename conflict copies, under any of a file's names, so it lists them anew.
	r.world.Eventually("no lost file is left", func() error {
		lost := m.lostFiles()
		if len(lost) == 0 {
			return nil
		}
		r.giveUp(m, lost[0])
		return fmt.Errorf("%s has no copy", lost[0].Path)
	})
}

func (m *machine) lostFiles() (entries []entry) {
	m.JSON(&entries, "ls", "-R")
	return slices.DeleteFunc(entries, func(e entry) bool { return e.Type != "file" || e.Copies > 0 || e.Ignored })
}

func (r *run) giveUp(m *machine, e entry) {
	s := trace.Salvage{Span: r.since(r.now()), File: trace.File{Item: trace.Item{Path: cmp.Or(e.ConflictOf, e.Path)}, Name: e.Path}}
	for _, member := range r.members {
		s.Versions = append(s.Versions, member.revisions(s.File.Path)...)
	}
	// History also lists the file's present conflict copies, which are no earlier version of it.
	earlier := slices.IndexFunc(s.Versions, func(v trace.Revision) bool { return !v.Current && v.Outcome == trace.OK })
	s.Restored = e.ConflictOf == "" && earlier >= 0
	if r.trace.Salvages = append(r.trace.Salvages, s); s.Restored {
		// Each member has a history of its own.
		holder := r.members[slices.IndexFunc(r.members, func(h *machine) bool { return h.Name == s.Versions[earlier].Node })]
		holder.Run("restore", e.Path, "--wait", "saved")
		r.trace.Salvages[len(r.trace.Salvages)-1].File.Sum = sum([]byte(holder.Run("cat", e.Path)))
		r.world.Eventually(m.Name+" shows the restored file", func() error {
			if slices.Contains(m.lostFiles(), e) {
				return fmt.Errorf("%s has no copy", e.Path)
			}
			return nil
		})
	} else {
		m.Run("rm", e.Path, "--wait", "saved") // It may follow another lost file, and sync only once that has gone too.
	}
}

// revisions tries to read every version in a file's history.
func (m *machine) revisions(path string) (all []trace.Revision) {
	var versions []struct {
		Version, Device string
		Local, Current  bool
	}
	m.get(&versions, "history/"+path)
	for _, v := range versions {
		a := m.request(http.MethodGet, "files/"+path, "version="+v.Version, "", nil)
		read := trace.Revision{Node: m.Name, ID: v.Version, Author: v.Device, Local: v.Local, Current: v.Current, Outcome: a.outcome}
		if a.outcome == trace.OK {
			read.Sum, read.Marks = sum(a.body), markPattern.FindAllString(string(a.body), -1)
		}
		all = append(all, read)
	}
	return all
}
