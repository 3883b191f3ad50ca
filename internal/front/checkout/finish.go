package checkout

import (
	"context"
	"errors"
	"path"
	"strings"

	"lockbox/internal/shell/files"
)

// A put deletes nothing just because the copy lacks it. But git deletes a ref's file once it has
// packed the ref. Left in the folder, that would set the branch back.

// overriders gathers what a put must look at once all its items are saved. Names are relative to the top.
type overriders struct {
	listed map[string]bool // the refs that the copy has
	packed []*packedRefs
}

// list is called with each file and link.
func (p *Put) list(name string) {
	if strings.Contains(name, "refs/") {
		p.mu.Lock()
		if p.listed == nil {
			p.listed = map[string]bool{}
		}
		p.listed[name] = true
		p.mu.Unlock()
	}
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
	for _, refs := range p.packed {
		add(p.mergePacked(ctx, refs))
		add(p.updateRefs(ctx, refs))
	}
	return err
}
