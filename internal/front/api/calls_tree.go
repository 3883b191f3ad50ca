package api

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"

	"lockbox/internal/front/transfer"
	"lockbox/internal/rules/unit"
	"lockbox/internal/shell/files"
)

const (
	// streamBuffer batches a tar stream's small reads and writes.
	streamBuffer = 256 << 10
	// largeStreams is how many large files are sent at once. The device cuts a
	// file into chunks on one core, so one stream would leave the others idle.
	largeStreams = 4
)

// GetTree returns the file or tree at a path.
func (c *Client) GetTree(ctx context.Context, top string) transfer.Tree {
	return func(yield func(*transfer.Item, error) bool) {
		resp, err := c.send(request(ctx, http.MethodGet, at("tree", top), url.Values{"stubs": {"true"}}, nil))
		if err != nil {
			yield(nil, err)
			return
		}
		defer resp.Body.Close()
		fetch := func(it *transfer.Item, part transfer.Extent) (io.ReadCloser, error) {
			last := ""
			if end := part.Offset + part.Size; end < it.Size {
				last = strconv.FormatInt(end-1, 10)
			}
			body, err := c.openRange(ctx, cmp.Or(it.From, path.Join(top, it.Path)), it.Version, part.Offset, last)
			if failure, ok := errors.AsType[*Error](err); ok && failure.Code == CodeNotFound {
				err = goneError{err}
			}
			return body, err
		}
		var units []string // A newer file would not fit the rest of one of these.
		for it, err := range transfer.FromTar(bufio.NewReaderSize(resp.Body, streamBuffer), fetch) {
			if errors.Is(err, io.ErrUnexpectedEOF) {
				err = errors.New("the device stopped sending before the end: see `lockbox status`, and try again")
			} else if err == nil && it.Unit != unit.None {
				units = append(units, it.Path)
			} else if err == nil && it.WriteData != nil && !transfer.IsUnder(it.Path, units) {
				c.offerNewer(ctx, path.Join(top, it.Path), it)
			}
			if !yield(it, err) {
				return
			}
		}
	}
}

// A goneError says that a stub's version is no longer kept.
type goneError struct{ error }

func (e goneError) Unwrap() []error { return []error{e.error, fs.ErrNotExist} }

// offerNewer sets the Newer of a stub of the file at a path.
func (c *Client) offerNewer(ctx context.Context, at string, it *transfer.Item) {
	name := it.Path
	it.Newer = func() *transfer.Item {
		for newer, err := range c.GetTree(ctx, at) {
			if err != nil || !newer.Mode.IsRegular() {
				break
			}
			placed := *newer // Its content is fetched by the path that it has now.
			placed.Path = name
			c.offerNewer(ctx, at, &placed)
			return &placed
		}
		return nil
	}
}

