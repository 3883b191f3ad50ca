package files

import (
	"context"
	"io"
	"path"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/unit"
)

// meaningAt returns the meaning that a file has, or will have at the path to. It waits for no peer.
func (l *layer) meaningAt(ctx context.Context, at, to string) unit.Meaning {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	lease := l.lease().Until(ctx)
	defer lease.Release()
	var e Entry
	err := l.view(func(t *folder.Tree) (err error) {
		e, err = l.pinExisting(t, lease, at)
		return err
	})
	if err != nil {
		return ""
	}
	return readMeaning(lease, &e.Meta, to)
}

// MeaningOf returns that of a file that looks rewrite, if its content is here.
func (f *Folder) MeaningOf(e *folder.Meta) unit.Meaning {
	lease := f.shared.lease().Until(ended)
	defer lease.Release()
	return readMeaning(lease, e, e.Name)
}

func readMeaning(lease *replica.Lease, e *folder.Meta, to string) unit.Meaning {
	if e.Kind != folder.File || e.Content.Size > unit.MaxMeaningBytes {
		return ""
	} else if known := e.Meaning(); known != "" {
		return known
	}
	r := content.NewReader(lease, e.Content)
	defer r.Close()
	data, err := io.ReadAll(io.NewSectionReader(r, 0, e.Content.Size))
	if err != nil {
		return ""
	}
	return unit.MeaningOf(path.Base(to), data)
}
