package files

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/unit"
)

// A Spool holds back the items of an import that come in no known order, so that the
// rules among them can go first. It keeps them sealed in the store, where no version
// names them and so no peer can get them. A large file is stored only once.
type Spool struct {
	ctx     context.Context
	l       *layer
	lease   *replica.Lease
	records *content.Editor
	out     *bufio.Writer
	size    int64
	head    bytes.Buffer
	rules   []spooledRules
	markers map[string][]marker // by their directories
}

// A marker is an entry by which a unit may be known.
type marker struct {
	name  string
	isDir bool
}

// A record is a spooled item. A small body is in Data, and a large one under Ref.
type record struct {
	_                    struct{} `cbor:",toarray"`
	Path, Target, CopyOf string
	Kind                 folder.Kind
	Attrs                Attrs
	Data, Ref            []byte
	Key                  content.Key
}

// spooledRules are an item that holds rules or links to them, and where its record is.
type spooledRules struct {
	depth          int // of the directory that they apply to
	at             int64
	copyOf, linkTo string
}

func (rec *record) asRules(depth int, at int64) spooledRules {
	r := spooledRules{depth: depth, at: at, copyOf: rec.CopyOf}
	if rec.Kind == folder.Symlink {
		r.linkTo = path.Join(path.Dir(rec.Path), rec.Target)
	}
	return r
}

// Names need not be UTF-8.
var recordDecoding = must.Get(cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode())

const (
	spoolBuffer = 256 << 10
	// A body in a record takes room twice. Once the records pass maxInline bytes, only a
	// body smaller than tinyFile goes in one.
	maxInline, tinyFile = 8 << 20, 512
)

// NewSpool returns a spool for an import into f. It must be closed after that.
func NewSpool(ctx context.Context, f *Folder) *Spool {
	s := &Spool{ctx: ctx, l: &f.shared, lease: f.shared.r.Lease(lane.Bulk).Until(ctx)}
	s.markers = map[string][]marker{}
	s.records = s.l.codec.NewEditor(s.lease, content.Ref{})
	s.out = bufio.NewWriterSize(io.NewOffsetWriter(s.records, 0), spoolBuffer)
	return s
}

// Close lets go of all that the spool has stored.
func (s *Spool) Close() {
	s.records.Close()
	s.lease.Release()
}

// Add takes an item, but not its Chooser, and reads its body.
func (s *Spool) Add(item Item) error {
	rec := record{Path: item.Path, Target: item.Target, CopyOf: item.CopyOf, Kind: item.Kind, Attrs: item.Attrs}
	if err := cmp.Or(s.ctx.Err(), s.readBody(&rec, item.Body)); err != nil {
		return pathError("save", item.Path, err)
	}
	if rec.Kind != folder.Dir && path.Base(rec.Path) == ignore.FileName {
		s.rules = append(s.rules, rec.asRules(strings.Count(path.Join("/", rec.Path), "/"), s.size))
	}
	if m := (marker{path.Base(rec.Path), rec.Kind == folder.Dir}); unit.IsMarker(m.name, m.isDir) {
		s.markers[path.Dir(rec.Path)] = append(s.markers[path.Dir(rec.Path)], m)
	}
	n, err := s.out.Write(must.Get(cbor.Marshal(&rec)))
	s.size += int64(n)
	return pathError("save", item.Path, err)
}

func (s *Spool) readBody(rec *record, body io.Reader) error {
	if body == nil {
		return nil
	}
	limit := int64(smallFile)
	if s.size > maxInline {
		limit = tinyFile
	}
	s.head.Reset()
	if n, err := s.head.ReadFrom(io.LimitReader(body, limit)); err != nil || n < limit {
		rec.Data = s.head.Bytes()
		return err
	}
	stored, err := s.l.sealAhead(s.lease, rec.Path, &source{s.ctx, s.head.Bytes(), body})
	rec.Ref, rec.Key = content.AppendRef(nil, stored.ref), stored.key
	return err
}

// sealAhead stores the body of an item that is to be imported later.
func (l *layer) sealAhead(lease *replica.Lease, path string, body io.Reader) (s sealed, err error) {
	var old Entry
	err = l.view(func(t *folder.Tree) error {
		old, _ = l.pinExisting(t, lease, path) // The import reports a bad path.
		return nil
	})
	if s.lease = lease; err == nil {
		s.ref, s.key, err = l.codec.Write(lease, body, l.basis(&old))
	}
	return s, err
}

