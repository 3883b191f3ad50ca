package checkout

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"lockbox/internal/rules/git"
	"lockbox/internal/shell/files"
)

// A repository is the directory of one of the copy's git indexes.
type repository struct{ name, path string }

// watchStates is called with the lock, for each file and link.
func (p *Put) watchStates(name, at string) {
	_, inside, ok := strings.Cut("/"+at, "/.git/")
	if !ok {
		return
	}
	if path.Base(name) == git.IndexName && !strings.Contains("/"+inside, "/refs/") {
		p.repositories = append(p.repositories, repository{path.Dir(name), path.Dir(at)})
	}
	for _, state := range [...]string{name, path.Dir(name)} {
		if slices.Contains(git.States[:], path.Base(state)) {
			p.listed[state] = true
		}
	}
}

var errOthersState = errors.New("it has changed in the folder")

// clearState takes away git's note of an operation that the copy has finished. It stays if anything
// in it has changed in the folder, even its time, since another's merge of one branch has the same bytes.
func (p *Put) clearState(ctx context.Context, name, at string) (result files.Result, err error) {
	untouched := func(name, at string, e *files.Entry) bool {
		base, had := p.had(name, at)
		now := p.Ledger.stateOf(e)
		return had && base.seenAs(now) == now
	}
	if _, had := p.had(name, at); !had || p.listed[name] {
		return result, nil
	}
	top, err := p.Folder.Stat(ctx, at)
	if err == nil && top.IsDir() {
		var entries []files.Entry
		entries, err = p.Folder.List(ctx, at)
		if slices.ContainsFunc(entries, func(e files.Entry) bool {
			return e.IsDir() || !untouched(path.Join(name, e.Name), path.Join(at, e.Name), &e)
		}) {
			return result, nil
		}
	} else if err == nil && !untouched(name, at, &top) {
		return result, nil
	}
	if err == nil {
		result, err = p.Folder.If(at, func(still *files.Entry) error {
			if still == nil || still.ID != top.ID {
				return errOthersState
			}
			return nil
		}).Remove(ctx, at, top.IsDir())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errOthersState) {
		return result, nil
	}
	return result, err
}
