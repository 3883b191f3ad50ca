package checkout

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

const stateSize = 24

// A state is three digests: of content, of mode and extended attributes, and of
// the modification time. It covers only what a copy on a local disk keeps.
type state [stateSize]byte

func (s state) content() [12]byte { return [12]byte(s[:]) }
func (s state) attrs() [6]byte    { return [6]byte(s[12:]) }
func (s state) time() [6]byte     { return [6]byte(s[18:]) }

// otherAttrs starts what stands for the attributes of a copy that did not take the folder's.
// Before format 4 the copy's own mode followed, or unknownMode.
const (
	otherAttrs  = "\xff\xff\xff\xff"
	unknownMode = 0xffff
)

// A token is a state, a file's id and a plain outline, in hex. tokenStart is the size of the first two.
const tokenStart = stateSize + len(folder.FileID{})

// WithOtherAttrs changes a token to say that the copy has these attributes, and not the folder's.
func WithOtherAttrs(token string, mode uint32, xattrs map[string][]byte) string {
	if len(token) < 2*tokenStart {
		return token // Got refuses it.
	}
	content, timeAndID := token[:2*12], token[2*18:2*tokenStart]
	return fmt.Sprintf("%s%x%x%s%x", content, otherAttrs, unknownMode, timeAndID, plainOutline(mode, xattrs))
}

func (s state) hasOtherAttrs() bool { return string(s[12:16]) == otherAttrs }

// ownMode returns the mode that follows otherAttrs.
func (s state) ownMode() (mode uint32, known bool) {
	mode = uint32(binary.BigEndian.Uint16(s[16:]))
	return mode, s.hasOtherAttrs() && mode != unknownMode
}

// seenAs returns s, with another's attributes if its own are unknown.
func (s state) seenAs(other state) state {
	if s.hasOtherAttrs() {
		copy(s[12:18], other[12:])
	}
	return s
}

func (l *Ledger) stateOf(e *files.Entry) (s state) {
	b := append(append(make([]byte, 0, 128), 'c', byte(e.Kind)), e.Content.Sum[:]...)
	l.digest(s[:12], append(b, e.Target()...))
	if e.Kind == folder.Symlink {
		return s
	}
	b = binary.BigEndian.AppendUint32(append(b[:0], 'a'), e.Mode&0o777)
	if xattrs := e.Xattrs(); len(xattrs) > 0 {
		for _, name := range slices.Sorted(maps.Keys(xattrs)) {
			if strings.HasPrefix(name, "user.") && name != files.TieAttr {
				b = compact.AppendBytes(compact.AppendBytes(b, name), xattrs[name])
			}
		}
	}
	l.digest(s[12:18], b)
	l.digest(s[18:], binary.BigEndian.AppendUint64(append(b[:0], 't'), uint64(e.MTime)))
	return s
}

// Token returns what a client hands to Got, once it has written e out.
func (l *Ledger) Token(e *files.Entry) string {
	s := l.stateOf(e)
	id := idOf(e)
	return hex.EncodeToString(slices.Concat(s[:], id[:], plainOutline(e.Mode, e.Xattrs())))
}

// idOf returns the id by which e can be found after a rename. A conflict copy has none of its own.
func idOf(e *files.Entry) folder.FileID {
	if e.Ignored {
		return ignoredID
	} else if e.IsDir() {
		return folder.FileID(e.Dir)
	} else if e.ConflictOf != "" {
		return folder.FileID{}
	}
	return e.File
}

// Got notes that a checkout holds what the tokens describe, by their names below
// top. With no local path it notes only that the device has seen them.
func (l *Ledger) Got(local, top string, tokens map[string]string) error {
	return l.got(local, top, tokens, l.keys)
}

func (l *Ledger) got(local, top string, tokens map[string]string, keysOf func(local, path string) keys) error {
	seen := make([]sighting, 0, len(tokens))
	for name, token := range tokens {
		b, err := hex.DecodeString(token)
		if err != nil || len(b) < tokenStart || !isOutline(b[tokenStart:]) {
			return fmt.Errorf("%w: %.60q is not a token", syscall.EINVAL, token)
		}
		at := clean(path.Join(top, name))
		seen = append(seen, sighting{
			keys: keysOf(path.Join(local, strings.TrimPrefix(at, clean(top))), at), state: state(b),
			file: folder.FileID(b[stateSize:]), outline: l.keyed(b[tokenStart:]),
		})
	}
	return l.record(seen, wasGot)
}

func clean(name string) string { return path.Clean("/" + name)[1:] }