// Items yields the rules, outermost first, and then the rest in the order of adding.
func (s *Spool) Items() iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		var originals map[string]int64
		first := map[int64]bool{}
		err := s.out.Flush()
		if err == nil {
			err = s.findTargets(first)
		}
		if err == nil {
			originals, err = s.findOriginals()
		}
		slices.SortStableFunc(s.rules, func(a, b spooledRules) int { return cmp.Compare(a.depth, b.depth) })
		for i := 0; i < len(s.rules) && err == nil; i++ {
			var rec *record
			if rec, err = s.readRules(s.rules[i].at, originals); err == nil && !yield(s.item(rec)) {
				return
			}
		}
		if err == nil {
			err = s.each(0, func(rec *record, at int64) bool { return first[at] || yield(s.item(rec)) })
		}
		if err != nil {
			yield(Item{}, err)
		}
	}
}

// each calls fn with the records from an offset on, until it returns false.
func (s *Spool) each(from int64, fn func(rec *record, at int64) bool) error {
	in := recordDecoding.NewDecoder(io.NewSectionReader(s.records, from, s.size-from))
	for {
		rec, at := new(record), from+int64(in.NumBytesRead())
		if err := in.Decode(rec); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || !fn(rec, at) {
			return err
		}
	}
}

// findTargets puts ahead of the rules the items that their links lead to, and adds all their offsets to first.
func (s *Spool) findTargets(first map[int64]bool) (err error) {
	for hop, last := 0, s.rules; len(last) > 0 && err == nil; hop++ {
		depths := map[string]int{}
		for _, r := range last {
			if first[r.at] = true; r.linkTo != "" && hop < ignore.MaxLinks {
				depths[r.linkTo] = min(r.depth, cmp.Or(depths[r.linkTo], r.depth))
			}
		}
		if last = nil; len(depths) > 0 {
			err = s.each(0, func(rec *record, at int64) bool {
				if depth, wanted := depths[rec.Path]; wanted && rec.Kind != folder.Dir && !first[at] {
					last = append(last, rec.asRules(depth, at))
				}
				return true
			})
			s.rules = slices.Concat(last, s.rules)
		}
	}
	return err
}

// findOriginals returns where the files are of which some rules are a copy.
func (s *Spool) findOriginals() (map[string]int64, error) {
	originals := map[string]int64{}
	for _, r := range s.rules {
		if r.copyOf != "" {
			originals[r.copyOf] = -1
		}
	}
	if len(originals) == 0 {
		return nil, nil
	}
	return originals, s.each(0, func(rec *record, at int64) bool {
		if _, wanted := originals[rec.Path]; wanted && rec.CopyOf == "" && rec.Kind != folder.Dir {
			originals[rec.Path] = at
		}
		return true
	})
}

// readRules gives rules that are a copy a body of their own, as they go ahead of their original.
func (s *Spool) readRules(at int64, originals map[string]int64) (rules *record, err error) {
	err = s.each(at, func(rec *record, _ int64) bool { rules = rec; return false })
	if err != nil || rules.CopyOf == "" || originals[rules.CopyOf] < 0 {
		return rules, err
	}
	err = s.each(originals[rules.CopyOf], func(rec *record, _ int64) bool { rec.Path, rules = rules.Path, rec; return false })
	if rules.Ref != nil { // Two versions never share a key.
		rules.Key = content.Key{}
	}
	return rules, err
}

func (s *Spool) item(rec *record) (item Item, err error) {
	item = Item{Path: rec.Path, Kind: rec.Kind, Attrs: rec.Attrs, Target: rec.Target, CopyOf: rec.CopyOf}
	if markers := s.markers[rec.Path]; markers != nil && rec.Kind == folder.Dir {
		// Its name does not count, since an archive may have only some of a unit's files.
		kind := unit.KindOf("", func(wanted unit.Marker) bool {
			return slices.ContainsFunc(markers, func(m marker) bool { return wanted.Matches(m.name, m.isDir) })
		})
		if kind != unit.None {
			item.Unit = &WholeUnit{Kind: kind}
		}
	}
	if rec.Ref != nil {
		item.sealed = &sealed{lease: s.lease, key: rec.Key}
		item.sealed.ref, err = content.ReadRef(compact.NewReader(rec.Ref))
	} else if len(rec.Data) > 0 {
		item.Body = bytes.NewReader(rec.Data)
	}
	return item, err
}

// sealed is content that a lease holds.
type sealed struct {
	lease *replica.Lease
	ref   content.Ref
	key   content.Key
}
