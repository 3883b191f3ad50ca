package foldersim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/unit"
	"lockbox/internal/shell/files"
)

// A hold is that of a program on a unit.
type hold struct {
	*replica.UnitHold
	dir   folder.DirID
	state string
}

// A user runs programs on one device of a town. Nothing else happens until they end.
type user struct {
	*town
	on *device
	// last is the result of the latest call, and made has the states that it has left.
	last   files.Result
	made   []string
	failed bool
}

// use runs a program, and may wait until its work is saved.
func (w *town) use(d *device, wait bool, program func(*user)) {
	if err := w.await(d.shared.Ready); err != nil {
		w.note("%s is not ready: %v", d.name, err)
		return
	}
	u := &user{town: w, on: d}
	if program(u); wait && u.made != nil {
		w.check(w.await(func(ctx context.Context) error {
			_, err := d.files.Wait(ctx, u.last, replica.Saved, 0)
			return err
		}))
		w.saved[d] = append(w.saved[d], u.made...)
	}
}

// do makes one call. meant does to a listing what that is meant to, which is how the oracle learns of states.
func (u *user) do(what string, meant func(listing), call func(context.Context, *files.Folder) (files.Result, error)) {
	if u.failed {
		return
	}
	before := u.list(u.on)
	after := maps.Clone(before)
	meant(after)
	ctx, cancel := context.WithTimeout(u.ctx, time.Minute) // It may need content, and no frame moves.
	defer cancel()
	var res files.Result
	err := u.call(func() (err error) {
		res, err = call(ctx, u.on.files.ForPrograms().By(1))
		return err
	}, func() { time.Sleep(tick) })
	if u.failed = err != nil; u.failed {
		u.note("%s: %s: %v", u.on.name, what, err)
	} else {
		u.note("%s: %s", u.on.name, what)
		u.last, u.made = res, u.follow(before.sides(), after.sides())
		shown := u.list(u.on).sides()
		for _, state := range u.made {
			if u.next[state] = append(u.next[state], state); !slices.Contains(shown.states(), state) {
				u.fail("undone: that should leave%s, and there is %q", state, shown)
			}
		}
		if h := u.holds[u.on]; h != nil {
			h.state = u.stateAt(u.on, h.dir)
		}
	}
	u.inspect(u.on)
}

// newSize returns one that no file has had. Some files are too large to come along with their headers.
func (u *user) newSize() int64 {
	u.lastSize++
	return u.lastSize + pick[int64](u.schedule, 0, 0, 0, 0, 0, 0, 20_000, 300_000)
}

func (u *user) write(name string, data []byte) {
	u.mkdir(path.Dir(name))
	u.do(fmt.Sprint("put ", name, " ", len(data)), func(l listing) { l[name] = int64(len(data)) },
		func(ctx context.Context, f *files.Folder) (files.Result, error) {
			return f.Put(ctx, name, bytes.NewReader(data), files.PutOptions{})
		})
}

func (u *user) save(name string) { u.write(name, bytesOf(u.newSize())) }

// mkdir makes what is missing of a path, with a call for each directory.
func (u *user) mkdir(dir string) {
	if dir == "." || u.list(u.on).has(dir) {
		return
	}
	u.mkdir(path.Dir(dir))
	u.do("mkdir "+dir, func(l listing) { l[dir] = aDir },
		func(ctx context.Context, f *files.Folder) (files.Result, error) {
			return f.Mkdir(ctx, dir, files.Attrs{}, false)
		})
}

func (u *user) remove(name string) {
	if u.list(u.on).has(name) {
		u.do("rm "+name, func(l listing) { l.move(name, "") },
			func(ctx context.Context, f *files.Folder) (files.Result, error) { return f.Remove(ctx, name, true) })
	}
}

// removeEach deletes a directory as `rm -r` does.
func (u *user) removeEach(dir string) {
	for _, name := range slices.Backward(u.list(u.on).paths()) {
		if strings.HasPrefix(name+"/", dir+"/") {
			u.remove(name)
		}
	}
}

// move renames something, unless a directory is in the way.
func (u *user) move(from, to string) {
	if l := u.list(u.on); !l.has(from) || l[to] == aDir || strings.HasPrefix(to+"/", from+"/") {
		return
	}
	u.mkdir(path.Dir(to))
	u.do("mv "+from+" "+to, func(l listing) { l.move(from, to) },
		func(ctx context.Context, f *files.Folder) (files.Result, error) {
			return f.Rename(ctx, from, to, files.RenameOptions{})
		})
}

// putWhole replaces a bundle or makes one, as `lockbox put` does.
func (u *user) putWhole(top string) {
	all := listing{top: aDir, top + "/a": u.newSize(), top + "/d": aDir, top + "/d/" + pick(u.schedule, "e", "f"): u.newSize()}
	u.mkdir(path.Dir(top))
	u.do(fmt.Sprint("put all of ", all), func(l listing) {
		l.move(top, "")
		maps.Copy(l, all)
	}, func(ctx context.Context, _ *files.Folder) (files.Result, error) {
		return u.on.files.Import(ctx, func(yield func(files.Item, error) bool) {
			more := yield(files.Item{Path: top, Kind: folder.Dir, Unit: &files.WholeUnit{Kind: unit.Named(unitName)}}, nil)
			for _, name := range all.paths() {
				more = more && (all[name] == aDir || yield(files.Item{Path: name, Kind: folder.File, Body: bytes.NewReader(bytesOf(all[name]))}, nil))
			}
		})
	})
}

