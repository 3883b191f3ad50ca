// Package eventlog merges the hubs' records into one sequence in an admin's home, with each event once.
//
// One transaction takes some events and moves the places in the hubs' records, so a crash
// neither loses nor repeats any. Processes that share a home take turns at the file.
package eventlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"lockbox/internal/base/must"
	"lockbox/internal/base/text"
	"lockbox/internal/rules/event"
)

// turnWait is how long another process may keep the file.
const turnWait = time.Minute

var stateKey = []byte("state")

// A Log is safe for concurrent use.
type Log struct {
	Path string
	Keep uint64 // entries

	mu     sync.Mutex
	jammed fs.FileInfo // of a file that open has panicked on
}

// An Entry is an event as it was first told.
type Entry struct {
	_      struct{} `cbor:",toarray"`
	Event  event.Event
	Hub    string
	Cursor Cursor // just after it
}

type state struct {
	Last  Cursor          `cbor:"1,keyasint"`
	Marks map[string]Mark `cbor:"2,keyasint"`
}

// A txn is written only if it has changed.
type txn struct {
	state
	tx      *bolt.Tx
	entries *bolt.Bucket // by number
	changed bool
}

func (t *txn) bucket(name string) *bolt.Bucket {
	return must.Get(t.tx.CreateBucketIfNotExists([]byte(name)))
}

// seal adds the checksum that the database has none of.
func seal(v any) []byte {
	data := must.Get(cbor.Marshal(v))
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// unseal panics on damage, as the database does.
func unseal(data []byte, v any) {
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) || cbor.Unmarshal(data[:end], v) != nil {
		panic("an entry fails its checksum")
	}
}

func (l *Log) damaged(cause any) error {
	return fmt.Errorf("%s is damaged (%v): delete it, read without a cursor, and skip the ids that you have", l.Path, cause)
}

// open panics if the list of free pages is damaged. The file then stays locked by this process, so the panic is repeated.
func (l *Log) open() (*bolt.DB, error) {
	if now, err := os.Stat(l.Path); err == nil && os.SameFile(l.jammed, now) {
		panic("it cannot be opened")
	}
	l.jammed, _ = os.Stat(l.Path)
	db, err := bolt.Open(l.Path, 0o600, &bolt.Options{Timeout: turnWait})
	l.jammed = nil
	return db, err
}

func (l *Log) transact(f func(*txn) error) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // The file is mapped.
	defer func() {
		if cause := recover(); cause != nil {
			err = l.damaged(cause)
		}
	}()
	db, err := l.open()
	if _, system := errors.AsType[*fs.PathError](err); system || errors.Is(err, bolterrors.ErrTimeout) {
		return fmt.Errorf("open %s: %w", l.Path, err)
	} else if err != nil {
		return l.damaged(err)
	}
	defer db.Close()
	t := &txn{}
	if t.tx, err = db.Begin(true); err != nil {
		return err
	}
	defer func() { _ = t.tx.Rollback() }() // It fails after a commit.
	t.entries = t.bucket("entries")
	t.entries.FillPercent = 1 // It only grows at the end.
	if data := t.bucket("state").Get(stateKey); data == nil {
		t.Last.Log, t.Marks, t.changed = rand.Uint32()|1, map[string]Mark{}, true
	} else {
		unseal(data, &t.state)
	}
	if err := f(t); err != nil || !t.changed {
		return err
	}
	if err := t.bucket("state").Put(stateKey, seal(t.state)); err != nil {
		return err
	}
	return t.tx.Commit()
}

func key(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// first returns the number of the oldest entry, or of the next if there is none.
func (t *txn) first() uint64 { return t.Last.Number + 1 - t.entries.Sequence() }

func (t *txn) entry(number uint64) (e Entry) {
	unseal(t.entries.Get(key(number)), &e)
	return e
}

// put adds a key to a bucket, whose sequence counts them.
func put(b *bolt.Bucket, key, value []byte) error {
	return cmp.Or(b.Put(key, value), b.SetSequence(b.Sequence()+1))
}

// trim removes all but the highest keys.
func trim(b *bolt.Bucket, keep uint64) (err error) {
	var doomed [][]byte
	c := b.Cursor()
	for k, _ := c.First(); k != nil && keep+uint64(len(doomed)) < b.Sequence(); k, _ = c.Next() {
		doomed = append(doomed, k)
	}
	for _, k := range doomed {
		err = cmp.Or(err, b.Delete(k))
	}
	return cmp.Or(err, b.SetSequence(b.Sequence()-uint64(len(doomed))))
}

// Read returns up to limit entries from after a cursor, the cursor to go on from, and whether there are more.
func (l *Log) Read(after Cursor, limit int, now time.Time) (entries []Entry, next Cursor, more bool, err error) {
	err = l.transact(func(t *txn) error {
		first := t.first()
		next = cmp.Or(after, Cursor{Log: t.Last.Log})
		switch {
		case next.Log != t.Last.Log || next.Number > t.Last.Number || next.Number >= first && t.entry(next.Number).Cursor != next:
			return errForeign
		case next.Number+1 < first:
			e := event.Event{ID: event.IDOf(next, first), Source: event.FromAdmin, Time: now.Unix(), Action: event.Gap}
			e.Detail = "dropped from this home for room: " + text.Count(int(first-1-next.Number), "event")
			next = Cursor{Log: next.Log, Number: first - 1}
			entries = append(entries, Entry{Event: e, Cursor: next})
		}
		for len(entries) < limit && next.Number < t.Last.Number {
			e := t.entry(next.Number + 1)
			entries, next = append(entries, e), e.Cursor
		}
		more = next.Number < t.Last.Number
		return nil
	})
	return entries, next, more, err
}
