package sqlite

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const journalHeader = 28

// isJournalHeader allows for a magic number of zero, which it is until the first sync.
func isJournalHeader(h []byte) bool {
	sector := uint32At(h, 20)
	return (bytes.HasPrefix(h, []byte(journalMagic)) || binary.BigEndian.Uint64(h) == 0) &&
		sector >= 32 && sector <= maxPage && bits.OnesCount32(sector) == 1 && isPageSize(uint32At(h, 24))
}

// readJournal returns what rolls a transaction back. A journal has a header for each of its syncs,
// at the start of a sector, and ends at the first header or record that is torn.
func readJournal(journal File) (Patch, error) {
	header := make([]byte, journalHeader)
	readHeader := func(at int64) (bool, error) {
		whole, err := readFull(journal, header, at)
		return whole && bytes.HasPrefix(header, []byte(journalMagic)), err
	}
	more, err := readHeader(0)
	if !more || !isJournalHeader(header) {
		return Patch{}, err
	}
	pages, sector, page := uint32At(header, 16), int64(uint32At(header, 20)), int64(uint32At(header, 24))
	patch := Patch{log: journal, page: page, size: int64(pages) * page, pages: map[uint32]int64{}, rollsBack: true}
	record := make([]byte, 4+page+4)
	for at := int64(0); more; more, err = readHeader(at) {
		at += sector
		for range uint32At(header, 8) { // With synchronous=OFF that is the largest number.
			if whole, err := readFull(journal, record, at); !whole {
				return patch, err
			}
			switch number := uint32At(record, 0); {
			case number == 0, int64(number) == LockOffset/page+1: // The second starts the name of a super-journal.
				return patch, nil
			case number > pages:
			case recordSum(uint32At(header, 12), record[4:4+page]) != uint32At(record, int(4+page)):
				return patch, nil
			default:
				patch.pages[number] = at + 4
			}
			at += int64(len(record))
		}
		at = (at + sector - 1) / sector * sector
	}
	return patch, err
}

func recordSum(nonce uint32, page []byte) uint32 {
	for i := len(page) - 200; i > 0; i -= 200 {
		nonce += uint32(page[i])
	}
	return nonce
}

// SuperJournal returns the path that ends the journal of a transaction over several databases, or "".
// Such a transaction commits, in all of them at once, when the file at that path is deleted.
func SuperJournal(journal File) (string, error) {
	const maxPath = 4096
	var end [8 + len(journalMagic)]byte // the path's length, its checksum, and the magic number
	at := journal.Size() - int64(len(end))
	if at < 0 {
		return "", nil
	} else if whole, err := readFull(journal, end[:], at); !whole || string(end[8:]) != journalMagic {
		return "", err
	}
	length := int64(uint32At(end[:], 0))
	if length > min(at, maxPath) {
		return "", nil
	}
	path := make([]byte, length)
	if whole, err := readFull(journal, path, at-length); !whole {
		return "", err
	}
	var signed, unsigned uint32 // It is a sum of C's chars.
	for _, b := range path {
		signed += uint32(int8(b))
		unsigned += uint32(b)
	}
	if sum := uint32At(end[:], 4); sum != signed && sum != unsigned {
		return "", nil
	}
	return string(path), nil
}
