package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/unit"
)

// A WholeUnit says that a directory of an import is a unit, and that the items under it are all that
// it has. They are saved together once the import has ended well, in place of all that is there.
type WholeUnit struct {
	Kind unit.Kind
	// Choose, if set, is shown what is under the directory and what is to be, by their paths in the folder.
	// now is nil if there is no such directory. It returns Replace, KeepBoth or Drop, and may be asked again.
	// It may change the attributes in next, and give a file there the content of the one in now.
	Choose func(now, next map[string]*Entry) Choice
	// Done, if set, is called once the last choice has been followed.
	Done func()
	// Lacks, if set, is asked at the end whether an item has been left out. Nothing of the unit is saved then.
	Lacks func() bool
	// Ignored is set by the import if the unit stays on this device.
	Ignored bool
}

// IsLook reports whether looks rewrite the file at a path below top. It may be in another unit there.
func (u *WholeUnit) IsLook(f *Folder, top, at string) bool {
	use, _ := f.Use(at)
	return use.Look || u.Kind.Use(strings.TrimPrefix(at, top+"/")).Look
}

// TakesWhole reports whether a unit can be imported whole at path. That is not so inside another
// unit, or where there is anything but a unit, or the rules that have gone ahead of one.
func (f *Folder) TakesWhole(path string) bool {
	e, err := f.shared.stat(path)
	_, inside := f.Use(path)
	return !inside && (err != nil || f.KindOf(&e) != unit.None || e.IsDir() && path != "" && f.shared.hasOnlyRules(path))
}

// hasOnlyRules reports whether a directory has no file but rules, and what they link to beside them.
func (l *layer) hasOnlyRules(dir string) bool {
	entries, err := l.list(dir)
	rules, _ := l.stat(path.Join(dir, ignore.FileName)) // There may be none.
	return err == nil && !slices.ContainsFunc(entries, func(e Entry) bool {
		if e.IsDir() {
			return !l.hasOnlyRules(path.Join(dir, e.Name))
		}
		return e.Name != ignore.FileName && e.Name != rules.Target()
	})
}

// unitImports has the units of an import, by their paths. The batch whose turn it is fills them.
type unitImports struct {
	tops   map[string]*unitImport
	leases []*replica.Lease // of the batches that have sealed their files
}

type unitImport struct {
	*WholeUnit
	top     string
	entries map[string]folder.UnitEntry
	misfit  bool // One of its items has found no place.
}

// find returns the unit that a path is in, or nil.
func (us *unitImports) find(at string) *unitImport {
	for end := len(at); len(us.tops) > 0 && end > 0; end = strings.LastIndexByte(at[:end], '/') {
		if u := us.tops[at[:end]]; u != nil {
			return u
		}
	}
	return nil
}

// unitAt returns the unit, synced or ignored, that a path is in, or nil.
func (s *splitImport) unitAt(at string) *unitImport {
	u := s.shares.units.find(at)
	if u == nil && s.ignores != nil {
		u = s.ignores.units.find(at)
	}
	return u
}

// surround reports whether litter at a path is in one of the units, or in the working tree of one.
func (us *unitImports) surround(at string) bool {
	if len(us.tops) == 0 || !ignore.IsLitter(at) {
		return false
	}
	for dir := at; dir != path.Dir(dir); {
		dir = path.Dir(dir)
		if slices.ContainsFunc(unit.Trackers(), func(name string) bool { return us.tops[path.Join(dir, name)] != nil }) {
			return true
		}
	}
	return us.find(at) != nil
}

// claim returns the unit that an item is in or begins, or nil. One that has followed a rename is no part of a unit at its source.
func (us *unitImports) claim(item *Item) *unitImport {
	u := us.find(item.Path)
	if item.Alone {
		return nil
	} else if u == nil && item.Unit != nil {
		u = &unitImport{WholeUnit: item.Unit, top: item.Path, entries: map[string]folder.UnitEntry{}}
		if us.tops == nil {
			us.tops = map[string]*unitImport{}
		}
		us.tops[u.top] = u
	}
	return u
}

func (u *unitImport) within(at string) string { return strings.TrimPrefix(at[len(u.top):], "/") }

// gather takes the items of units out of a sealed batch, and reports whether there were any. It gives
// each copy of such an item its content.
func (im *importer) gather(b *batch) (some bool, err error) {
	b.items = slices.DeleteFunc(b.items, func(p pending) bool {
		if p.unit == nil {
			return false
		}
		if im.units.fillCopy(&p); p.copyOf != "" && err == nil {
			err = im.l.view(func(t *folder.Tree) error { return p.takeCopy(t.At(im.l.dir).Plan(nil, 0)) })
		}
		name := p.unit.within(p.path)
		some, p.unit.entries[name] = true, folder.UnitEntry{Path: name, IsDir: p.dir, Write: p.write}
		return true
	})
	for i := range b.items {
		im.units.fillCopy(&b.items[i])
	}
	return some, err
}

