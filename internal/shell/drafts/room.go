package drafts

import (
	"crypto/rand"
	"errors"
	"path"

	"lockbox/internal/base/disk"
)

// roomSlack allows for a draft's state, and for what a file system takes beyond the bytes.
const roomSlack = 256 << 10

// A Room is disk space that is held for a draft which may have to be written later. Its file has no
// name, so a crash frees it. The zero Room holds none. It is not safe for concurrent use.
type Room struct {
	file disk.File
	size int64
}

// Hold makes sure of room for a draft with so many bytes of pages.
func (r *Room) Hold(home disk.FS, bytes int64) error {
	need := bytes + bytes/8 + roomSlack // Each page has a record, and may have only 512 bytes.
	if need <= r.size {
		return nil
	} else if err := r.open(home); err != nil {
		return err
	}
	if err := r.file.Allocate(need + roomSlack); err != nil {
		return errors.Join(err, r.file.Truncate(r.size)) // It may have grown in part.
	}
	r.size = need + roomSlack
	return nil
}

func (r *Room) open(home disk.FS) error {
	if r.file != nil {
		return nil
	} else if err := home.Mkdir(dirName); err != nil {
		return err
	}
	name := path.Join(dirName, rand.Text()+disk.TempSuffix)
	file, err := home.Create(name)
	if err != nil {
		return err
	}
	r.file = file
	return home.Remove(name)
}

// Free gives the space back.
func (r *Room) Free() {
	if r.file != nil {
		_ = errors.Join(r.file.Truncate(0), r.file.Close()) // It has no data. Some systems free a closed file only later.
	}
	*r = Room{}
}
