package drafts

import (
	"context"
	"path"
	"slices"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// A site is a name that a draft's file has or had, and what is there now.
type site struct {
	dir  *files.Folder
	name string
	now  files.Entry
	// guessed says that it has the base, but may be another file.
	guessed bool
}

func hasBytes(e *files.Entry, ref content.Ref) bool {
	return e.Kind == folder.File && e.Content.Sum == ref.Sum && e.Content.Size == ref.Size
}

// locate returns the name that has the draft's base. Failing that, it is one that has
// some later version of the file, or else the one that it was written under.
func (d *leftover) locate(ctx context.Context) (site, error) {
	s := &d.state
	sites := []site{{dir: d.folder.In(s.Dir), name: s.Name}}
	if s.File != (folder.FileID{}) {
		names, err := d.folder.NamesOf(ctx, s.File)
		if err != nil {
			return site{}, err
		}
		for _, l := range names {
			sites = append(sites, site{dir: d.folder.In(l.Parent), name: l.Name})
		}
	}
	if parent, err := d.folder.Stat(ctx, path.Join("/", s.Path, "..")); s.Path != "" && err == nil && parent.IsDir() {
		byPath := site{dir: d.folder.In(parent.Dir), name: s.Name}
		if _, err := sites[0].dir.Stat(ctx, ""); files.HasNoPlace(err) { // Joining again can give a directory another id.
			sites[0] = byPath
		}
		sites = append(sites, byPath)
	}
	for i := range sites {
		var err error
		at := &sites[i]
		if at.now, err = at.dir.Stat(ctx, at.name); err != nil && !files.HasNoPlace(err) {
			return site{}, err
		} else if hasBytes(&at.now, s.Base) {
			return *at, nil
		}
	}
	if i := slices.IndexFunc(sites, func(at site) bool { return at.now.Kind == folder.File }); i >= 0 {
		return sites[i], nil
	} else if s.Path == "" && s.Base.Size > 0 {
		return d.search(ctx, sites[0])
	}
	return d.heirOf(ctx, sites[0]), nil
}

// heirOf returns the name that the draft's file has been renamed over, if that still has the base, and otherwise own.
func (d *leftover) heirOf(ctx context.Context, own site) site {
	s := &d.state
	heir, _ := d.folder.HeirOf(ctx, s.File) // Any failure leaves the draft its own name, where it replaces nothing.
	if heir == (folder.FileID{}) {
		return own
	}
	names, _ := d.folder.NamesOf(ctx, heir)
	for _, l := range names {
		at := site{dir: d.folder.In(l.Parent), name: l.Name}
		if at.now, _ = at.dir.Stat(ctx, at.name); hasBytes(&at.now, s.Base) {
			return at
		}
	}
	return own
}

// search is for a draft that says nothing of its file but a name that leads nowhere, as one of
// format 3 may. It looks through the folder for the base, and otherwise returns own.
func (d *leftover) search(ctx context.Context, own site) (site, error) {
	s := &d.state
	if source, err := own.dir.OpenBytes(ctx, own.name, s.Base.Sum); err == nil {
		return own, source.Close()
	}
	var found []site
	err := d.folder.Walk(ctx, "", true, func(e files.Entry, _ files.Presence) error {
		if hasBytes(&e, s.Base) && e.Ignored == s.Ignored {
			found = append(found, site{dir: d.folder.In(e.Parent), name: e.Name, now: e, guessed: true})
		}
		return nil
	})
	if err != nil || found == nil {
		return own, err
	}
	named := slices.DeleteFunc(slices.Clone(found), func(at site) bool { return at.name != s.Name })
	if len(named) == 0 {
		return found[0], nil
	}
	_, err = own.dir.Stat(ctx, "")
	named[0].guessed = len(named) > 1 || !files.HasNoPlace(err)
	return named[0], nil
}

// leaveUnit moves at up to the nearest directory that is in no unit.
func (at *site) leaveUnit(ctx context.Context) {
	for range folder.MaxDepth {
		e, err := at.dir.Stat(ctx, "")
		if _, inUnit := at.dir.Use(at.name); !inUnit || err != nil || e.Dir == (folder.DirID{}) {
			return
		}
		at.dir = at.dir.In(e.Parent)
	}
}

// path goes from the root, which stands in for a directory that is gone.
func (at *site) path(ctx context.Context) string {
	name := at.name
	for dir, depth := at.dir, 0; depth < folder.MaxDepth; depth++ {
		e, err := dir.Stat(ctx, "")
		if err != nil {
			return at.name
		} else if e.Dir == (folder.DirID{}) {
			break
		}
		name, dir = path.Join(e.Name, name), dir.In(e.Parent)
	}
	return name
}
