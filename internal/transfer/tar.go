package transfer

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
)

// ErrBadStream reports input that is not a tar stream of a tree.
var ErrBadStream = errors.New("bad tar stream")

// PAX records beyond the standard ones.
const (
	xattrRecord = "SCHILY.xattr."
	// A stub is an empty file with these, which say what to fetch in its place.
	versionRecord = "LOCKBOX.version"
	sizeRecord    = "LOCKBOX.size"
)

// userXattr starts the name of every attribute that is carried. Others grant
// privileges, which a peer must not be able to plant.
const userXattr = "user."

// A record's name cannot hold "=". These are GNU tar's escapes.
var (
	escapeXattr   = strings.NewReplacer("%", "%25", "=", "%3D")
	unescapeXattr = strings.NewReplacer("%25", "%", "%3D", "=")
)

func (it *Item) header() *tar.Header {
	h := &tar.Header{
		Typeflag: tar.TypeReg,
		Format:   tar.FormatPAX,
		Name:     it.Path,
		Mode:     int64(it.Mode.Perm()),
		ModTime:  it.MTime,
	}
	switch it.Mode.Type() {
	case fs.ModeDir:
		h.Typeflag = tar.TypeDir
	case fs.ModeSymlink:
		h.Typeflag, h.Linkname = tar.TypeSymlink, it.Target
	default:
		h.Size = it.Size
	}
	h.PAXRecords = map[string]string{}
	for name, value := range it.Xattrs {
		h.PAXRecords[xattrRecord+escapeXattr.Replace(name)] = string(value)
	}
	return h
}

// WriteItem adds an item to a tar stream, which is useless after an error.
func WriteItem(w *tar.Writer, it *Item, progress *Progress) error {
	if err := w.WriteHeader(it.header()); err != nil {
		return fmt.Errorf("%s: %w", it.Path, err)
	}
	if it.Mode.IsDir() {
		return nil
	}
	n, err := it.copyTo(io.MultiWriter(w, progress))
	if errors.Is(err, tar.ErrWriteTooLong) || err == nil && n != it.Size {
		return fmt.Errorf("%s changed size while it was read: try again once nothing writes to it", it.Path)
	}
	progress.Files.Add(1)
	return err
}

// WriteStub adds a file to a tar stream without its content, for the reader to
// fetch by version.
func WriteStub(w *tar.Writer, it *Item) error {
	h := it.header()
	h.Size = 0
	h.PAXRecords[versionRecord] = it.Version
	h.PAXRecords[sizeRecord] = strconv.FormatInt(it.Size, 10)
	return w.WriteHeader(h)
}

// ReadItem returns the next item of a tar stream, or io.EOF. A file's content is
// then to be read from r, unless it has a Version and so is a stub.
func ReadItem(r *tar.Reader) (*Item, error) {
	h, err := r.Next()
	for err == nil && h.Typeflag == tar.TypeXGlobalHeader {
		h, err = r.Next()
	}
	if err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncation.
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadStream, err)
	}
	if slices.Contains(strings.Split(h.Name, "/"), "..") || path.IsAbs(h.Name) {
		return nil, fmt.Errorf("%w: %s leads outside the tree", ErrBadStream, h.Name)
	}
	it := &Item{Path: path.Clean(h.Name), Mode: fs.FileMode(h.Mode).Perm(), MTime: h.ModTime}
	switch h.Typeflag {
	case tar.TypeDir:
		it.Mode |= fs.ModeDir
	case tar.TypeSymlink:
		it.Mode, it.Target = it.Mode|fs.ModeSymlink, h.Linkname
	case tar.TypeReg:
		it.Size, it.Version = h.Size, h.PAXRecords[versionRecord]
	default:
		return nil, fmt.Errorf("%w: %s: %w", ErrBadStream, h.Name, errUnsupported)
	}
	if it.Version != "" {
		if it.Size, err = strconv.ParseInt(h.PAXRecords[sizeRecord], 10, 64); err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrBadStream, h.Name, err)
		}
	}
	for record, value := range h.PAXRecords {
		if name, ok := strings.CutPrefix(record, xattrRecord); ok && strings.HasPrefix(name, userXattr) {
			if it.Xattrs == nil {
				it.Xattrs = map[string][]byte{}
			}
			it.Xattrs[unescapeXattr.Replace(name)] = []byte(value)
		}
	}
	return it, nil
}

// FromTar returns the tree in a stream whose large files are stubs, which fetch
// opens.
func FromTar(stream io.Reader, fetch func(*Item) (io.ReadCloser, error)) Tree {
	return func(yield func(*Item, error) bool) {
		r := tar.NewReader(stream)
		for {
			it, err := ReadItem(r)
			switch {
			case err == io.EOF: //nolint:errorlint // A wrapped EOF is a truncation.
				return
			case err != nil:
			case it.Version != "":
				it.Open = func() (io.ReadCloser, error) { return fetch(it) }
			case it.Size > smallFile:
				err = fmt.Errorf("%s is too large to be in the stream", it.Path)
			default:
				it.Data = make([]byte, it.Size)
				_, err = io.ReadFull(r, it.Data)
			}
			if !yield(it, err) || err != nil {
				return
			}
		}
	}
}
