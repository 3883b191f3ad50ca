//go:build linux

package e2e

import (
	"bytes"
	"crypto/hpke"
	"io"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/store"
	"lockbox/test/proctest"
)

// storedChunks reads a stopped device's chunks.
type storedChunks struct{ *store.Store }

func (storedChunks) Put(content.ChunkID, []byte) error { return io.ErrClosedPipe }

func (s storedChunks) Get(id content.ChunkID, buf []byte) ([]byte, error) {
	return s.Chunks.Append(buf[:0], id)
}

// opened is all that some keys lead to.
type opened struct {
	versions map[folder.VersionID]folder.Meta
	keys     map[[32]byte]bool // of versions and of chunks
	chunks   map[content.ChunkID]content.Ref
}

// openAll tries the keys in every recipient's place of every table, tries each
// wrapping key that gives on every envelope whatever its table, and follows
// what opens down to its chunks.
func openAll(t *testing.T, id circle.ID, kems []hpke.PrivateKey, envelopes []storedEnvelope, chunks storedChunks) opened {
	var openers []*envelope.Opener
	tables := map[*envelope.Table]bool{}
	for _, e := range envelopes {
		tables[e.table] = true
	}
	for table := range tables {
		for _, recipient := range table.Recipients {
			for _, kem := range kems {
				if opener, err := table.Opener(recipient, kem); err == nil {
					openers = append(openers, opener)
				}
			}
		}
	}
	o := opened{map[folder.VersionID]folder.Meta{}, map[[32]byte]bool{}, map[content.ChunkID]content.Ref{}}
	headers := make([]causal.Signed, len(envelopes))
	for i, e := range envelopes {
		must(t, e.ReadHeader(id, &headers[i]))
		for _, opener := range openers {
			if key, err := opener.Unwrap(headers[i].ID, e.Wraps); err == nil {
				o.keys[key] = true
			}
		}
	}
	for i, e := range envelopes {
		for key := range o.keys {
			var m folder.Meta
			if e.Open(key, &m) == nil {
				o.versions[headers[i].ID] = m
			}
		}
	}
	for _, m := range o.versions {
		o.follow(t, m.Content, chunks)
	}
	return o
}

func (o opened) follow(t *testing.T, ref content.Ref, chunks storedChunks) {
	if !ref.Stored() {
		return
	}
	o.chunks[ref.ID], o.keys[ref.Key] = ref, true
	if ref.Level > 0 {
		sealed, err := chunks.Get(ref.ID, nil)
		must(t, err)
		children, err := content.Children(ref, sealed)
		must(t, err)
		for _, child := range children {
			o.follow(t, child, chunks)
		}
	}
}

func readRef(chunks storedChunks, ref content.Ref) ([]byte, error) {
	r := content.NewReader(chunks, ref)
	defer r.Close()
	var plain bytes.Buffer
	_, err := r.WriteTo(&plain)
	return plain.Bytes(), err
}

func TestEvictedKeysOpenNothingWrittenLater(t *testing.T) {
	const mark = "WRITTEN AFTER THE EVICTION"
	w, survivor, other, lost := trio(t)
	large := proctest.Random(8 << 20)
	survivor.Put("old-large", large)
	survivor.Put("old-small", "before")
	w.Settle(survivor, other, lost)
	survivor.Run("evict", lost.Name, "--yes", "--wait")
	survivor.Put("old-large", large[:4<<20]+mark+large[4<<20+len(mark):])
	other.Put("old-small", mark)
	other.Put("new-secret-name", mark+"!")
	w.Settle(survivor, other)
	survivor.Stop()
	lost.Stop()

	lostKeys, survivorKeys := keysOf(t, w, lost), keysOf(t, w, survivor)
	envelopes := append(storedEnvelopes(t, lost), storedEnvelopes(t, survivor)...)
	s, err := store.Open(store.Config{Disk: disk.Dir(survivor.Home), Tenure: survivorKeys.Tenure})
	must(t, err)
	defer s.Close()
	chunks := storedChunks{s}

	thief := openAll(t, lostKeys.Circle, lostKeys.KEMs(), envelopes, chunks)
	owner := openAll(t, lostKeys.Circle, survivorKeys.KEMs(), envelopes, chunks)
	if len(thief.versions) != 2 || len(owner.versions) != 5 {
		t.Fatalf("the evicted keys open %d versions and the survivor's %d, want 2 and 5", len(thief.versions), len(owner.versions))
	}
	marked := 0
	for id, ref := range owner.chunks {
		plain, err := readRef(chunks, ref)
		must(t, err)
		if !strings.Contains(string(plain), mark[:len(mark)/2]) && !strings.Contains(string(plain), mark[len(mark)/2:]) {
			continue
		}
		marked++
		if _, known := thief.chunks[id]; known {
			t.Errorf("the evicted keys lead to a chunk with new bytes")
		}
		for ref.Key = range thief.keys {
			if _, err := readRef(chunks, ref); err == nil {
				t.Errorf("a key that the evicted device held opens new bytes")
			}
		}
	}
	if marked < 3 {
		t.Errorf("the survivor's keys found the new bytes in only %d chunks", marked)
	}

	for _, n := range []*node{survivor, lost} {
		if n.DiskHolds([]byte(mark), []byte("secret-name"), []byte("old-large"), []byte(large[:32]), []byte(n.Phrase)) {
			t.Errorf("%s's disk holds plaintext", n.Name)
		}
		if strings.Contains(n.Log(), "old-") {
			t.Errorf("%s logged a file's name", n.Name)
		}
	}
}
