package drafts

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math"
	"path"
	"slices"
	"syscall"

	"lockbox/internal/base/disk"
)

const (
	// framing is what a record takes besides its plain bytes: a length, a nonce and a tag.
	framing   = 4 + 12 + 16
	minSealed = framing + 1 + 8 + 8
	// trailerIndex is that of the trailer, an empty record that follows a state once that is on the
	// disk, until the next is written over it. So what is wrong before it is damage, and no torn end.
	trailerIndex = math.MaxUint64

	// The search for a record beyond some damage gives up after maxTries places, and allows for
	// maxLost records in between. That is a few blocks of the smallest.
	maxTries, maxLost = 8, 512
)

// appendSealed appends a record's length and its ciphertext, bound to its draft and its index there.
func appendSealed(b []byte, sealer cipher.AEAD, plain []byte, name string, index uint64) []byte {
	return sealer.Seal(binary.BigEndian.AppendUint32(b, uint32(len(plain)+sealer.Overhead())), nil, plain, place(name, index))
}

func place(name string, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(name), index)
}

// An opened record is valid until the next is read.
type opened struct {
	plain []byte
	at    int64
	index uint64
}

func (o opened) end() int64 { return o.at + framing + int64(len(o.plain)) }

// A reader opens the records of a draft under one key.
type reader struct {
	file          disk.File
	size          int64
	name          string
	sealer        cipher.AEAD
	sealed, plain []byte
	// salvage gives zeros for a block that cannot be read. Otherwise that is an error, and so never a torn end.
	salvage bool
}

func withReader(home disk.FS, name string, sealer cipher.AEAD, use func(*reader) error) error {
	file, err := home.Open(path.Join(dirName, name))
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	return use(&reader{file: file, size: size, name: name, sealer: sealer})
}

// each visits the records up to the first that does not open, as a power cut leaves them.
// With pastDamage it visits all that it can find.
func (r *reader) each(pastDamage bool, visit func(opened) error) error {
	for at, index := int64(0), uint64(0); at < r.size; {
		o, ok, err := r.open(at, index, index)
		if err == nil && !ok && pastDamage {
			o, ok, err = r.search(at, index)
		}
		if err != nil || !ok {
			return err
		} else if err := visit(o); err != nil {
			return err
		}
		at, index = o.end(), o.index+1
	}
	return nil
}

func (r *reader) bytesAt(buf []byte, at, size int64) ([]byte, error) {
	buf = slices.Grow(buf[:0], int(size))[:size]
	n, unread, err := disk.SalvageAt(r.file, buf, at)
	if err == nil && unread > 0 && !r.salvage {
		err = fmt.Errorf("read %s in the home: %w", path.Join(dirName, r.name), syscall.EIO)
	}
	return buf[:n], err
}

// endOf returns where a record would end that starts at some bytes, if it can be one.
func (r *reader) endOf(start []byte, at int64) (end int64, ok bool) {
	if len(start) < 4 {
		return 0, false
	}
	size := 4 + int64(binary.BigEndian.Uint32(start))
	return at + size, size >= framing && size <= 4+maxRecord && at+size <= r.size
}

// open tries the record at an offset under some indexes.
func (r *reader) open(at int64, first, last uint64) (o opened, ok bool, err error) {
	if r.sealed, err = r.bytesAt(r.sealed, at, 4); err != nil {
		return o, false, err
	}
	end, ok := r.endOf(r.sealed, at)
	if !ok {
		return o, false, nil
	} else if r.sealed, err = r.bytesAt(r.sealed, at+4, end-at-4); err != nil {
		return o, false, err
	}
	r.plain = slices.Grow(r.plain[:0], len(r.sealed))
	for more := range last - first + 1 {
		if plain, err := r.sealer.Open(r.plain, nil, r.sealed, place(r.name, first+more)); err == nil {
			return opened{plain, at, first + more}, true, nil
		}
	}
	return o, false, nil
}

// search finds the first record that opens after one that does not. Its length may be what
// is damaged, so any offset is tried from which two lengths in a row make sense.
func (r *reader) search(from int64, index uint64) (o opened, ok bool, err error) {
	var window, next []byte
	for base, tries := from+minSealed, 0; base < r.size; base += maxWrite {
		if window, err = r.bytesAt(window, base, maxWrite+3); err != nil {
			return o, false, err
		}
		for i := range min(len(window), maxWrite) {
			at := base + int64(i)
			end, fits := r.endOf(window[i:], at)
			if !fits {
				continue
			} else if next, err = r.bytesAt(next, end, 4); err != nil {
				return o, false, err
			} else if _, fits = r.endOf(next, end); !fits && end < r.size-framing {
				continue
			}
			o, ok, err = r.open(at, index+1, index+uint64(min((at-from)/minSealed, maxLost)))
			if tries++; ok || err != nil || tries == maxTries {
				return o, ok, err
			}
		}
	}
	return o, false, nil
}

// trailer returns the draft's trailer, if it ends in one.
func (r *reader) trailer() (opened, bool, error) {
	return r.open(max(0, r.size-framing), trailerIndex, trailerIndex)
}

// damaged reports whether durable writes lie beyond the first record that does not open. A power
// cut harms only the records that follow the last synced state.
func (r *reader) damaged() (bool, error) {
	var sound int64
	beyond, ended, proven := false, false, false
	err := r.each(true, func(o opened) error {
		if beyond = beyond || o.at != sound; !beyond {
			sound = o.end()
		}
		proven, ended = proven || ended, beyond && endsSyncedState(o.plain)
		return nil
	})
	if err != nil {
		return false, err
	}
	trailer, ok, err := r.trailer()
	return proven || ok && trailer.at != sound, err
}
