package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"lockbox/internal/front/api"
	"lockbox/internal/front/transfer"
	"lockbox/internal/rules/sqlite"
)

// getLogs follows the get of a lone file. If that is a SQLite database, some of its commits may be in a log.
func (e *env) getLogs(ctx context.Context, client *api.Client, x *transfer.Extraction, path string, db gotFile) error {
	if !transfer.IsDatabase(db.local) {
		return nil
	}
	for _, suffix := range sqlite.Changes {
		found, err := hasLog(ctx, client, path+suffix)
		if found {
			_, err = e.getTree(ctx, client, x, path+suffix, db.local+suffix)
		}
		if err != nil && !api.HasCode(err, api.CodeNotFound) {
			return err
		}
	}
	now, err := client.Open(ctx, path, "")
	if err != nil {
		return err
	} else if now.State != db.state {
		err = fmt.Errorf("%s changed while its log was read: get it again before you open it", path)
	}
	return errors.Join(err, now.Close())
}

// hasLog reports whether the folder has a database's log at a path.
func hasLog(ctx context.Context, client *api.Client, path string) (bool, error) {
	file, err := client.Open(ctx, path, "")
	if api.HasCode(err, api.CodeIsDirectory) || api.HasCode(err, api.CodeBadRequest) { // The name is too long for any file.
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, sqlite.MinPage))
	return err == nil && !sqlite.IsOther(bytes.NewReader(start)), err
}
