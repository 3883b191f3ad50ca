//go:build linux || darwin

package mount

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
)

// findDrafts notes the drafts that a crash has left, before this run makes any.
func (ds *drafts) findDrafts() {
	entries, _ := os.ReadDir(ds.draftPath("")) // There is no directory until the first.
	for _, e := range entries {
		ds.left = append(ds.left, e.Name())
	}
}

// recoverDrafts saves them, and reports whether none is left.
func (ds *drafts) recoverDrafts() bool {
	var failure error
	ds.left = slices.DeleteFunc(ds.left, func(name string) bool {
		err := ds.recoverDraft(name)
		if err == nil {
			err = os.Remove(ds.draftPath(name))
		}
		if err != nil && !errors.Is(err, replica.ErrCatchingUp) {
			failure = withoutName(err)
		}
		return err == nil
	})
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.failure = failure
	return len(ds.left) == 0
}

// readDraft calls visit with each record, up to one that is torn or damaged.
func (ds *drafts) readDraft(name string, visit func(draftRecord, []byte) error) error {
	file, err := os.Open(ds.draftPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	in, d, buf := bufio.NewReader(file), draft{name: name}, make([]byte, maxTransfer+1024)
	for ; ; d.records++ {
		var size uint32
		if err = binary.Read(in, binary.BigEndian, &size); err == nil && uint64(size) <= uint64(len(buf)) {
			_, err = io.ReadFull(in, buf[:size])
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || uint64(size) > uint64(len(buf)) {
			return nil
		} else if err != nil {
			return err
		}
		plain, err := ds.sealer.Open(buf[:0], nil, buf[:size], d.place())
		if err != nil {
			return nil
		}
		var r draftRecord
		n, err := binary.Decode(plain, binary.BigEndian, &r)
		if err == nil {
			err = visit(r, plain[n:])
		}
		if err != nil {
			return err
		}
	}
}

// recoverDraft saves the last whole state in a draft. An update takes its file's
// name, as after a crash on a local disk. A rewrite is half done, and so goes
// beside the file, as does an update to a version that is no longer current.
func (ds *drafts) recoverDraft(draftName string) error {
	var state draftState
	var name string
	ends, ignored := 0, false
	err := ds.readDraft(draftName, func(r draftRecord, tail []byte) error {
		if r.Kind != draftEnd {
			return nil
		}
		n, err := binary.Decode(tail, binary.BigEndian, &state)
		name, ends, ignored = string(tail[n:]), ends+1, r.From == 1
		return err
	})
	if err != nil || ends == 0 {
		return err
	}
	dir, base := ds.folder.In(state.Dir), version{sum: state.BaseSum, size: state.BaseSize}
	current, err := dir.Stat(ds.ctx, name)
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return err
	}
	beside := state.Rewrite && (err == nil || base.size > 0) || current.IsDir() || !base.sameBytes(&current)
	var from content.Ref
	source, err := ds.openVersion(dir, name, base)
	if err == nil {
		defer source.Close()
		if from = source.Content; !source.Local {
			if err := source.Keep()(ds.ctx); err != nil {
				return err
			}
		}
	} else if !errors.Is(err, syscall.ENOENT) { // Without its base, what was written is still worth having.
		return err
	}
	lease := dir.LeaseFor(name, source)
	if ignored && !from.Stored() && (current.Kind == folder.Stub || beside) { // Its rule may have gone since it was made.
		if lease, err = dir.IgnoredLease(); err != nil {
			return err
		}
	}
	defer lease.Release()
	if lease.Until(ds.ctx); source != nil {
		source.Lend(lease)
	}
	e := ds.folder.NewEditor(lease, from)
	defer e.Close()
	if err := ds.replayDraft(draftName, ends, e, lease); err != nil {
		return err
	}
	ref, key, err := e.Commit()
	if err != nil || current.Kind == folder.File && current.Content.Sum == ref.Sum {
		return err
	}
	opts := files.PutOptions{Attrs: folder.Attrs{Mode: &state.Mode, MTime: &state.MTime}, Base: &current, From: lease}
	if beside {
		name, opts.Base = unfinishedName(name, time.Unix(0, state.MTime)), &folder.Entry{}
		if dir.Ignores(lease) {
			name = ignore.AsideName(name, rand.Text()) // No rule may match the new name.
		}
		ds.log.Warn(`a file was being written when the device last stopped; what it held is beside it, with "unfinished" in the name`)
	}
	res, err := dir.Commit(ds.ctx, name, ref, key, opts)
	if err != nil {
		return err
	}
	return ds.awaitDisk(res.Receipts)
}

func (ds *drafts) replayDraft(name string, ends int, e *content.Editor, store content.Store) error {
	return ds.readDraft(name, func(r draftRecord, tail []byte) (err error) {
		switch {
		case ends == 0:
		case r.Kind == draftClear:
			err = zero(e, store, span{r.From, r.To})
		case r.Kind == draftWrite:
			_, err = e.WriteAt(tail, r.From)
		default:
			ends--
			err = e.Truncate(r.To)
		}
		return err
	})
}

func unfinishedName(name string, at time.Time) string {
	mark, ext := at.UTC().Format(" (unfinished 2006-01-02 15.04.05)"), path.Ext(name)
	if ext == name || len(ext) > 32 {
		ext = ""
	}
	stem := strings.TrimSuffix(name, ext)
	if room := folder.MaxName - len(mark) - len(ext); len(stem) > room {
		stem = strings.ToValidUTF8(stem[:room], "")
	}
	return stem + mark + ext
}
