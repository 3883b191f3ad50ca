// Package checkout remembers what each local copy of a file held when it last
// matched the folder, so that putting it back drops nobody's edit.
//
// A checkout is a local file or tree, named by its absolute path, together with
// the path in the folder that it was got from or put to.
package checkout

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/content"
)

const (
	fileName = "checkouts"
	// maxNotes is how many notes outlast a compaction, newest first. A file has two.
	maxNotes = 2 << 20
	// keepLoaded is how long the notes stay in memory after their last use.
	keepLoaded = 5 * time.Second

	keySize  = 15
	noteSize = keySize + stateSize + 1
)

type key [keySize]byte

// A note says what a copy held, and whether it came from the folder.
type note struct {
	state
	got bool
	// unsynced is set if that was put, and is not known to have reached a second device.
	unsynced bool
	// pushed is set on the device's note if that was put from a copy that never came from the folder.
	pushed bool
	// era is the place, among the home's circles, of the one in which it was noted.
	era uint8
}

// The bits of a stored note's last byte.
const (
	gotBit = 1 << iota
	unsyncedBit
	pushedBit
	eraShift = iota
)

func readNote(b []byte) note {
	bits := b[stateSize]
	return note{state(b), bits&gotBit != 0, bits&unsyncedBit != 0, bits&pushedBit != 0, bits >> eraShift}
}

func (n note) appendTo(b []byte) []byte {
	bits := n.era << eraShift
	for i, set := range [...]bool{n.got, n.unsynced, n.pushed} {
		if set {
			bits |= 1 << i
		}
	}
	return append(append(b, n.state[:]...), bits)
}

// A Ledger is a home's notes. On disk they are a run of keyed digests, of which a
// later one overrides an earlier. It is safe for concurrent use.
type Ledger struct {
	disk   disk.FS
	secret []byte
	codecs []*content.Codec // by era
	era    uint8

	mu      sync.Mutex
	notes   map[key]note // nil if not loaded
	stored  int          // notes in the file, overridden ones too
	unsaved []byte
	unload  *time.Timer

	awaited awaited
}

// Open returns the ledger of a home, under a secret of 32 bytes. chunkSecrets are those of
// the home's circles, at most 32, and era is the place of the present one.
func Open(home disk.FS, secret []byte, chunkSecrets [][32]byte, era int) *Ledger {
	l := &Ledger{disk: home, secret: secret, era: uint8(era)}
	for _, chunkSecret := range chunkSecrets {
		l.codecs = append(l.codecs, content.NewCodec(chunkSecret, rand.Reader))
	}
	l.unload = time.AfterFunc(keepLoaded, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.notes = nil
	})
	return l
}

func (l *Ledger) digest(out, data []byte) {
	// Every out is far shorter than the sum, so none can be extended.
	sum := sha256.Sum256(append(append(make([]byte, 0, 256), l.secret...), data...))
	copy(out, sum[:])
}

// key names a file of a checkout or, with no local path, the device's latest
// sight of it anywhere.
func (l *Ledger) key(local, path string) (k key) {
	l.digest(k[:], []byte("path\x00"+path+"\x00"+local))
	return k
}

// keys are a file's in a checkout, and the device's.
type keys [2]key

func (l *Ledger) keys(local, path string) keys { return keys{l.key(local, path), l.key("", path)} }

// A sighting is the state that a file was seen in.
type sighting struct {
	keys
	state
	unsynced bool
}

func (l *Ledger) load() error {
	l.unload.Reset(keepLoaded)
	if l.notes != nil {
		return nil
	}
	data, err := disk.ReadFile(l.disk, fileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.stored = len(data) / noteSize
	data = append(data[:l.stored*noteSize], l.unsaved...)
	l.notes = make(map[key]note, min(l.stored, maxNotes))
	live := len(data)
	for end := len(data); end > 0 && len(l.notes) < maxNotes; end -= noteSize {
		b := data[end-noteSize : end]
		if _, overridden := l.notes[key(b)]; !overridden {
			l.notes[key(b)] = readNote(b[keySize:])
			live -= noteSize
			copy(data[live:], b)
		}
	}
	// Compacting only saves space, so its failure can wait for the next load.
	if l.stored > 2*len(l.notes)+1000 && disk.WriteFile(l.disk, fileName, data[live:]) == nil {
		l.stored, l.unsaved = len(l.notes), nil
	}
	return nil
}

// find returns the note on a file of a checkout, or else the device's.
func (l *Ledger) find(k keys) (n note, own, found bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.load(); err != nil {
		return n, false, false, err
	}
	if n, own = l.notes[k[0]]; own {
		return n, true, true, nil
	}
	n, found = l.notes[k[1]]
	return n, false, found, nil
}

// record durably notes the states of files. What it cannot write it still remembers,
// and writes with the next.
func (l *Ledger) record(seen []sighting, got bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.load(); err != nil {
		return err
	}
	for _, file := range seen {
		for _, k := range file.keys {
			old := l.notes[k]
			n := note{state: file.state, got: got || old.got, unsynced: file.unsynced, era: l.era}
			if k == file.keys[1] && (k != file.keys[0] || got) { // It is the device's.
				n.pushed = !got && !l.notes[file.keys[0]].got || old.state == n.state && old.wasPushed()
			}
			l.set(k, n)
		}
	}
	return l.save()
}

// wasPushed also covers the notes of releases that kept no such mark.
func (n note) wasPushed() bool { return n.pushed || !n.got }

// confirm notes that some puts have reached a second device, unless their files have been seen since.
func (l *Ledger) confirm(seen []sighting) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.load(); err != nil {
		return err
	}
	for _, file := range seen {
		for _, k := range file.keys {
			if n := l.notes[k]; n.state == file.state {
				n.unsynced = false
				l.set(k, n)
			}
		}
	}
	return l.save()
}

func (l *Ledger) set(k key, n note) {
	if l.notes[k] != n {
		l.notes[k], l.unsaved = n, n.appendTo(append(l.unsaved, k[:]...))
	}
}

func (l *Ledger) save() (err error) {
	if len(l.unsaved) == 0 {
		return nil
	} else if l.stored == 0 {
		err = disk.WriteFile(l.disk, fileName, l.unsaved)
	} else if f, openErr := l.disk.Open(fileName); openErr != nil {
		return openErr
	} else {
		defer f.Close()
		if _, err = f.WriteAt(l.unsaved, int64(l.stored)*noteSize); err == nil {
			err = l.disk.Sync(f)
		}
	}
	if err == nil {
		l.stored, l.unsaved = l.stored+len(l.unsaved)/noteSize, nil
	}
	return err
}
