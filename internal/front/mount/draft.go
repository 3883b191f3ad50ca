//go:build linux || darwin

package mount

import (
	"bufio"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/pool"
	"lockbox/internal/rules/folder"
)

const (
	// draftsName carries the format's version, so a newer one is never touched.
	draftsName = "drafts-1"
	// A program that writes more than bulkBurst between two ticks is copying. Its
	// draft waits for a pause, or every byte would be written to the disk twice.
	bulkBurst = 64 << 20
	// A draft is begun again once it has spareDraft more than twice what it needs.
	spareDraft = 16 << 20
)

// A draft holds the changes to a file that is still being written and cannot be
// shown to other devices yet. It is a file of sealed records in the home, which
// docs/formats/identity.md describes, and only a start after a crash reads it.
type draft struct {
	name    string
	size    int64
	records uint64
	damaged bool // a write failed part of the way
}

// A draftRecord is followed by the bytes of a write, or by a draftState and a name.
type draftRecord struct {
	Kind     uint8
	From, To int64
}

// The kinds of draftRecord.
const (
	draftClear = 1 + iota
	draftWrite
	draftEnd // the records so far make a state that the file was in, with size To; From is 1 if it is ignored
)

type draftState struct {
	Dir      folder.DirID
	BaseSum  [16]byte
	BaseSize int64
	MTime    int64
	Mode     uint32
	Rewrite  bool
}

// drafts writes the drafts, and saves those that a crash has left.
type drafts struct {
	*table
	sealer  cipher.AEAD // nil if nothing outlasts the mount
	left    []string    // only the keeper uses it, once it runs
	failure error       // to save one of those
}

func (ds *drafts) draftPath(name string) string { return filepath.Join(ds.home, draftsName, name) }

// place binds a record to its draft and its position there.
func (d *draft) place() []byte { return binary.BigEndian.AppendUint64([]byte(d.name), d.records) }

// writeDraft brings f's draft up to date. It is called with f's lock.
func (ds *drafts) writeDraft(f *openFile) error {
	c := &f.changes
	burst := c.burst
	if c.burst = 0; ds.sealer == nil || f.editor == nil || burst > bulkBurst {
		return nil
	}
	if err := f.applyBacklog(); err != nil {
		return err
	}
	if f.draft == nil {
		f.draft = &draft{name: rand.Text()}
	}
	d := *f.draft
	if d.size > 0 && !d.damaged && len(c.fresh) == 0 && c.draftedClears == len(c.clears) {
		return nil
	}
	c.written, c.fresh = mergeSpans(c.written), mergeSpans(c.fresh)
	var err error
	if d.size > 0 && !d.damaged && d.size < 2*totalSize(c.written)+spareDraft {
		err = ds.appendDraft(f, &d, ds.draftPath(d.name), c.clears[c.draftedClears:], c.fresh)
	} else {
		d = draft{name: d.name}
		err = ds.beginDraft(f, &d)
	}
	if err != nil {
		f.draft.damaged = true
		return err
	}
	*f.draft, c.fresh, c.draftedClears = d, nil, len(c.clears)
	return nil
}

func (ds *drafts) beginDraft(f *openFile, d *draft) error {
	home, temp := disk.Dir(ds.home), ds.draftPath(d.name+disk.TempSuffix)
	if err := os.MkdirAll(ds.draftPath(""), 0o700); err != nil {
		return err
	}
	err := ds.appendDraft(f, d, temp, f.changes.clears, f.changes.written)
	if err == nil {
		err = os.Rename(temp, ds.draftPath(d.name))
	}
	if err != nil {
		_ = os.Remove(temp) // or else the next start does
		return err
	}
	return errors.Join(home.SyncDir(draftsName), home.SyncDir("."))
}

// draftBuffers has room for the largest record. Thousands of drafts may be written in one tick.
var draftBuffers pool.Pool[struct {
	read          [maxTransfer]byte
	plain, sealed [maxTransfer + 4096]byte
}]

// appendDraft writes the clears, and then the bytes that the written ranges have now.
func (ds *drafts) appendDraft(f *openFile, d *draft, path string, clears, written []span) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	b := draftBuffers.Get()
	defer draftBuffers.Put(b)
	out, plain, sealed := bufio.NewWriterSize(file, 32<<10), b.plain[:], b.sealed[:]
	add := func(r draftRecord, tail []byte) error {
		plain = append(must.Get(binary.Append(plain[:0], binary.BigEndian, r)), tail...)
		sealed = binary.BigEndian.AppendUint32(sealed[:0], uint32(len(plain)+ds.sealer.Overhead()))
		sealed = ds.sealer.Seal(sealed, nil, plain, d.place())
		d.size, d.records = d.size+int64(len(sealed)), d.records+1
		_, err := out.Write(sealed)
		return err
	}
	for _, s := range clears {
		if err := add(draftRecord{draftClear, s.from, s.to}, nil); err != nil {
			return err
		}
	}
	size, buf := f.editor.Size(), b.read[:]
	for _, s := range written {
		for from, end := s.from, min(s.to, size); from < end; from += maxTransfer {
			part := buf[:min(maxTransfer, end-from)]
			if _, err := f.editor.ReadAt(part, from); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			if err := add(draftRecord{draftWrite, from, from + int64(len(part))}, part); err != nil {
				return err
			}
		}
	}
	ds.mu.Lock()
	n := f.node
	state := draftState{n.parent.dir.id, n.stored.sum, n.stored.size, n.mtime, n.mode, f.changes.rewrite || f.stale != nil}
	tail := append(must.Get(binary.Append(nil, binary.BigEndian, state)), n.name...)
	ds.mu.Unlock()
	end := draftRecord{Kind: draftEnd, To: size}
	if ds.folder.Ignores(f.lease) {
		end.From = 1
	}
	if err := errors.Join(add(end, tail), out.Flush()); err != nil {
		return err
	}
	return file.Sync()
}

// dropDraft removes f's draft, once the version that outdates it is on the disk.
func (ds *drafts) dropDraft(f *openFile) {
	if f.draft == nil {
		return
	}
	ds.mu.Lock()
	receipts := f.node.receipts
	ds.mu.Unlock()
	if ds.awaitDisk(receipts) == nil {
		_ = os.Remove(ds.draftPath(f.draft.name)) // If it stays, the next start makes a needless copy.
	}
	f.draft = nil
}
