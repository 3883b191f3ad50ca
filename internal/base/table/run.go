package table

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"iter"
	"path"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
)

const (
	// The sizes of a block, before compression.
	usualBlock, smallBlock = 4 << 10, 1 << 10
	writeSize              = 256 << 10
)

// A run is a file of sorted rows, in blocks that are compressed and then sealed
// under the run's own key, with their offset as the nonce. A last block, the
// footer, says where the others end.
type run struct {
	number uint64
	salt   [16]byte
	rows   int
	// footer and size are the offsets at which the footer starts and ends.
	footer, size int64

	name   string
	aead   cipher.AEAD
	fences fences
	filter filter
	lacks  [256]bool // first bytes that no key has, if this process wrote the run
	file   disk.File // nil while closed
}

// fences has each block's last key, and where the block ends. They stay in memory, and so are
// kept as the footer encodes them, with the offset of each.
type fences struct {
	text string
	at   []uint32
}

func (f *fences) len() int { return len(f.at) }

// key also returns what follows it.
func (f *fences) key(i int) (key, rest string) {
	size, n := uvarint(f.text[f.at[i]:])
	rest = f.text[int(f.at[i])+n:]
	return rest[:size], rest[size:]
}

func (f *fences) end(i int) int64 {
	_, rest := f.key(i)
	end, _ := uvarint(rest)
	return int64(end)
}

func uvarint(s string) (uint64, int) {
	return binary.Uvarint([]byte(s[:min(len(s), binary.MaxVarintLen64)]))
}

// A blockReader returns a block of a run, or an empty one if it cannot.
type blockReader func(*run, int) block

func (r *run) seek(key string) int {
	return sort.Search(r.fences.len(), func(i int) bool {
		last, _ := r.fences.key(i)
		return last >= key
	})
}

func (r *run) get(key string, read blockReader) ([]byte, bool) {
	if n := r.seek(key); n < r.fences.len() {
		b := read(r, n)
		if i := b.seek(key); i < len(b.rows) && b.key(i) == key {
			return b.value(i), true
		}
	}
	return nil, false
}

func (r *run) from(key string, read blockReader) cursor {
	var b block
	next, i := r.seek(key), 0
	return func() (row, bool) {
		for ; i == len(b.rows); next++ {
			if next == r.fences.len() {
				return row{}, false
			}
			b = read(r, next)
			i, key = b.seek(key), ""
		}
		i++
		return row{b.key(i - 1), b.value(i - 1)}, true
	}
}

func nonceAt(offset int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}

func (r *run) open(f disk.File, start, end int64) ([]byte, error) {
	sealed := make([]byte, end-start)
	if _, err := f.ReadAt(sealed, start); err != nil {
		return nil, err
	}
	packed, err := r.aead.Open(sealed[:0], nonceAt(start), sealed, nil)
	if err != nil {
		return nil, err
	}
	return s2.Decode(nil, packed)
}

// start returns the offset of a block.
func (r *run) start(i int) int64 {
	if i == 0 {
		return 0
	}
	return r.fences.end(i - 1)
}

func (r *run) read(f disk.File, i int) (block, error) {
	data, err := r.open(f, r.start(i), r.fences.end(i))
	return parseBlock(data), err
}

// load reads the footer, and with check every block too.
func (r *run) load(fsys disk.FS, check bool) error {
	f, err := fsys.Open(r.name)
	if err != nil {
		return err
	}
	defer f.Close()
	if size, err := f.Size(); err != nil || size != r.size || r.footer < 0 || r.footer > size {
		return errors.Join(ErrDamaged, err)
	}
	footer, err := r.open(f, r.footer, r.size)
	in := compact.NewReader(footer)
	if r.filter = slices.Clone(in.Bytes()); !r.readFences(in.Rest()) || len(r.filter) < lineBytes {
		return errors.Join(ErrDamaged, err)
	}
	for i := 0; check && err == nil && i < r.fences.len(); i++ {
		_, err = r.open(f, r.start(i), r.fences.end(i))
	}
	return err
}

func (r *run) readFences(encoded []byte) bool {
	in := compact.NewReader(encoded)
	var at []uint32
	for last := uint64(0); in.More(); {
		at = append(at, uint32(len(encoded)-in.Len()))
		in.Bytes()
		end := in.UpTo(uint64(r.footer))
		if end < last {
			return false
		}
		last = end
	}
	r.fences = fences{string(encoded), slices.Clone(at)}
	return in.OK()
}

// write durably fills a new run, which has at most r.rows rows.
func (r *run) write(cfg *Config, rows iter.Seq[row]) (err error) {
	fsys, blockSize := cfg.Disk, usualBlock
	if cfg.Scattered {
		blockSize = smallBlock
	}
	f, err := fsys.Create(r.name)
	if err != nil {
		return err
	}
	var plain, packed, out, fences []byte
	var written int64
	seal := func(last bool) {
		packed = s2.EncodeSnappy(packed[:cap(packed)], plain)
		out = slices.Grow(out, len(packed)+r.aead.Overhead()) // Seal would leave no room for the next.
		plain, out = plain[:0], r.aead.Seal(out, nonceAt(r.size), packed, nil)
		if r.size = written + int64(len(out)); err == nil && (last || len(out) >= writeSize) {
			_, err = f.WriteAt(out, written)
			if !last { // The sync follows at once.
				f.WriteBack(written, int64(len(out)))
			}
			written, out = r.size, out[:0]
		}
	}
	r.filter, r.rows = newFilter(r.rows), 0
	for i := range r.lacks {
		r.lacks[i] = true
	}
	var key string
	endBlock := func() {
		seal(false)
		fences = binary.AppendUvarint(compact.AppendBytes(fences, key), uint64(r.size))
	}
	for row := range rows {
		key = row.key
		r.rows, r.lacks[firstByte(key)] = r.rows+1, false
		r.filter.add(hashKey(key))
		if plain = compact.AppendBytes(compact.AppendBytes(plain, key), row.value); len(plain) >= blockSize {
			if endBlock(); err != nil {
				break
			}
		}
	}
	if len(plain) > 0 {
		endBlock()
	}
	r.footer, plain = r.size, append(compact.AppendBytes(plain, []byte(r.filter)), fences...)
	r.readFences(fences)
	if seal(true); err == nil {
		err = fsys.Sync(f)
	}
	if err == nil { // Its name must outlast any manifest that has it.
		err = fsys.SyncDir(path.Dir(r.name))
	}
	return errors.Join(err, f.Close())
}

func (r *run) close() {
	if r.file != nil {
		_ = r.file.Close() // it was only read
		r.file = nil
	}
}
