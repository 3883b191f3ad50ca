package checkout

import (
	"path"
	"slices"

	"lockbox/internal/front/transfer"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

// stampNote returns the note which says that a file of a checkout was in a state while it had a stamp.
func (l *Ledger) stampNote(file key, s state, stamp string) (k key, n note) {
	l.digest(k[:], slices.Concat([]byte("stamp\x00"), file[:]))
	l.digest(n.state[:], slices.Concat([]byte("stamp\x00"), s[:], []byte(stamp)))
	return k, n
}

// stamped returns the note on a file of a checkout, if that was made from a file with this stamp, and
// putting it again would not change the device's note.
func (l *Ledger) stamped(k keys, stamp string) (n note, ok bool) {
	n, own, _, _ := l.find(k) // The put meets any failure.
	at, want := l.stampNote(k[0], n.state, stamp)
	had, _, _, _ := l.find(keys{at, at})
	latest, _, _, _ := l.find(keys{k[1], k[1]})
	return n, own && had == want && n.era == l.era && (n.got || latest.state == n.state)
}

// Unchanged returns the indexes of the files that there is no need to put below top. Each is as it was
// when it was last put, and so is the folder's, which has reached a level. There must be few files.
func (p *Put) Unchanged(top string, local []transfer.Stamped, level replica.Level) (unchanged []int) {
	type candidate struct {
		note
		index   int
		at      string
		receipt *replica.Receipt
	}
	var known []candidate
	for i, file := range local {
		at := clean(path.Join(top, file.Path))
		if n, ok := p.Ledger.stamped(p.Ledger.keys(path.Join(p.Local, file.Path), at), file.Stamp); ok {
			known = append(known, candidate{note: n, index: i, at: at})
		}
	}
	r := p.Folder.Replica()
	p.view(func(t *folder.Tree) {
		for i := range known {
			c := &known[i]
			e, err := t.Lookup(c.at)
			if err != nil || e.Kind != folder.File || idOf(&e) != c.file || p.Ledger.stateOf(&e) != c.state {
				continue
			}
			if !e.Content.Stored() || r.Has(e.Version) || len(r.Holders(e.Version)) >= 2 { // Otherwise the put may repair it.
				c.receipt = r.ReceiptFor(e.Version)
			}
		}
	})
	for _, c := range known {
		reached := func(level replica.Level) bool {
			_, ok := r.Reached(c.receipt, level)
			return ok
		}
		if c.receipt != nil && reached(level) && (!c.unsynced || !reached(replica.Synced)) { // A put would note that it is synced.
			unchanged = append(unchanged, c.index)
		}
	}
	return unchanged
}
