package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"strings"
	"time"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/shell/files"
)

// WithDrafts returns the tree at top as the device's next start would leave it, having saved
// the writes that are only in drafts. Call done once the items have been written.
func WithDrafts(ctx context.Context, tree Tree, left *drafts.Left, top string) (_ Tree, done func()) {
	var held []*drafts.Recovered
	var failed error
	items := map[string]*Item{}
	left.Each(ctx, func(r *drafts.Recovered, err error) {
		if err != nil {
			failed = errors.Join(failed, err)
			return
		}
		held = append(held, r)
		for _, at := range append([]string{r.Path}, r.Links...) {
			if name, ok := below(at, top); ok {
				for items[name] != nil {
					name += "~"
				}
				items[name] = draftItem(ctx, r, name)
			}
		}
	})
	done = func() {
		for _, r := range held {
			r.Close()
		}
	}
	return func(yield func(*Item, error) bool) {
		dirs := map[string]bool{}
		for it, err := range tree {
			if err == nil && it.Mode.IsDir() {
				dirs[it.Path] = true
			} else if err == nil && items[it.Path] != nil {
				it = items[it.Path]
				delete(items, it.Path)
			}
			if !yield(it, err) || err != nil {
				return
			}
		}
		for _, it := range items {
			if !dirs[path.Dir(it.Path)] {
				it.Path = path.Base(it.Path)
			}
			if !yield(it, nil) {
				return
			}
		}
		if failed != nil {
			yield(nil, failed)
		}
	}, done
}

// below returns a path from the root as an Item's path in the tree at top.
func below(name, top string) (string, bool) {
	name, top = path.Join("/", name), path.Join("/", top)
	if name == top {
		return ".", true
	}
	return strings.CutPrefix(name, strings.TrimSuffix(top, "/")+"/")
}

func draftItem(ctx context.Context, r *drafts.Recovered, name string) *Item {
	open := func() *files.File { // The lease is r's, so only the reader is closed.
		return &files.File{Entry: files.Entry{Meta: folder.Meta{Content: r.Content}}, Reader: content.NewReader(r.Lease, r.Content)}
	}
	it := &Item{Path: name, Mode: fs.FileMode(*r.Attrs.Mode).Perm(), MTime: time.Unix(0, *r.Attrs.MTime), Xattrs: r.Attrs.Xattrs, Size: r.Content.Size, Ignored: r.Ignored}
	file := open()
	defer file.Reader.Close()
	it.Extents = storedExtents(ctx, file)
	it.WriteData = func(w io.Writer) (int64, error) {
		file := open()
		defer file.Reader.Close()
		return it.eachExtent(func(e Extent) (int64, error) { return file.WriteRange(w, e.Offset, e.Size) })
	}
	return it
}
