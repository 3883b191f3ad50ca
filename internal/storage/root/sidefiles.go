package root

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// Formats 1 to 3 kept each fact in a file of its own. They are read only while there is no record, and go
// once there is one. So a kill at any step leaves one or the other whole.

// syncedName was outside the store.
const syncedName = "synced"

func (r *Record) sideFlags() map[string]*bool {
	return map[string]*bool{"filled": &r.Filled, "joined": &r.Joined, "overcount": &r.Overcount, "freeing": &r.Freeing}
}

func (r *Record) sideSets() map[string]*causal.Set {
	return map[string]*causal.Set{
		"before": &r.Before, "forfeits": &r.Forfeits, "skipped": &r.Skipped, "inherited": &r.Inherited,
	}
}

// Unknown stands for lost versions of which not even the dots are known.
var Unknown = causal.Dot{Seq: 1}

// readSideFiles also sets what found says of the newest segment.
func readSideFiles(home disk.FS, dir string, found *Found) (r Record, err error) {
	names, err := home.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err != nil {
		return r, err
	}
	last := map[string]uint32{} // by the suffix of a numbered file
	for _, name := range names {
		stem, suffix, _ := strings.Cut(name, ".")
		if n, err := strconv.ParseUint(stem, 10, 32); err == nil {
			last[suffix] = max(last[suffix], uint32(n))
		} else if flag := r.sideFlags()[name]; flag != nil {
			*flag = true
		} else if err := r.readSideSet(home, dir, name); err != nil {
			return r, err
		}
	}
	r.Joined = r.Joined && !r.Filled
	if r.Newest = last["newest"]; r.Newest > last["seg"] {
		found.LostEnd, found.Missed = r.Newest, last["missed"] == r.Newest
	}
	return r, nil
}

func (r *Record) readSideSet(home disk.FS, dir, name string) error {
	set := r.sideSets()[name]
	if set == nil {
		return nil
	}
	data, err := disk.Salvage(home, path.Join(dir, name))
	if set == &r.Forfeits { // If it is damaged, it had at least one.
		*set = causal.SetOf(Unknown)
	}
	for record := range store.Records(data) {
		*set = causal.ReadSet(compact.NewReader(record.Payload))
		r.Sorted = r.Sorted || set == &r.Inherited
	}
	return err
}

// removeSideFiles is called once the record's name is durable. A file that a power cut brings back is never read.
func removeSideFiles(home disk.FS, dir string) error {
	names, err := home.List(dir)
	flags, sets := new(Record).sideFlags(), new(Record).sideSets()
	for _, name := range names {
		if flags[name] != nil || sets[name] != nil || slices.Contains([]string{".newest", ".missed"}, path.Ext(name)) {
			err = errors.Join(err, home.Remove(path.Join(dir, name)))
		}
	}
	return err
}
