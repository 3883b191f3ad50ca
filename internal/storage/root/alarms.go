package root

import (
	"errors"
	"path"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/storage/store"
)

// A full file system that copies on write refuses even a write in place, but takes an empty file. So what
// the next start must not miss is then left as a name, until a write succeeds.

type alarm struct {
	name   string
	raised func(*Record) bool
	raise  func(*Record)
}

var alarms = []alarm{
	{fileName + ".unfilled", func(r *Record) bool { return !r.Filled }, func(r *Record) { r.Filled = false }},
	{fileName + ".overcount", func(r *Record) bool { return r.Overcount }, func(r *Record) { r.Overcount = true }},
	{fileName + ".freeing", func(r *Record) bool { return r.Freeing }, func(r *Record) { r.Freeing = true }},
}

// readAlarms adds them to a record.
func (f *File) readAlarms(r *Record) error {
	names, err := f.home.List(store.IndexDir(f.tenure))
	for _, a := range alarms {
		if slices.Contains(names, a.name) {
			a.raise(r)
			f.alarms = append(f.alarms, a.name)
		}
	}
	return err
}

// raiseAlarms is called with a record that found no room.
func (f *File) raiseAlarms(r *Record) {
	for _, a := range alarms {
		if a.raised(r) && !slices.Contains(f.alarms, a.name) {
			f.alarms = append(f.alarms, a.name)
			_ = store.Touch(f.home, path.Join(store.IndexDir(f.tenure), a.name)) // The caller has the first error.
		}
	}
}

func (f *File) clearAlarms() (err error) {
	for _, name := range f.alarms {
		err = errors.Join(err, disk.Remove(f.home, path.Join(store.IndexDir(f.tenure), name)))
	}
	f.alarms = nil
	return err
}
