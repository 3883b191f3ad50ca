package checkout

import (
	"context"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// A note digests the sum of a content, and each circle has sums of its own. So a note from an
// earlier circle is compared with a file by reading that.

// holds reports whether a version has the content that a note describes. It fetches nothing to find out.
func (p *Put) holds(ctx context.Context, e *files.Entry, n note) bool {
	if n.era == p.Ledger.era || e.Kind != folder.File {
		return p.Ledger.stateOf(e).content() == n.content()
	}
	file, err := p.Folder.OpenEntry(ctx, e)
	if err != nil {
		return false
	}
	defer file.Close()
	return file.Local && p.Ledger.heldBefore(file, n)
}

// heldBefore is holds, for a note from an earlier circle.
func (l *Ledger) heldBefore(file *files.File, n note) bool {
	if int(n.era) >= len(l.codecs) {
		return false
	}
	ref, err := l.codecs[n.era].Measure(file.Body())
	return err == nil && l.stateOf(&files.Entry{Meta: folder.Meta{Kind: folder.File, Content: ref}}).content() == n.content()
}

// translate restates a base from an earlier circle, if the local file or the folder's still has its content.
func (m *merge) translate(ctx context.Context, at string, local *files.File) {
	same := &local.Entry
	now, _ := m.Folder.Stat(ctx, at) // It is compared again as the file is saved.
	if !m.Ledger.heldBefore(local, m.base) {
		if same = &now; now.Kind != folder.File || !m.holds(ctx, same, m.base) {
			return
		}
	}
	content := m.Ledger.stateOf(same).content()
	copy(m.base.state[:], content[:])
	if m.base.era = m.Ledger.era; m.lost {
		m.lost, m.doubt = m.lacks(ctx, at, &now, m.base.state)
	}
}

// versionOf returns the version in a path's history that a note describes, or nil.
func (p *Put) versionOf(ctx context.Context, at string, n note) *files.Entry {
	history, _ := p.Folder.History().Of(ctx, at) // The callers can do without.
	for i := range history {
		if e := &history[i].Entry; e.Kind == folder.File && p.holds(ctx, e, n) {
			return e
		}
	}
	return nil
}
