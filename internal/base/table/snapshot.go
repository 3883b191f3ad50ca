package table

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

const (
	manifestSuffix = ".manifest"
	// Runs are merged once the newer ones together are mergeRatio times an older
	// one. So a row is rewritten once each time that the table grows fourfold.
	mergeRatio = 3
	maxRuns    = 12
	// A busy table is likely to take as many rows again, and makes room for up to this many.
	maxExpected = 48 << 10
	// Open reads through runs up to this size, so that most damage is met while
	// the owner can still rebuild in silence.
	checkedSize = 16 << 20
)

func (t *Table) cipher(salt [16]byte) cipher.AEAD {
	key := sha256.Sum256(slices.Concat([]byte("lockbox table 2\x00"), t.cfg.Key[:], salt[:]))
	return must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key[:]))))
}

func (t *Table) prepare(r *run) *run {
	r.name, r.aead = fmt.Sprintf("%s-%d.run", t.cfg.Path, r.number), t.cipher(r.salt)
	return r
}

// Open returns the table and the state of its last snapshot. If there is none, or
// it is damaged, the table is empty and the state nil.
func Open(cfg Config) (*Table, []byte, error) {
	t := New(cfg)
	data, err := disk.Salvage(cfg.Disk, cfg.Path+manifestSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	state, err := t.load(data)
	if err != nil {
		t.runs, state = nil, nil
		if data != nil {
			if err := t.Discard(); err != nil {
				return nil, nil, err
			}
		}
	}
	return t, state, t.removeUnused(false)
}

func (t *Table) load(manifest []byte) ([]byte, error) {
	in := compact.NewReader(manifest)
	salt := [16]byte(in.Fixed(16))
	plain, err := t.cipher(salt).Open(nil, nonceAt(0), in.Rest(), nil)
	if err == nil {
		plain, err = s2.Decode(nil, plain)
	}
	in = compact.NewReader(plain)
	for n := in.Uvarint(); n > 0 && err == nil; n-- {
		r := t.prepare(&run{
			number: in.Uvarint(), salt: [16]byte(in.Fixed(16)), rows: int(in.Uvarint()),
			footer: int64(in.Uvarint()), size: int64(in.Uvarint()),
		})
		t.runs, t.lastRun = append(t.runs, r), max(t.lastRun, r.number)
		err = r.load(t.cfg.Disk, r.size <= checkedSize)
	}
	return in.Rest(), err
}

// Discard makes the next Open find no snapshot.
func (t *Table) Discard() error { return t.cfg.Discard() }

// Discard does the same for a table that is not open.
func (c Config) Discard() error { return disk.Remove(c.Disk, c.Path+manifestSuffix) }

// removeUnused is told whether the manifest that disowns them is known to be durable. It may have been renamed, and no more.
func (t *Table) removeUnused(disowned bool) error {
	dir := path.Dir(t.cfg.Path)
	names, err := t.cfg.Disk.List(dir)
	for _, name := range names {
		name = path.Join(dir, name)
		if strings.HasPrefix(name, t.cfg.Path+"-") && !slices.ContainsFunc(t.runs, func(r *run) bool { return r.name == name }) {
			if !disowned {
				err = errors.Join(err, t.cfg.Disk.SyncDir(dir))
			}
			err = errors.Join(err, disk.Discard(t.cfg.Disk, name))
		}
	}
	return err
}

// Freeze fixes the rows of the next snapshot. It does no I/O, so the owner can
// take its own state at the same instant.
func (t *Table) Freeze() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fresh.bytes > 0 {
		t.frozen, t.fresh = slices.Insert(t.frozen, 0, t.fresh), &memory{expected: min(len(t.fresh.rows), maxExpected)}
	}
}

// Save durably writes a snapshot of the rows as of the last Freeze. It may be
// tried again after an error. Only one caller at a time freezes and saves.
func (t *Table) Save(state []byte) error {
	if err := t.Err(); err != nil {
		return err
	}
	n := t.mergeable()
	merged, err := t.writeRun(n)
	if err != nil && n > 0 && !errors.Is(err, ErrDamaged) {
		n = 0 // a merge takes room that the disk may not have
		merged, err = t.writeRun(n)
	}
	if err != nil {
		return err
	}
	t.mu.Lock()
	for _, r := range t.runs[:n] {
		r.close()
	}
	if len(t.frozen) > 0 {
		t.recent = t.frozen[0]
	}
	t.runs, t.frozen = append(merged, t.runs[n:]...), nil
	t.mu.Unlock()
	if err := t.writeManifest(state); err != nil {
		return err
	}
	return t.removeUnused(true)
}

// mergeable returns how many of the newest runs should join the frozen rows.
func (t *Table) mergeable() (n int) {
	const tiny = 1024 // rows, which cost less to rewrite than to keep apart
	newer := 0
	for _, m := range t.frozen {
		newer += len(m.rows)
	}
	if newer == 0 {
		return 0
	}
	for i, r := range t.runs {
		if newer >= mergeRatio*r.rows || r.rows < tiny && i == n || len(t.runs)-n >= maxRuns {
			n = i + 1
		}
		newer += r.rows
	}
	return n
}

// writeRun merges the frozen rows with the newest n runs.
func (t *Table) writeRun(n int) (_ []*run, err error) {
	if len(t.frozen) == 0 {
		return nil, nil
	}
	t.lastRun++
	out := &run{number: t.lastRun}
	if _, err := io.ReadFull(t.cfg.Rand, out.salt[:]); err != nil {
		return nil, err
	}
	var sources []cursor
	var damage error
	for _, m := range t.frozen {
		sources, out.rows = append(sources, m.all()), out.rows+len(m.rows)
	}
	for _, r := range t.runs[:n] {
		f, err := t.cfg.Disk.Open(r.name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, t.fail(err)
		} else if err != nil {
			return nil, err
		}
		defer f.Close()
		out.rows += r.rows
		sources = append(sources, r.from("", func(r *run, i int) block {
			b, err := r.read(f, i)
			if err != nil {
				damage = t.fail(err)
			}
			return b
		}))
	}
	err = t.prepare(out).write(&t.cfg, func(yield func(row) bool) {
		for r := range merge(sources) {
			// A deletion is needed only while an older run may have the row.
			if (len(r.value) > 0 || n < len(t.runs)) && !yield(r) {
				return
			}
		}
	})
	if err = errors.Join(damage, err); err != nil {
		return nil, errors.Join(err, disk.Discard(t.cfg.Disk, out.name))
	}
	return []*run{out}, nil
}

// fail records damage that a merge has met.
func (t *Table) fail(err error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.err = errors.Join(ErrDamaged, err)
	return t.err
}

func (t *Table) writeManifest(state []byte) error {
	plain := binary.AppendUvarint(nil, uint64(len(t.runs)))
	for _, r := range t.runs {
		plain = append(binary.AppendUvarint(plain, r.number), r.salt[:]...)
		for _, n := range [...]int64{int64(r.rows), r.footer, r.size} {
			plain = binary.AppendUvarint(plain, uint64(n))
		}
	}
	return t.sealManifest(append(plain, state...))
}

func (t *Table) sealManifest(plain []byte) error {
	var salt [16]byte
	if _, err := io.ReadFull(t.cfg.Rand, salt[:]); err != nil {
		return err
	}
	sealed := t.cipher(salt).Seal(salt[:], nonceAt(0), s2.EncodeSnappy(nil, plain), nil)
	return disk.WriteFile(t.cfg.Disk, t.cfg.Path+manifestSuffix, sealed)
}
