package mount

import (
	"path"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/stale"
	"lockbox/internal/rules/unit"
)

// Version control's own record of the files that it has read syncs with them. So it may know a file that nothing here has read.

// trackerState has the bytes of the last such record, since one command asks about many files.
type trackerState struct {
	of   version
	data []byte
}

// consultTracker is called before a process changes n. If that is version control, and has n on record, it has read n.
func (s *seen) consultTracker(by life, n *node) {
	if !n.foreign || n.kind != folder.File || !n.attached() || !s.remembers(by) || n.owned() {
		return
	}
	tool := unit.ToolOf(s.programs.process(by.id()).name)
	file := unit.Worked{Size: n.stored.size, MTime: time.Unix(0, n.mtime), Bytes: func() ([]byte, bool) { return s.smallFile(n.stored, n.spot) }}
	for at := range n.lineage {
		file.Path = path.Join(at.name, file.Path)
		if e, err := at.parent.dir.view.Stat(s.ctx, tool.Tracker); err != nil {
			continue
		} else if e.IsDir() && tool.HasOnRecord(file, trackerDir{s, spot{at.parent, tool.Tracker}}) {
			s.opened.set(sighting{version: n.stored, day: lasting, by: by}, n.keys()...)
		}
		return
	}
}

func (s *seen) smallFile(v version, at spot) ([]byte, bool) {
	if v.size > stale.MaxCompared {
		return nil, false
	}
	return s.source(at, v)(v.content())
}

// A trackerDir reads a directory such as .git.
type trackerDir struct {
	s  *seen
	at spot
}

func (d trackerDir) stat(name string) (folder.Entry, bool) {
	e, err := d.at.parent.dir.view.Stat(d.s.ctx, path.Join(d.at.name, name))
	return e, err == nil && e.Kind == folder.File
}

func (d trackerDir) Has(name string) bool {
	_, ok := d.stat(name)
	return ok
}

func (d trackerDir) Read(name string) []byte {
	e, ok := d.stat(name)
	if !ok {
		return nil
	}
	if last := &d.s.tracker; last.data == nil || !last.of.sameBytes(&e) {
		last.of = versionOf(&e)
		last.data, _ = d.s.smallFile(last.of, spot{d.at.parent, path.Join(d.at.name, name)})
	}
	return d.s.tracker.data
}
