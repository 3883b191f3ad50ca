package cli

import (
	"context"
	"errors"
	"fmt"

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
		if _, err := e.getTree(ctx, client, x, path+suffix, db.local+suffix); err != nil && !api.HasCode(err, api.CodeNotFound) {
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
