package mount

import (
	"context"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"time"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

const (
	dirTimesName = "dirtimes-1"
	// dirTimesPeriod bounds the changes that a start after a crash has to go through.
	dirTimesPeriod = 5 * time.Minute
)

// dirTimes carries the table's touched times from one run to the next, so that a directory's
// time never goes back by itself, and moves for every change to its entries.
//
// It stores them with a mark of the folder's state. The next run touches the directories that
// differ from that mark, which covers a crash and all that changed while nothing was mounted.
type dirTimes struct {
	*table
	sealer cipher.AEAD // nil if nothing outlasts the mount
	// stored is the count of the folder's changes when the times were last stored.
	stored uint64
}

// load is called once the folder is watched, and before the mount answers.
func (dt *dirTimes) load() {
	if dt.sealer == nil {
		return
	}
	times, mark, err := dt.read()
	if !errors.Is(err, fs.ErrNotExist) {
		states, _ := dt.folder.DirsSince(mark) // A device that has stopped is not mounted for long.
		dt.apply(times, states)
	}
	dt.save(dt.folder.Mark())
}

// read returns the zero Mark for a record that is damaged, or was sealed under earlier keys.
func (dt *dirTimes) read() (times map[folder.DirID]int64, mark files.Mark, err error) {
	data, err := readDirTimes(disk.Dir(dt.home), dt.sealer)
	if err != nil {
		return nil, mark, err
	}
	r := compact.NewReader(data)
	times, mark = map[folder.DirID]int64{}, files.ReadMark(r)
	for r.More() {
		id := folder.DirID(r.Fixed(len(folder.DirID{})))
		times[id] = r.Varint()
	}
	return times, mark, r.Finish()
}

func (dt *dirTimes) apply(times map[folder.DirID]int64, states map[folder.DirID]files.DirState) {
	dt.mu.Lock()
	defer dt.mu.Unlock()
	for id, state := range states {
		if at, moved := times[id]; moved && state == files.DirSame {
			dt.touched[id] = at
		} else if moved || state == files.DirEntries {
			dt.touched[id] = max(dt.now(), at+1)
		}
	}
	if at, ok := dt.touched[folder.DirID{}]; ok {
		dt.dirs[folder.DirID{}].mtime = at
	}
}

// keep stores the times now and then, and when ctx ends. The notifier must outlast it.
func (dt *dirTimes) keep(ctx context.Context) {
	for more := dt.sealer != nil; more; {
		more = pace.Sleep(ctx, dirTimesPeriod)
		if changes := dt.notices.changes.Load(); changes != dt.stored || !more {
			mark := dt.folder.Mark()
			<-dt.notices.barrier() // Every change under the mark has now moved its directory's time.
			dt.save(mark)
			dt.stored = changes
		}
	}
}

func (dt *dirTimes) save(mark files.Mark) {
	dt.mu.Lock()
	times := maps.Clone(dt.touched)
	dt.mu.Unlock()
	plain := files.AppendMark(nil, mark)
	for id, at := range times {
		plain = binary.AppendVarint(append(plain, id[:]...), at)
	}
	// On a full disk the earlier record stays, and the next start finds more that differs.
	_ = writeDirTimes(disk.Dir(dt.home), dt.sealer, plain)
}

// dated records that a program has set a directory's time.
func (t *table) dated(dir *node) {
	delete(t.touched, dir.dir.id)
	for f := range t.held {
		f.redates = f.redates || f.node.parent == dir && !f.node.stored.exists()
	}
}

// redate sets a directory's time again, after the first version of a file that was made before it was set. Other devices
// and the next run go by the order of versions, and even a file that has been closed may be saved only at its release.
func (t *table) redate(dir *node, by program) {
	if _, moved := t.touched[dir.dir.id]; moved || dir.parent == nil || !dir.attached() {
		return
	}
	e, err := dir.parent.dir.view.Stat(t.ctx, dir.name)
	if err != nil || !dir.is(&e) || e.MTime != dir.mtime {
		return
	}
	defer t.own(dir.spot)()
	_, _ = t.made(dir.parent.dir.view.By(by.writer()).SetAttrs(t.ctx, dir.name, folder.Attrs{MTime: &dir.mtime})) // Otherwise its time is later there.
}

func readDirTimes(home disk.FS, sealer cipher.AEAD) ([]byte, error) {
	data, err := disk.ReadFile(home, dirTimesName)
	if err != nil {
		return nil, err
	}
	return sealer.Open(nil, nil, data, []byte(dirTimesName))
}

func writeDirTimes(home disk.FS, sealer cipher.AEAD, plain []byte) error {
	return disk.WriteFile(home, dirTimesName, sealer.Seal(nil, nil, plain, []byte(dirTimesName)))
}
