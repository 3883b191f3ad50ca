package localname

import (
	"cmp"
	"slices"
	"strings"
)

// A Dir is one directory of the folder as a disk or a mount shows it. It is not safe for concurrent use.
//
// A name keeps its local one for as long as it is in the Dir, whatever others come and go. Otherwise
// a program that saves "readme" could hit the "README" that another device has made since.
type Dir struct {
	disk Disk
	// twins has the names by their keys, and aliases by the keys of their aliases. That is nil until it is needed.
	twins   map[string]twins
	aliases map[string]string
}

// twins are names that a disk takes for one.
type twins struct {
	names []string
	// plain is the one that goes without an alias, or last did.
	plain string
}

func (t twins) has(name string) bool { return slices.Contains(t.names, name) }

// Dir returns the view of a directory that has some names. Of those that d takes for one, the lowest keeps its own.
func (d Disk) Dir(names []string) *Dir {
	dir := &Dir{disk: d, twins: make(map[string]twins, len(names))}
	for _, name := range slices.Sorted(slices.Values(names)) {
		dir.Add(name)
	}
	return dir
}

// Add notes that the directory has a name, which may be known already.
func (d *Dir) Add(name string) {
	key := d.disk.Key(name)
	t := d.twins[key]
	if t.has(name) {
		return
	}
	// One that has the marker could be folded into another's alias.
	if !t.has(t.plain) && d.disk.Name(name) == name && (!d.disk.Folds || !strings.Contains(key, marker)) {
		t.plain = name
	}
	t.names = append(t.names, name)
	if d.twins[key] = t; d.aliases != nil {
		d.aliases[d.disk.Key(Alias(name))] = name
	}
}

// Remove notes that the directory lacks a name.
func (d *Dir) Remove(name string) {
	key := d.disk.Key(name)
	t := d.twins[key]
	t.names = slices.DeleteFunc(t.names, func(other string) bool { return other == name })
	if d.twins[key] = t; len(t.names) == 0 {
		delete(d.twins, key)
	}
	delete(d.aliases, d.disk.Key(Alias(name)))
}

// Local returns what one of the directory's names is listed as.
func (d *Dir) Local(name string) string {
	if d.twins[d.disk.Key(name)].plain == name {
		return name
	}
	return Alias(name)
}

// Like returns the directory's names that the disk may take a local one for, and the one that it is an alias of.
func (d *Dir) Like(local string) (names []string, aliased string) {
	key := d.disk.Key(local)
	if d.aliases == nil && strings.Contains(key, marker) {
		d.aliases = map[string]string{}
		for _, t := range d.twins {
			for _, name := range t.names {
				d.aliases[d.disk.Key(Alias(name))] = name
			}
		}
	}
	return slices.Clone(d.twins[key].names), d.aliases[key]
}

// Find returns the name that a local one leads to, in any spelling that the disk folds. Each name's alias
// leads to it, listed or not. If there is none, it returns the free name that a new entry is to have.
func (d *Dir) Find(local string) (name string, found bool) {
	t := d.twins[d.disk.Key(local)]
	if t.has(t.plain) {
		return t.plain, true
	} else if _, aliased := d.Like(local); aliased != "" {
		return aliased, true
	} else if t.has(local) && t.plain != "" {
		return t.plain, false
	}
	name, _ = Original(local) // One that is cut short stays as it is.
	name = cmp.Or(name, local)
	return name, d.twins[d.disk.Key(name)].has(name)
}

// Target is Find for the new name of from, in a rename within the directory. Another spelling
// of its own name changes the spelling, unless a twin has that: then it returns from.
func (d *Dir) Target(from, local string) string {
	name, _ := d.Find(local)
	if t := d.twins[d.disk.Key(local)]; name == from && t.plain == from && !t.has(local) {
		return local
	}
	return name
}
