package checkout

import (
	"context"

	"lockbox/internal/shell/files"
)

// A copy from before the upgrade has a database and its log as two files, and put sends them as one.

// foldBase restates such a base, if the local database is just what the two amounted to.
func (m *merge) foldBase(ctx context.Context, at string, local *files.File) {
	if bare := m.versionOf(ctx, at, m.base); bare != nil && m.Folder.AmountedTo(ctx, at, bare, local.Content) {
		content := m.Ledger.stateOf(&local.Entry).content()
		copy(m.base.state[:], content[:])
	}
}
