package player

import (
	"errors"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
	"lockbox/test/lab/record"
	"lockbox/test/scan"
)

// The checker learns that an evicted device cannot open a later write by
// comparing two sets of fingerprints: the keys that the write added, and all
// the keys on the evicted disk. So no key has to leave its machine.

// stored sums up the envelopes on a disk.
type stored struct {
	recipients [][]record.Hash // each distinct list
	keys       []record.Hash   // each envelope's content key
}

func (l *life) scan() (s stored, err error) {
	var last *envelope.Table
	err = scan.Home(l.disk, func(e scan.Envelope) {
		s.keys = append(s.keys, contentKey(e.Envelope))
		if e.Table == last {
			return
		}
		last = e.Table
		recipients := shorts(e.Table.Recipients)
		if !slices.ContainsFunc(s.recipients, func(known []record.Hash) bool { return slices.Equal(known, recipients) }) {
			s.recipients = append(s.recipients, recipients)
		}
	})
	return s, err
}

// contentKey fingerprints an envelope's content key by the commitment that
// begins its body.
func contentKey(e envelope.Envelope) record.Hash {
	const commitmentSize = 32
	return record.Sum(e.Body[:min(len(e.Body), commitmentSize)])
}

// recordKeys records the keys of a new version, and of the chunks that it does
// not share with the versions it replaced.
func (l *life) recordKeys(r *running, op int, v *folder.Version) error {
	lease := r.Replica().Lease(lane.Urgent)
	defer lease.Release()
	var refs []content.Ref
	err := r.Replica().View(func(t *folder.Tree) {
		// A rename shares the chunks of the edit that it builds on.
		dots := slices.Clone(v.Needs)
		for _, ref := range v.Replaces {
			dots = append(dots, ref.Dot)
		}
		for _, d := range dots {
			// One that is not yet marked as here may have been fetched for this very edit.
			if old := t.Get(d); old != nil {
				refs = append(refs, old.Content)
			}
		}
		refs = append(refs, v.Content)
		for _, ref := range refs {
			lease.Pin(ref)
		}
	})
	if err != nil {
		return err
	}
	seen := map[content.Ref]bool{}
	var keys []record.Hash
	for _, ref := range refs {
		keys, err = appendChunkKeys(nil, lease, ref, seen)
	}
	if err != nil { // An earlier version that cannot be read only makes more keys count as new.
		return err
	}
	l.tap.mu.Lock()
	defer l.tap.mu.Unlock()
	l.record(record.Event{Kind: record.Keyed, Op: op, Keys: append(keys, l.tap.contentKeys[v.ID])})
	return nil
}

// chunkKeysHeld returns the key of every chunk of every version that a device
// has, history included.
func chunkKeysHeld(r *running) (keys []record.Hash, err error) {
	lease := r.Replica().Lease(lane.Urgent)
	defer lease.Release()
	var refs []content.Ref
	err = r.Replica().View(func(t *folder.Tree) {
		for v := range t.Each(t.Shown.Union(t.Past)) {
			if r.Replica().Has(v) {
				refs = append(refs, v.Content)
				lease.Pin(v.Content)
			}
		}
	})
	seen := map[content.Ref]bool{}
	for _, ref := range refs {
		var readErr error
		keys, readErr = appendChunkKeys(keys, lease, ref, seen)
		err = errors.Join(err, readErr)
	}
	return keys, err
}

// appendChunkKeys fingerprints the key of each chunk under ref that is not in seen.
func appendChunkKeys(keys []record.Hash, store content.Store, ref content.Ref, seen map[content.Ref]bool) ([]record.Hash, error) {
	if !ref.Stored() || seen[ref] {
		return keys, nil
	}
	// Different Refs can name parts of one chunk, whose key counts once.
	if chunk := (content.Ref{ID: ref.ID}); !seen[chunk] {
		seen[chunk], keys = true, append(keys, record.Sum(ref.Key[:]))
	}
	seen[ref] = true
	if ref.Level == 0 {
		return keys, nil
	}
	sealed, err := store.Get(ref.ID, nil)
	if err != nil {
		return keys, err
	}
	children, err := content.Children(ref, sealed)
	for i := 0; i < len(children) && err == nil; i++ {
		keys, err = appendChunkKeys(keys, store, children[i], seen)
	}
	return keys, err
}
