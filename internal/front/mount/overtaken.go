package mount

import (
	"errors"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// Whether a program has read a file is judged before that is moved or deleted. Another device's
// edit can arrive in between, and must then be judged in its turn.

var errOvertaken = errors.New("another version has just arrived")

// ifStill returns a view whose change fails with errOvertaken if a name's file, which was e, has other bytes.
func ifStill(view *files.Folder, name string, e *folder.Entry) *files.Folder {
	if e.Kind != folder.File || e.Ignored {
		return view
	}
	judged := versionOf(e)
	return view.If(name, func(now *files.Entry) error {
		if now != nil && now.Kind == folder.File && !judged.sameBytes(now) {
			return errOvertaken
		}
		return nil
	})
}

// whileOvertaken repeats such a change. The bound keeps a peer that floods a name from holding up the mount.
func whileOvertaken(change func() error) (err error) {
	for range 100 {
		if err = change(); !errors.Is(err, errOvertaken) {
			break
		}
	}
	return err
}
