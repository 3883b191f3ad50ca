package checkout

import (
	"bytes"
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/git"
	"lockbox/internal/shell/files"
)

// packedRefs are those of a repository in the copy.
type packedRefs struct {
	name, path string // of the repository
	attrs      files.Attrs
	text       bytes.Buffer
	rival      *files.Entry // the folder's, if both had changed
	// seen is noted only once the refs are up to date, or the next put would take them for untouched.
	seen []sighting
}

// readPacked returns nil unless item has a repository's packed refs.
func readPacked(name string, item *files.Item) *packedRefs {
	if path.Base(name) != git.PackedRefs || item.Body == nil {
		return nil
	}
	refs := &packedRefs{name: path.Dir(name), path: path.Dir(clean(item.Path)), attrs: item.Attrs}
	item.Body = io.TeeReader(item.Body, &refs.text)
	return refs
}

// packedBefore is what a repository in the copy had packed when it last matched the folder.
type packedBefore struct {
	ids        map[string]string // nil if history no longer has that
	text       string
	own, known bool // as in merge
}

func (p *Put) packedBefore(ctx context.Context, name, at string) packedBefore {
	before, ok := p.wasPacked[name]
	if ok {
		return before
	}
	var base note
	at = path.Join(at, git.PackedRefs)
	base, before.own, before.known, _ = p.Ledger.find(p.Ledger.keys(path.Join(p.Local, name, git.PackedRefs), at)) // Admit reports a failure.
	if _, hadRepository := p.had(path.Join(name, "HEAD"), path.Join(path.Dir(at), "HEAD")); hadRepository && !before.own {
		before = packedBefore{ids: map[string]string{}, own: true, known: true} // It had packed nothing.
	} else if before.known {
		if text := p.readVersion(ctx, at, base, git.MaxPackedRefs); text != nil {
			before.text = string(text)
			before.ids = maps.Collect(git.Packed(before.text))
		}
	}
	if p.wasPacked == nil {
		p.wasPacked = map[string]packedBefore{}
	}
	p.wasPacked[name] = before
	return before
}

// startFromPacked gives a ref of which the copy has had no file the base that it had among the packed ones.
func (m *merge) startFromPacked(ctx context.Context, name, at string) {
	for i := 0; i < len(name) && !m.own; i++ {
		ref := name[i:]
		if i > 0 && name[i-1] != '/' || !strings.HasPrefix(ref, "refs/") {
			continue
		}
		before := m.packedBefore(ctx, path.Clean(name[:i]), strings.TrimSuffix(at, ref))
		if id, packed := before.ids[ref]; before.own || packed && !m.known {
			m.base, m.own, m.known = note{state: m.Ledger.stateOfText(id), era: m.Ledger.era}, before.own, packed
		}
	}
}

// mergePacked gives the packed refs that have been put the changes of those that they have pushed aside. git
// reads only one file, and would lose the other's tags and bring back branches whose commits are gone.
func (p *Put) mergePacked(ctx context.Context, refs *packedRefs) (result files.Result, err error) {
	before := p.packedBefore(ctx, refs.name, refs.path)
	if refs.rival == nil || before.ids == nil || refs.rival.Size() > git.MaxPackedRefs {
		return result, nil
	}
	rival, err := p.Folder.OpenEntry(ctx, refs.rival)
	if err != nil {
		return result, err
	}
	defer rival.Close()
	theirs, err := io.ReadAll(rival.Body())
	if err != nil {
		return result, err
	}
	base := git.WithPacked(before.text, refs.text.String(), func(ref, id string) bool { // To pack a ref is not to change it.
		was, had := p.had(path.Join(refs.name, ref), path.Join(refs.path, ref))
		return had && was.content() == p.Ledger.stateOfText(id).content()
	})
	merged, whole := git.MergePacked(base, refs.text.String(), string(theirs))
	entries, err := p.Folder.List(ctx, clean(refs.path))
	ours := slices.IndexFunc(entries, func(e files.Entry) bool {
		return e.Name == git.PackedRefs && p.Ledger.stateOf(&e).content() == refs.seen[0].content()
	})
	aside := slices.IndexFunc(entries, func(e files.Entry) bool { return e.ConflictOf != "" && e.Dot == refs.rival.Dot })
	if ours < 0 || aside < 0 { // Someone has been quicker.
		return result, err
	}
	result, err = p.Folder.Put(ctx, path.Join(refs.path, git.PackedRefs), strings.NewReader(merged), files.PutOptions{Base: &entries[ours]})
	if err != nil || !whole {
		return result, err
	}
	gone, err := p.Folder.Remove(ctx, path.Join(refs.path, entries[aside].Name), false)
	if result.Receipts = append(result.Receipts, gone.Receipts...); err == nil {
		p.Conflicts--
	}
	return result, err
}

// updateRefs puts each packed ref that has a file of its own in the folder, as if the copy still had
// that file. So it meets another device's commit as any edit does. A branch that has moved gets
// a file in any case, since that commit may have yet to arrive.
func (p *Put) updateRefs(ctx context.Context, refs *packedRefs) (files.Result, error) {
	before := p.packedBefore(ctx, refs.name, refs.path)
	result, err := p.Folder.Import(ctx, func(yield func(files.Item, error) bool) {
		for ref, id := range git.Packed(refs.text.String()) {
			name, item := path.Join(refs.name, ref), files.Item{Path: path.Join(refs.path, ref), Kind: folder.File, Attrs: refs.attrs, Body: strings.NewReader(id)}
			base, had := p.had(name, item.Path)
			moved := had && base.content() != p.Ledger.stateOfText(id).content() || !had && before.ids[ref] != id
			if p.listed[name] || !had && !moved && !p.Replace {
				continue
			}
			now, err := p.Folder.Stat(ctx, item.Path)
			if files.HasNoPlace(err) {
				if err = nil; !moved || !had && !before.known || !git.KeepsFile(ref) {
					continue
				}
			} else if err == nil && now.Kind != folder.File {
				continue
			}
			if (err != nil || p.Admit(ctx, name, &item)) && !yield(item, err) {
				return
			}
		}
	})
	if err == nil {
		p.note(files.Replace, refs.seen...)
	}
	return result, err
}

// onlyRefreshed reports whether item is git's index, and stages just what it did when the copy last
// matched the folder. git rewrites it at any look, which must not pass for an edit.
func (p *Put) onlyRefreshed(ctx context.Context, item *files.Item, base note) (bool, error) {
	if path.Base(item.Path) != git.IndexName || item.Body == nil {
		return false, nil
	}
	was, wasIndex := git.ReadIndex(p.readVersion(ctx, item.Path, base, git.MaxIndex))
	if !wasIndex {
		return false, nil // Both are kept.
	}
	data, err := io.ReadAll(io.LimitReader(item.Body, git.MaxIndex))
	item.Body = io.MultiReader(bytes.NewReader(data), item.Body)
	is, isIndex := git.ReadIndex(data)
	return isIndex && is == was, err
}