// PutTree saves a file or tree as top. It saves every item that it can read, and then
// fails if there were others. Each directory's rules must be its first item, as with Scan.
func (c Changer) PutTree(ctx context.Context, top string, tree transfer.Tree, from Checkout, progress *transfer.Progress) (Change, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var (
		small, large = make(chan *transfer.Item, 64), make(chan *transfer.Item)
		streams      sync.WaitGroup
		skipped      transfer.Failures
		mu           sync.Mutex
		total        Change
		unchanged    Change
		waiting      error
		ignored      error
		unconfirmed  bool // A request has ended without waiting for what it saved.
	)
	// send makes one request, which an item that cannot be read to its end cuts short.
	send := func(first *transfer.Item, items <-chan *transfer.Item) {
		ctx, cut := context.WithCancelCause(ctx)
		defer cut(nil)
		body := &tarBody{first: first, rest: items, progress: progress, fail: cancel, failed: ctx.Err}
		if items == large { // Nothing rests on these, so the others can go on.
			body.fail = func(err error) { cut(unreadError{err}) }
		}
		query := url.Values{"local": {from.Local}, "replace": {strconv.FormatBool(from.Replace)}, "rules_first": {"true"}}
		change, err := c.write(ctx, http.MethodPut, at("tree", top), query, body)
		if items != small && first.InUnit {
			change = Change{} // They are counted with their unit.
		}
		mu.Lock()
		defer mu.Unlock()
		total.Files, total.Bytes = total.Files+change.Files, total.Bytes+change.Bytes
		total.Skipped, total.Conflicts = total.Skipped+change.Skipped, total.Conflicts+change.Conflicts
		total.Version, total.Ignored = cmp.Or(total.Version, change.Version), total.Ignored+change.Ignored
		if change.Ignored == 0 || change.Ignored < change.Files {
			total.Level = cmp.Or(total.Level, change.Level)
		}
		if HasCode(err, CodeIgnored) {
			ignored = err
		} else if HasCode(err, CodeWaiting) {
			waiting, total.Level = err, Saved
		} else if unread, ok := errors.AsType[unreadError](context.Cause(ctx)); ok {
			skipped.Add(unread.error)
			unconfirmed = true
		} else if isMisfit(err) {
			skipped.Add(err)
			unconfirmed = true
		} else if err != nil {
			cancel(err)
		}
	}
	stream := func(items <-chan *transfer.Item) {
		for first := range items {
			if ctx.Err() == nil {
				send(first, items)
			}
		}
	}
	streams.Go(func() { stream(small) })
	for range largeStreams {
		streams.Go(func() { stream(large) })
	}
	for it, err := range tree {
		if err != nil {
			cancel(err)
		}
		if ctx.Err() != nil {
			break
		}
		if it.Err != nil && it.InUnit { // The rest of the unit would pass for all of it.
			cancel(it.Err)
			break
		} else if it.Err != nil {
			skipped.Add(it.Err)
			continue
		}
		if it.Unchanged {
			unchanged.Files, unchanged.Bytes = unchanged.Files+1, unchanged.Bytes+it.Size
			progress.Files.Add(1)
			progress.Bytes.Add(it.Size)
			continue
		} else if it.Rules {
			alone := make(chan *transfer.Item, 1)
			alone <- it
			close(alone)
			if stream(alone); !it.InUnit { // A unit is saved whole, so they go again with the rest.
				continue
			}
		}
		queue := small
		if it.WriteData != nil && !it.InUnit {
			queue = large
		}
		select {
		case queue <- it:
		case <-ctx.Done():
		}
	}
	close(small)
	close(large)
	streams.Wait()
	if unchanged.Files > 0 {
		total.Files, total.Bytes, total.Level = total.Files+unchanged.Files, total.Bytes+unchanged.Bytes, cmp.Or(total.Level, c.wait.Level, Synced)
	}
	if total.Ignored > 0 && total.Ignored == total.Files {
		total.Level, waiting = Saved, cmp.Or(waiting, ignored)
	}
	if err := context.Cause(ctx); err != nil {
		return total, err
	}
	if err := skipped.Err(); err != nil && total.Level != "" && !unconfirmed {
		return total, fmt.Errorf("%w (the rest is %s)", err, total.Level)
	} else if err != nil {
		return total, err
	}
	return total, waiting
}

// isMisfit reports whether a request has saved all but some items that do not fit their places.
func isMisfit(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && strings.Contains(failure.Message, files.RestIsSaved)
}

// An unreadError is why a local file could not be read to its end.
type unreadError struct{ error }

// A tarBody is a request's body that is written straight to the connection,
// which spares each byte the copy through a pipe.
type tarBody struct {
	first    *transfer.Item
	rest     <-chan *transfer.Item
	progress *transfer.Progress
	fail     func(error)
	failed   func() error
}

func (*tarBody) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (b *tarBody) WriteTo(w io.Writer) (int64, error) {
	out := &countingWriter{Writer: w}
	buffered := bufio.NewWriterSize(out, streamBuffer)
	archive := transfer.NewTarWriter(buffered)
	var checks []func() error
	for it, ok := b.first, true; ok; it, ok = <-b.rest {
		if err := archive.WriteItem(it, b.progress); err != nil {
			if out.err == nil {
				b.fail(err) // The fault is local, so the device cannot explain it.
			}
			return out.n, err
		}
		if it.Verify != nil {
			checks = append(checks, it.Verify)
		}
	}
	for _, verify := range checks {
		if err := cmp.Or(b.failed(), verify()); err != nil {
			b.fail(err)
			return out.n, err
		}
	}
	err := errors.Join(archive.Close(), buffered.Flush())
	return out.n, err
}

type countingWriter struct {
	io.Writer
	n   int64
	err error
}

func (c *countingWriter) Write(p []byte) (n int, err error) {
	n, c.err = c.Writer.Write(p)
	c.n += int64(n)
	return n, c.err
}
