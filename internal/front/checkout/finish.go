package checkout

import (
	"context"
	"errors"
	"path"
	"strings"

	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// A put deletes nothing just because the copy lacks it. But two kinds of file override another, and
// their programs delete them once that one is up to date: a database's log, and a ref that git packs.
// Left in the folder, the first would corrupt the new database, and the second would set a branch back.

// overriders gathers what a put must look at once all its items are saved. Names are relative to the top.
type overriders struct {
	listed  map[string]bool // the logs and refs that the copy has
	ours    map[string]bool // see noteDatabase
	logs    []logOf
	rescues []rescue
	packed  []*packedRefs
}

// list is called with each file and link.
func (p *Put) list(name string, item *files.Item) {
	if _, isLog := sqlite.DatabaseOf(name); isLog || strings.Contains(name, "refs/") {
		p.mu.Lock()
		if p.listed == nil {
			p.listed = map[string]bool{}
		}
		p.listed[name] = true
		p.mu.Unlock()
	}
	_, item.HadLog = p.had(name+sqlite.WAL, clean(item.Path)+sqlite.WAL)
}

// had returns the note on a file that this copy has had.
func (p *Put) had(name, at string) (note, bool) {
	k := p.Ledger.key(path.Join(p.Local, name), at)
	n, own, _, _ := p.Ledger.find(keys{k, k}) // Admit reports a failure.
	return n, own
}

// Finish is called once the whole copy has been saved with a result, and adds to that.
func (p *Put) Finish(ctx context.Context, result *files.Result) (err error) {
	add := func(more files.Result, failure error) {
		result.Receipts, err = append(result.Receipts, more.Receipts...), errors.Join(err, failure)
	}
	for _, log := range p.logs {
		if !p.listed[log.name+log.suffix] {
			add(p.clearLog(ctx, log))
		}
	}
	for _, r := range p.rescues {
		more, failure := p.saveRescued(ctx, r)
		if add(more, failure); failure == nil {
			p.note(files.Replace, r.log...)
		}
	}
	for _, refs := range p.packed {
		add(p.mergePacked(ctx, refs))
		add(p.updateRefs(ctx, refs))
	}
	return err
}
