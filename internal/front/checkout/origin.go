package checkout

import (
	"context"
	"io"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/stale"
	"lockbox/internal/shell/files"
)

// A local file with no note may be a copy that was taken from the mount or from an export, before the version that it would replace.

// isNewTop reports whether the folder had nothing at the top, which is the first item's path.
func (p *Put) isNewTop(name, at string) bool {
	if name == "." && !p.Replace {
		p.view(func(t *folder.Tree) {
			_, err := t.Lookup(at)
			p.newTop = files.HasNoPlace(err)
		})
	}
	return p.newTop
}

// reviewOrigin adds that question to an item's review.
func (m *merge) reviewOrigin(ctx context.Context, item *files.Item) {
	first, at := item.Review, item.Path
	item.Review = func(local *files.File) {
		if first != nil {
			first(local)
		}
		m.stale = m.mayLack(ctx, at, local)
	}
}

// mayLack reports whether a local file may have been made without the version that is at a path.
func (m *merge) mayLack(ctx context.Context, at string, local *files.File) bool {
	var now files.Entry
	m.view(func(t *folder.Tree) { now, _ = t.Lookup(at) }) // A new file does not wait for the device to catch up.
	if now.Kind != folder.File || now.Content.Sum == local.Content.Sum {
		return false
	}
	got := m.known && m.base.got && m.base.content() == m.Ledger.stateOf(&now).content()
	if !got && m.ReadOnlyEarlier != nil && m.ReadOnlyEarlier(&now) {
		return true
	}
	history, _ := m.Folder.History().Of(ctx, at) // With none, nothing shows it.
	versions := map[stale.Content]*files.Entry{contentOf(&now): &now}
	var earlier []stale.Content
	for i := range history {
		if e := &history[i].Entry; e.Kind == folder.File && versions[contentOf(e)] == nil {
			versions[contentOf(e)], earlier = e, append(earlier, contentOf(e))
		}
	}
	read := func(c stale.Content) ([]byte, bool) {
		if c == contentOf(&local.Entry) {
			return bytesOf(local)
		}
		file, err := m.Folder.OpenEntry(ctx, versions[c])
		if err != nil {
			return nil, false
		}
		defer file.Close()
		if !file.Local { // A put fetches nothing.
			return nil, false
		}
		return bytesOf(file)
	}
	return stale.IsMadeFromEarlier(contentOf(&now), contentOf(&local.Entry), read, earlier...)
}

func contentOf(e *files.Entry) stale.Content {
	return stale.Content{Sum: e.Content.Sum, Size: e.Content.Size}
}

func bytesOf(file *files.File) ([]byte, bool) {
	data, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	return data, err == nil
}
