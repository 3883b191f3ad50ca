package sqlite

// SQLCipher and its like encrypt each page by itself, and keep the logs' formats. So a log can be
// folded without the key, though little of the result can be checked.

// saltSize is how much of an encrypted database's start is the same in all its versions.
const saltSize = 16

// MayBeEncrypted reports whether a file has a database's size, and starts with noise. Much else does too.
func MayBeEncrypted(file File) (bool, error) {
	const leastValues = 160 // Random bytes have 221, give or take 5.
	var start [minPage]byte
	if !MayBeDatabase(file.Size()) {
		return false, nil
	} else if whole, err := readFull(file, start[:], 0); !whole || [20]byte(start[72:]) == [20]byte{} { // as in a plain header
		return false, err
	}
	var seen [256]bool
	values := 0
	for _, b := range start {
		if !seen[b] {
			seen[b], values = true, values+1
		}
	}
	return values >= leastValues, nil
}

// IsPair reports whether two files are a database and a log, whose name ends in a suffix.
// An encrypted database shows only by a log that SQLite has surely written.
func IsPair(db File, suffix string, log File) (bool, error) {
	look, err := LookAt(suffix, log)
	if look == Other {
		return false, err
	} else if is, err := IsDatabase(db); is || err != nil || look != Begun {
		return is, err
	} else if may, err := MayBeEncrypted(db); !may || suffix == Index {
		return may, err
	}
	patch, err := Read(suffix, log)
	return !patch.Empty(), err
}

// checkEncryptedFit requires whole pages, none missing, and the same salt.
func (p Patch) checkEncryptedFit(db File) error {
	var before, after [saltSize]byte
	if _, err := readFull(db, before[:], 0); err != nil {
		return err
	} else if _, err := readFull(p.Over(db), after[:], 0); err != nil {
		return err
	} else if before != after || db.Size()%p.page != 0 {
		return errUnsound
	}
	for at := db.Size(); at < p.size; at += p.page {
		if _, ok := p.pages[uint32(at/p.page+1)]; !ok && at != LockOffset {
			return errUnsound
		}
	}
	return nil
}