// commit changes a repository as git does.
func (u *user) commit(top string) {
	u.save(top + "/objects/tmp")
	u.move(top+"/objects/tmp", fmt.Sprint(top, "/objects/", u.lastSize))
	u.lastSize++
	u.write(top+"/index", gitIndex(100+int(u.lastSize), 0))
	u.save(top + "/main")
}

// look rewrites a repository's index as `git status` does.
func (u *user) look(top string) {
	if size, ok := u.list(u.on)[top+"/index"]; ok {
		u.looks[fmt.Sprint("index:", size)] = true
		index := gitIndex(int(size), u.noise(int(size))[0])
		u.do(fmt.Sprint("look at ", top), func(listing) {}, func(ctx context.Context, f *files.Folder) (files.Result, error) {
			return writeIndex(ctx, f, top, index)
		})
	}
}

// edit is some work of a unit's own program.
func (u *user) edit(top string) {
	one, other := top+"/"+pick(u.schedule, unitFiles...), top+"/"+pick(u.schedule, unitFiles...)
	switch dice, name := u.IntN(8), path.Base(top); {
	case name == ".git" && dice < 3:
		u.look(top)
	case strings.HasPrefix(name, ".git"):
		u.commit(top)
	case dice == 0:
		u.remove(one)
	case dice == 1:
		u.remove(top + "/d")
	case dice == 2:
		u.move(one, other)
	case dice == 3 && strings.HasSuffix(name, ".app"):
		u.putWhole(top)
	default:
		u.save(one)
		u.save(other)
	}
}

// found makes a unit in one of the ways that people do. Other devices may choose the same name.
func (u *user) found(way int) {
	fresh, l := fmt.Sprint("new", u.lastSize), u.list(u.on)
	switch {
	case way == 0 && !l.has("p/.git"):
		u.commit("p/.git")
	case way == 1 && !l.has("one.app"):
		u.putWhole("one.app")
	case way == 2 && !l.has("marked"):
		u.write("marked/"+unit.MarkerName, nil)
		u.save("marked/a")
	case way == 3 && !l.has("two.app"):
		u.save("two.app/d/e")
	case way == 4: // An archive has the marker last.
		u.save(fresh + "/a")
		u.save(fresh + "/d/e")
		u.write(fresh+"/"+unit.MarkerName, nil)
	case way == 5: // A program builds it under another name.
		u.save(fresh + "/a")
		u.save(fresh + "/d/e")
		u.move(fresh, "two.app")
	}
}

const waysToFound = 6

// rearrange is what a person does to a unit as a whole, once its program has ended.
func (u *user) rearrange(top, other string) {
	u.letGo(u.on)
	if l := u.list(u.on); !l.has(top) || !l.has(other) { // The hold has kept those names.
		return
	}
	switch name := path.Base(top); u.IntN(9) {
	case 0:
		u.remove(top)
	case 1:
		u.removeEach(top)
	case 2:
		u.move(top, ".Trash-1000/files/"+plainName(name))
	case 3:
		u.move(top, path.Join(pick(u.schedule, ".", "p", "q"), plainName(name)))
	case 4: // It settles a conflict.
		if named := path.Join(path.Dir(top), plainName(name)); named != top {
			u.remove(named)
			u.move(top, named)
		}
	case 5:
		u.move(top, other+"/"+plainName(name))
	case 6:
		l := u.list(u.on)
		for _, inner := range l.paths() {
			if path.Dir(inner) == top && l.isUnit(inner) && (l.has(inner+"/"+unit.MarkerName) || unit.Named(path.Base(inner)) != unit.None) {
				u.move(inner, "q/"+path.Base(inner))
			}
		}
	case 7:
		u.commit(top + "/.git")
	case 8:
		if strings.HasPrefix(name, "marked") {
			u.move(top+"/"+unit.MarkerName, top+"/unmarked")
		}
	}
}

// plainName returns the name of which a conflict copy's was made.
func plainName(name string) string {
	before, rest, _ := strings.Cut(name, " (conflict")
	return before + rest[strings.LastIndex(rest, ")")+1:]
}

func (w *town) hold(d *device, top string) {
	w.note("%s holds %s", d.name, top)
	var e folder.Entry
	w.check(d.shared.View(func(t *folder.Tree) { e, _ = t.Lookup(top) }))
	if h := d.files.In(e.Dir).HoldUnit(); h != nil { // Its marker may have yet to come.
		w.holds[d] = &hold{h, e.Dir, w.stateAt(d, e.Dir)}
	}
}

func (w *town) letGo(d *device) {
	if h := w.holds[d]; h != nil {
		w.note("%s lets go", d.name)
		delete(w.holds, d)
		h.LetGo()
	}
}
