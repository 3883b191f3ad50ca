package cache

import (
	"slices"
	"strings"

	"lockbox/internal/base/compact"
)

// maxHolds bounds the names that one pin gathers, as from numbered backups.
const maxHolds = 4

// An Object is the id of a file or directory.
type Object = [16]byte

// A Pin keeps what the user once named. Programs save by moving a file aside, or by
// deleting it, and making another. So a pin holds both whatever stands at its name and
// wherever that is moved to. The first hold is the name that the user gave.
type Pin []Hold

// A Hold is a name, and what was last seen there.
type Hold struct {
	// Path starts with a slash. It is empty if only the object is known.
	Path   string
	Object Object
	// Vacant says that the object has moved on, and nothing has taken its name.
	Vacant bool
}

// A Folder is what pins need to know of one.
type Folder interface {
	ObjectAt(path string) (Object, bool)
	PathOf(Object) (string, bool)
	// LastPathOf is for an object that has been deleted.
	LastPathOf(Object) (string, bool)
}

// Pins is all of a device's. Its methods leave the receiver as it is.
type Pins []Pin

// Follow returns the pins after the changes to a folder, and whether they differ.
func (all Pins) Follow(f Folder) (next Pins, changed bool) {
	for _, p := range all {
		moved := p.follow(f)
		next, changed = append(next, moved), changed || !slices.Equal(moved, p)
	}
	return next, changed
}

func (p Pin) follow(f Folder) Pin {
	next := slices.Clone(p)
	for i, h := range p {
		if o, ok := f.ObjectAt(h.Path); ok && h.Path != "" {
			if next[i] = (Hold{Path: h.Path, Object: o}); o == h.Object {
				continue
			}
		}
		there := h.Object
		path, ok := f.PathOf(h.Object)
		if !ok && !h.Vacant { // It may have been moved and then saved anew, since the pins last looked.
			path, ok = f.LastPathOf(h.Object)
			if o, taken := f.ObjectAt("/" + path); ok && taken {
				there = o
			}
		}
		switch path = "/" + path; {
		case !ok || h.Vacant || path == h.Path:
		case h.Path == "":
			next[i] = Hold{Path: path, Object: there}
		default:
			next[i].Vacant = next[i].Object == h.Object
			if !slices.ContainsFunc(next, func(other Hold) bool { return other.Path == path }) {
				next = append(next, Hold{Path: path, Object: there})
			}
		}
	}
	for len(next) > maxHolds {
		oldest := max(0, slices.IndexFunc(next[1:], func(h Hold) bool { return h.Vacant }))
		next = slices.Delete(next, 1+oldest, 2+oldest)
	}
	return next
}

// With adds a pin of the object at a path.
func (all Pins) With(path string, o Object) Pins {
	rest, _ := all.Without(path, &o)
	return append(rest, Pin{{Path: "/" + path, Object: o}})
}

// Without ends the holds on a path, and on the object there, if any. It reports whether
// there was one.
func (all Pins) Without(path string, o *Object) (rest Pins, found bool) {
	named := func(h Hold) bool { return h.Path == "/"+path || o != nil && !h.Vacant && h.Object == *o }
	for _, p := range all {
		if slices.ContainsFunc(p, named) {
			p, found = slices.DeleteFunc(slices.Clone(p), func(h Hold) bool { return named(h) || h.Vacant }), true
		}
		if len(p) > 0 {
			rest = append(rest, p)
		}
	}
	return rest, found
}

// Index returns the objects that are held, and every name on the way to a held path.
// Only a change to one of those can alter what Follow returns.
func (all Pins) Index() (objects map[Object]bool, names map[string]bool) {
	objects, names = map[Object]bool{}, map[string]bool{}
	for _, h := range slices.Concat(all...) {
		if !h.Vacant {
			objects[h.Object] = true
		}
		for name := range strings.SplitSeq(h.Path, "/") {
			names[name] = true
		}
	}
	return objects, names
}

// Marshal encodes the pins. The result has names in it, and must be sealed.
func (all Pins) Marshal() []byte {
	return compact.AppendList(nil, all, func(b []byte, p Pin) []byte {
		return compact.AppendList(b, p, func(b []byte, h Hold) []byte {
			return compact.AppendFlags(append(compact.AppendBytes(b, h.Path), h.Object[:]...), h.Vacant)
		})
	})
}

// ParsePins decodes what Marshal returned.
func ParsePins(data []byte) (Pins, error) {
	r := compact.NewReader(data)
	all := compact.ReadList(r, func(r *compact.Reader) Pin {
		return compact.ReadList(r, func(r *compact.Reader) (h Hold) {
			h.Path, h.Object = string(r.Bytes()), Object(r.Fixed(len(h.Object)))
			r.Flags(&h.Vacant)
			return h
		})
	})
	return all, r.Finish()
}
