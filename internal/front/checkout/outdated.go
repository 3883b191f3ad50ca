package checkout

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/git"
	"lockbox/internal/rules/order"
	"lockbox/internal/shell/files"
)

// A put deletes nothing just because the copy lacks it. But two kinds of file override another, and
// their programs delete them once that one is up to date: a database's log, and a ref that git packs.
// Left in the folder, the first would corrupt the new database, and the second would set a branch back.

var logSuffixes = [...]string{"-wal", "-journal", "-shm"}

const sqliteMagic = "SQLite format 3\x00"

// overriders gathers what a put must look at once all its items are saved. Names are relative to the top.
type overriders struct {
	listed map[string]bool // the logs and refs that the copy has
	logs   []logOf
	packed []packedRefs
}

type logOf struct {
	name, path, suffix string
	base               note
}

type packedRefs struct {
	name, path string // of the repository
	attrs      files.Attrs
	text       *bytes.Buffer
}

// watch is called with each file and link. It returns what to call once that is saved.
func (p *Put) watch(name string, item *files.Item) (saved func(replaced bool)) {
	isLog := slices.ContainsFunc(logSuffixes[:], func(suffix string) bool { return strings.HasSuffix(name, suffix) })
	if p.listed == nil {
		p.listed = map[string]bool{}
	}
	if isLog || strings.Contains(name, "refs/") {
		p.listed[name] = true
	}
	at, refs := clean(item.Path), packedRefs{}
	_, item.HadLog = p.had(name+order.LogSuffix, at+order.LogSuffix)
	if path.Base(name) == git.PackedRefs && item.Body != nil {
		refs = packedRefs{path.Dir(name), path.Dir(at), item.Attrs, new(bytes.Buffer)}
		item.Body = io.TeeReader(item.Body, refs.text)
	}
	return func(replaced bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if refs.text != nil {
			p.packed = append(p.packed, refs)
		}
		for _, suffix := range logSuffixes {
			// A log that the device knows from another copy goes only with a database that is replaced.
			base, had, known, _ := p.Ledger.find(p.Ledger.keys(path.Join(p.Local, name+suffix), at+suffix)) // Admit reports a failure.
			if name != "." && (had || replaced && (known || p.Replace)) {
				p.logs = append(p.logs, logOf{name, at, suffix, base})
			}
		}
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
	for _, log := range p.logs {
		if !p.listed[log.name+log.suffix] {
			add(p.removeLog(ctx, log))
		}
	}
	for _, refs := range p.packed {
		add(p.updateRefs(ctx, refs))
	}
	return err
}

var errOthersLog = errors.New("the log has changed in the folder")

// removeLog spares a log that has changed in the folder, which has someone else's commits.
func (p *Put) removeLog(ctx context.Context, log logOf) (result files.Result, err error) {
	at := log.path + log.suffix
	var start []byte
	if _, err = p.Folder.Stat(ctx, at); err == nil {
		start, err = p.read(ctx, log.path, len(sqliteMagic))
	}
	if err == nil && string(start) == sqliteMagic {
		result, err = p.Folder.If(at, func(now *files.Entry) error {
			if now == nil || now.Kind != folder.File || !p.Replace && p.Ledger.stateOf(now).content() != log.base.content() {
				return errOthersLog
			}
			return nil
		}).Remove(ctx, at, false)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errOthersLog) {
		return result, nil
	}
	return result, err
}

// read returns the start of a file, and nothing for a link.
func (p *Put) read(ctx context.Context, at string, most int) ([]byte, error) {
	if e, err := p.Folder.Stat(ctx, at); err != nil || e.Kind != folder.File {
		return nil, err
	}
	file, err := p.Folder.Open(ctx, at)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, int64(most)))
}

// updateRefs puts each packed ref that has a file of its own in the folder, as if the copy still had
// that file. So it meets another device's commit as any edit does.
func (p *Put) updateRefs(ctx context.Context, refs packedRefs) (files.Result, error) {
	return p.Folder.Import(ctx, func(yield func(files.Item, error) bool) {
		for ref, id := range git.Packed(refs.text.String()) {
			name, item := path.Join(refs.name, ref), files.Item{Path: path.Join(refs.path, ref), Kind: folder.File, Attrs: refs.attrs, Body: strings.NewReader(id)}
			if _, had := p.had(name, item.Path); p.listed[name] || !had && !p.Replace {
				continue
			}
			now, err := p.Folder.Stat(ctx, item.Path)
			if files.HasNoPlace(err) || err == nil && (now.Kind != folder.File || !p.Admit(ctx, name, &item)) {
				continue
			} else if !yield(item, err) {
				return
			}
		}
	})
}

// onlyRefreshed reports whether item is git's index, and stages just what it did when the copy last
// matched the folder. git rewrites it at any look, which must not pass for an edit.
func (p *Put) onlyRefreshed(ctx context.Context, item *files.Item, base state) (bool, error) {
	if path.Base(item.Path) != git.IndexName || item.Body == nil {
		return false, nil
	}
	history, _ := p.Folder.History().Of(ctx, item.Path) // Without it, both are kept.
	i := slices.IndexFunc(history, func(r folder.Revision) bool { return p.Ledger.stateOf(&r.Entry).content() == base.content() })
	if i < 0 || history[i].Size() > git.MaxIndex {
		return false, nil
	}
	file, err := p.Folder.OpenEntry(ctx, &history[i].Entry)
	if err != nil {
		return false, nil //nolint:nilerr // Likewise.
	}
	defer file.Close()
	if !file.Local {
		return false, nil
	}
	data, err := io.ReadAll(io.LimitReader(item.Body, git.MaxIndex))
	item.Body = io.MultiReader(bytes.NewReader(data), item.Body)
	before, _ := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	was, wasIndex := git.ReadIndex(before)
	is, isIndex := git.ReadIndex(data)
	return wasIndex && isIndex && is == was, err
}
