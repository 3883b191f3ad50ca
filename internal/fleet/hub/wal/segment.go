package wal

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"strconv"

	"lockbox/internal/base/disk"
)

// MaxEntry is the size of the largest entry.
const MaxEntry = 64 << 20

// A segment is the magic, a version byte, and entries. An entry is its length
// and its CRC-32C, each four big-endian bytes, and then its bytes.
const (
	dir         = "logs"
	magic       = "LBXHUB\n"
	version     = 1
	entryHeader = 8
	snapshotTmp = dir + "/snapshot" + disk.TempSuffix
	bufferSize  = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type segment struct {
	number uint64
	file   disk.File
	size   int64
}

func segmentName(n uint64) string { return fmt.Sprintf("%s/%010d", dir, n) }

func (s *segment) Write(p []byte) (int, error) {
	n, err := s.file.WriteAt(p, s.size)
	s.size += int64(n)
	return n, err
}

func appendEntry(buf, entry []byte) []byte {
	buf = binary.BigEndian.AppendUint32(buf, uint32(len(entry)))
	buf = binary.BigEndian.AppendUint32(buf, crc32.Checksum(entry, castagnoli))
	return append(buf, entry...)
}

// wholeEntries returns the length of the fewest entries that fill size bytes, or of all.
func wholeEntries(data []byte, size int) (n int) {
	for n < min(size, len(data)) {
		n += entryHeader + int(binary.BigEndian.Uint32(data[n:]))
	}
	return n
}

func listSegments(fsys disk.FS) ([]uint64, error) {
	if err := errors.Join(fsys.Mkdir(dir), fsys.SyncDir(".")); err != nil {
		return nil, err
	}
	names, err := fsys.List(dir)
	var numbers []uint64
	for _, name := range names {
		if n, err := strconv.ParseUint(name, 10, 64); err == nil {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}

func startSegment(fsys disk.FS, name string) (*segment, error) {
	f, err := fsys.Create(name)
	if err != nil {
		return nil, err
	}
	s := &segment{file: f}
	if _, err := s.Write(append([]byte(magic), version)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return s, nil
}

func createSegment(fsys disk.FS, n uint64) (*segment, error) {
	s, err := startSegment(fsys, segmentName(n))
	if err != nil {
		return nil, err
	}
	s.number = n
	if err := errors.Join(fsys.Sync(s.file), fsys.SyncDir(dir)); err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	return s, nil
}

// readSegment replays a segment's whole entries, and returns the number of
// bytes that are good, and that are not.
func readSegment(fsys disk.FS, n uint64, replay Replay) (good, bad int64, err error) {
	f, err := fsys.Open(segmentName(n))
	if err != nil {
		return 0, 0, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return 0, 0, err
	}
	// A killed process leaves entries that can be read but were never synced,
	// or whose sync failed. What is read here counts as durable.
	if err := fsys.Sync(f); err != nil {
		return 0, 0, err
	}
	f.DropCache()
	good, err = readEntries(bufio.NewReaderSize(io.NewSectionReader(f, 0, size), bufferSize), size, func(entry []byte) error { return replay(entry, false) })
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, 0, err
	}
	rest := make([]byte, size-good)
	if _, err := io.ReadFull(io.NewSectionReader(f, good, size-good), rest); err != nil {
		return 0, 0, err
	}
	bad, err = salvage(rest, replay)
	return size - bad, bad, err
}

// salvage replays whatever entries some damaged bytes hold, and counts the bytes that are in none.
func salvage(data []byte, replay Replay) (bad int64, err error) {
	for len(data) > entryHeader {
		n, rest := int64(binary.BigEndian.Uint32(data)), data[entryHeader:]
		if n == 0 || n > min(MaxEntry, int64(len(rest))) || crc32.Checksum(rest[:n], castagnoli) != binary.BigEndian.Uint32(data[4:]) {
			data, bad = data[1:], bad+1
			continue
		}
		if err := replay(rest[:n], true); err != nil {
			return 0, err
		}
		data = rest[n:]
	}
	return bad + int64(len(data)), nil
}

// readEntries replays a segment up to its first bad entry, and returns where that begins.
func readEntries(r io.Reader, size int64, replay func([]byte) error) (good int64, err error) {
	var header [entryHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil || string(header[:len(magic)]) != magic {
		return 0, err
	}
	if v := header[len(magic)]; v > version {
		return 0, fmt.Errorf("it is in format %d, from a newer Lockbox: upgrade this one", v)
	}
	var entry []byte
	for good = entryHeader; ; good += entryHeader + int64(len(entry)) {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return good, err
		}
		n := int64(binary.BigEndian.Uint32(header[:]))
		if n == 0 || n > min(MaxEntry, size-good) {
			return good, nil
		}
		entry = slices.Grow(entry[:0], int(n))[:n]
		if _, err := io.ReadFull(r, entry); err != nil {
			return good, err
		}
		if crc32.Checksum(entry, castagnoli) != binary.BigEndian.Uint32(header[4:]) {
			return good, nil
		}
		if err := replay(entry); err != nil {
			return good, err
		}
	}
}

// compact replaces the segments up to and including last with a snapshot, and
// returns its size. If ctx ends first it leaves them alone.
func (l *Log) compact(ctx context.Context, last uint64, snapshot iter.Seq[[]byte]) (int64, error) {
	fsys := l.fsys
	s, err := startSegment(fsys, snapshotTmp)
	if err != nil {
		return 0, err
	}
	out := bufio.NewWriterSize(s, bufferSize)
	for entry := range snapshot {
		from := s.size
		if _, err := out.Write(appendEntry(out.AvailableBuffer(), entry)); err != nil || ctx.Err() != nil {
			break // Flush repeats the error.
		}
		if s.size > from { // One great fsync would hold up the commits beside it.
			s.file.WriteBack(from, s.size-from)
		}
	}
	if err := errors.Join(out.Flush(), fsys.Sync(s.file), s.file.Close(), l.Before(true)); err != nil || ctx.Err() != nil {
		return 0, errors.Join(err, fsys.Remove(snapshotTmp))
	}
	if err := errors.Join(fsys.Rename(snapshotTmp, segmentName(last)), fsys.SyncDir(dir)); err != nil {
		return 0, err
	}
	numbers, err := listSegments(fsys)
	for _, n := range numbers {
		if n < last {
			err = errors.Join(err, fsys.Remove(segmentName(n)))
		}
	}
	return s.size, err
}