func (us *unitImports) fillCopy(p *pending) {
	if p.original == nil {
		return
	}
	if e, ok := p.original.entries[p.original.within(p.copyOf)]; ok && !e.IsDir {
		p.copyOf, p.write.Content, p.write.Target = "", e.Content, e.Target
	}
}

var errUnitLacks = fmt.Errorf("it is left as it was, since one of its files cannot be saved: %w", syscall.EINVAL)

// saveUnits is called once the importer has been drained.
func (im *importer) saveUnits(f *Folder) error {
	for _, top := range slices.Sorted(maps.Keys(im.units.tops)) {
		u, err := im.units.tops[top], errUnitBusy
		if u.misfit || u.Lacks != nil && u.Lacks() {
			err = errUnitLacks
		}
		for try := 0; try < unitTries && errors.Is(err, errUnitBusy); try++ {
			var res Result
			res, err = u.save(im.ctx, f, im.l)
			im.res.add(&res)
		}
		if err == nil && u.Done != nil {
			u.Done()
		} else if err != nil {
			if err = im.misfits.add(top, pathError("save", top, err)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (us *unitImports) close() {
	for _, lease := range us.leases {
		lease.Release()
	}
}

// sorted returns the entries, with any directories that the import has left out.
func (u *unitImport) sorted() (entries []folder.UnitEntry) {
	for _, name := range slices.Collect(maps.Keys(u.entries)) {
		for dir := path.Dir(name); dir != "." && !u.entries[dir].IsDir; dir = path.Dir(dir) {
			u.entries[dir] = folder.UnitEntry{Path: dir, IsDir: true}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(u.entries)) {
		entries = append(entries, u.entries[name])
	}
	return entries
}

// present returns what a layer has under the top, and its state.
func (u *unitImport) present(ctx context.Context, f *Folder, l *layer) (now map[string]*Entry, state unit.Stamp, err error) {
	top, err := l.stat(u.top)
	if u.Ignored && err == nil {
		top, err = f.Stat(ctx, u.top) // A walk needs the id under which the folder shows it.
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, replica.ErrCatchingUp) || err == nil && !top.IsDir() {
		return nil, state, nil
	} else if err != nil {
		return nil, state, err
	}
	entries, state, err := f.listUnit(ctx, &top)
	now = make(map[string]*Entry, len(entries))
	for i := range entries {
		if entries[i].Ignored == u.Ignored {
			now[entries[i].Path] = &entries[i]
		}
	}
	return now, state, err
}

func (u *unitImport) choose(now map[string]*Entry, entries []folder.UnitEntry) Choice {
	if u.Choose == nil {
		return Replace
	}
	next := make(map[string]*Entry, len(entries))
	for i := range entries[1:] {
		e := &entries[1+i]
		at := u.top + "/" + e.Path
		next[at] = &Entry{Meta: e.Meta(0), Path: at}
	}
	choice := u.Choose(now, next)
	for i := range entries[1:] {
		e := &entries[1+i]
		chosen := next[u.top+"/"+e.Path]
		if chosen.Content != e.Content || chosen.Target() != e.Target {
			e.Write = folder.Write{Content: chosen.Content, Target: chosen.Target()}
		}
		e.Attrs = Attrs{Mode: &chosen.Mode, MTime: &chosen.MTime, Xattrs: map[string][]byte{}}
		maps.Copy(e.Xattrs, chosen.Xattrs())
	}
	return choice
}

func (u *unitImport) findMeanings(f *Folder, now map[string]*Entry, entries []folder.UnitEntry) {
	for i := range entries {
		if e := &entries[i]; u.IsLook(f, u.top, u.top+"/"+e.Path) {
			e.Meaning = f.MeaningOf(new(e.Meta(0)))
			if old := now[u.top+"/"+e.Path]; old != nil {
				e.OldMeaning = f.MeaningOf(&old.Meta)
			}
		}
	}
}

// maxInPlace is the most entries that one change to a unit's directory may have, or an eighth of a large
// one. They enter the folder in one step, where a new directory does so bit by bit.
const maxInPlace = 256

func (u *unitImport) save(ctx context.Context, f *Folder, l *layer) (Result, error) {
	entries := u.sorted()
	now, state, err := u.present(ctx, f, l)
	if err != nil {
		return Result{}, err
	}
	u.findMeanings(f, now, entries)
	weighed := now
	old, _ := l.stat(u.top) // There may be none.
	onlyRules := now != nil && !u.Ignored && f.KindOf(&old) == unit.None && l.hasOnlyRules(u.top)
	if onlyRules { // They have gone ahead, and are no side of a conflict.
		weighed = nil
	}
	choice := u.choose(weighed, entries)
	if choice == Drop {
		return Result{}, nil
	} else if onlyRules {
		u = u.keeping(now, entries)
		entries = u.sorted()
	} else if rules := rulesAmong(now); len(rules) > 0 { // A new directory would lack them.
		u = u.keeping(rules, entries)
		entries = u.sorted()
	}
	d := u.compare(now, entries)
	small := len(d.written)+len(d.removed) <= max(maxInPlace, len(entries)/8)
	inPlace := now != nil && choice == Replace && !d.clash && small
	res, err := l.apply(lane.Bulk, "", func(p *folder.Plan) error {
		if current, _ := p.UnitState(u.top); now != nil && !sameState(current, state) {
			return errUnitBusy
		} else if inPlace {
			return d.plan(p, u.top)
		} else if onlyRules {
			if err := p.RemoveToo(u.top); err != nil {
				return err
			}
		}
		return p.PutUnit(u.top, entries, f.shared.r.Self(), now != nil && choice == Replace)
	})
	if res.Entry = (Entry{}); err == nil && choice == KeepBoth && old.IsDir() && !u.Ignored {
		err = f.ignored.KeepAt(u.top, old.Dir)
	}
	return res, err
}

// rulesAmong returns the rules files of some entries, and what they link to.
func rulesAmong(entries map[string]*Entry) map[string]*Entry {
	rules := map[string]*Entry{}
	for at, e := range entries {
		if path.Base(at) != ignore.FileName {
			continue
		}
		for e != nil && !e.IsDir() && rules[at] == nil {
			rules[at], at = e, path.Join(path.Dir(at), e.Target())
			e = entries[at]
		}
	}
	return rules
}

// keeping returns an import of some entries, and of those in now that they lack.
func (u *unitImport) keeping(now map[string]*Entry, entries []folder.UnitEntry) *unitImport {
	all := *u
	all.entries = map[string]folder.UnitEntry{}
	for i := range entries {
		all.entries[entries[i].Path] = entries[i]
	}
	for _, at := range slices.Sorted(maps.Keys(now)) {
		e, name := now[at], u.within(at)
		if _, taken := all.entries[name]; !taken && all.entries[u.within(path.Dir(at))].IsDir {
			attrs := Attrs{Mode: &e.Mode, MTime: &e.MTime, Xattrs: e.Xattrs()}
			all.entries[name] = folder.UnitEntry{Path: name, IsDir: e.IsDir(), Write: folder.Write{Content: e.Content, Target: e.Target(), Attrs: attrs}}
		}
	}
	return &all
}

// A difference is what turns one state of a unit into another.
type difference struct {
	written []folder.UnitEntry
	removed []string
	kept    []*folder.Version
	clash   bool // A directory takes the place of a file, or the reverse.
}

func (u *unitImport) compare(now map[string]*Entry, entries []folder.UnitEntry) (d difference) {
	for i := range entries[1:] {
		e := &entries[1+i]
		old := now[u.top+"/"+e.Path]
		if old == nil || old.Content != e.Content || old.Target() != e.Target || !e.Describe(&old.Meta) {
			d.written = append(d.written, *e)
		} else if old.Version != nil {
			d.kept = append(d.kept, old.Version)
		}
		d.clash = d.clash || old != nil && old.IsDir() != e.IsDir
	}
	stays := func(at string) bool {
		_, ok := u.entries[u.within(at)]
		return ok || path.Base(at) == ignore.FileName // Rules are saved ahead of the rest.
	}
	for _, at := range slices.Sorted(maps.Keys(now)) {
		if !stays(at) && stays(path.Dir(at)) {
			d.removed = append(d.removed, at)
		}
	}
	d.written = append(d.written, entries[0])
	return d
}

func (d *difference) plan(p *folder.Plan, top string) (err error) {
	for i := 0; i < len(d.written) && err == nil; i++ {
		if e := &d.written[i]; e.IsDir {
			err = p.MergeDir(path.Join(top, e.Path), e.Attrs)
		} else {
			err = p.Put(path.Join(top, e.Path), e.Write)
		}
	}
	for i := 0; i < len(d.removed) && err == nil; i++ {
		err = p.RemoveToo(d.removed[i])
	}
	p.Kept = append(p.Kept, d.kept...)
	return err
}
