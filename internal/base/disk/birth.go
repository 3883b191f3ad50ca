package disk

import (
	"io/fs"
	"time"
)

// birth returns a number that the file system gave a file as it made it, such as the time, or 0 if
// there is none. No program can set it, so a copy or a restored file has another.
func birth(f File) int64 {
	if born, ok := f.(interface{ birth() int64 }); ok {
		return born.birth()
	}
	return 0
}

// Restored reports whether a file was made after its last change, as a copy is by any program that
// keeps times. It is false for a file that cannot be read, or where the system does not say.
func Restored(fsys FS, name string) bool {
	f, err := fsys.Open(name)
	if err != nil {
		return false
	}
	defer f.Close()
	file, ok := f.(interface {
		Stat() (fs.FileInfo, error)
		made() int64 // in nanoseconds, or 0
	})
	if !ok || file.made() == 0 {
		return false
	}
	info, err := file.Stat()
	if err != nil {
		return false
	}
	rounding := 10 * time.Millisecond // of a change's time, on exFAT
	if info.ModTime().Nanosecond() == 0 {
		rounding = 2 * time.Second // on FAT
	}
	return time.Unix(0, file.made()).Sub(info.ModTime()) > rounding
}

// WriteNewborn is WriteFile for content that names the birth of its own file.
func WriteNewborn(fsys FS, name string, content func(born int64) []byte) error {
	return replace(fsys, name+TempSuffix, name, func(f File) error { _, err := f.WriteAt(content(birth(f)), 0); return err })
}

// ReadWithBirth is ReadFile, and also returns the file's birth.
func ReadWithBirth(fsys FS, name string) (data []byte, born int64, err error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	data, err = readAll(f)
	return data, birth(f), err
}
