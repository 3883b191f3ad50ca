package player

import (
	"bytes"
	"context"
	"io"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/test/lab/plan"
)

// direct is the client that calls the folder as the local API does.
type direct struct{ folder *files.Folder }

type directFile struct {
	direct
	path string
	file *files.File // nil if there was none
}

func (d direct) create(path string) openFile { return directFile{direct: d, path: path} }

func (d direct) open(ctx context.Context, path string) (openFile, []byte, error) {
	file, err := d.folder.Open(ctx, path)
	if err != nil {
		return nil, nil, err
	}
	f := directFile{d, path, file}
	data := make([]byte, file.Size())
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, file.Size()), data); err != nil {
		f.close()
		return nil, nil, err
	}
	return f, data, nil
}

func (f directFile) close() {
	if f.file != nil {
		_ = f.file.Close() // it was only read
	}
}

func (f directFile) save(ctx context.Context, c change) (files.Result, error) {
	options := files.PutOptions{Base: &files.Entry{}}
	if f.file != nil {
		options.Base = &f.file.Entry
	}
	switch c.Verb {
	case plan.Delete:
		return f.unchanged().Remove(ctx, f.path, false)
	case plan.Rename:
		// Another device may have written the new path already, having missed this rename.
		return f.unchanged().Rename(ctx, f.path, plan.Path(c.To), files.RenameOptions{Base: &files.Entry{}})
	case plan.Overwrite:
		return f.folder.Put(ctx, f.path, bytes.NewReader(c.data), options)
	default:
		return f.folder.Edit(ctx, f.path, options, func(e *content.Editor, _ int64) error {
			_, err := e.WriteAt(c.data, int64(c.offset))
			return err
		})
	}
}

// unchanged returns a folder that takes a change only while the path holds what was read.
func (f directFile) unchanged() *files.Folder {
	return f.folder.If(f.path, func(now *files.Entry) error {
		if now == nil || now.ID != f.file.ID {
			return errChanged
		}
		return nil
	})
}

// subject returns the version that a save was for. Those of any directories
// that it had to make come before it.
func subject(result files.Result) *folder.Version {
	versions := result.Receipts[0].Versions
	return versions[len(versions)-1]
}
