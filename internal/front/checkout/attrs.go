package checkout

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// An outline has a mode, and then a digest of each extended
// attribute that a copy keeps. So it tells which of them a copy has changed. It is empty if that is unknown.
type outline string

const (
	modeSize   = 2
	digestSize = 6
)

func carried(xattr string) bool { return strings.HasPrefix(xattr, "user.") }

// plainOutline needs no secret, so a client can make one. It is never stored.
func plainOutline(mode uint32, xattrs map[string][]byte) []byte {
	b := binary.BigEndian.AppendUint16(nil, uint16(mode&0o777))
	for _, name := range slices.Sorted(maps.Keys(xattrs)) {
		if carried(name) {
			sum := sha256.Sum256(append(compact.AppendBytes(nil, name), xattrs[name]...))
			b = append(b, sum[:digestSize]...)
		}
	}
	return b
}

func isOutline(b []byte) bool { return len(b) >= modeSize && (len(b)-modeSize)%digestSize == 0 }

// keyed takes over a plain outline.
func (l *Ledger) keyed(plain []byte) outline {
	for digest := range slices.Chunk(plain[modeSize:], digestSize) {
		l.digest(digest, append([]byte{'x'}, digest...))
	}
	return outline(plain)
}

func (l *Ledger) outlineOf(mode uint32, xattrs map[string][]byte) outline {
	return l.keyed(plainOutline(mode, xattrs))
}

func (o outline) mode() uint32 { return uint32(o[0])<<8 | uint32(o[1]) }

func (o outline) has(digest outline) bool {
	for rest := o[modeSize:]; rest != ""; rest = rest[digestSize:] {
		if rest[:digestSize] == digest {
			return true
		}
	}
	return false
}

// startedWith returns the outline that a copy had when it was noted. A note from before format 4 has
// one digest for it all, which may fit what the copy or the folder has now. Failing that, all of the
// copy's attributes count as new, so that none is deleted.
func (l *Ledger) startedWith(n *note, local, now *files.Entry) outline {
	if n.outline != "" {
		return n.outline
	} else if mode, known := n.ownMode(); known {
		return l.outlineOf(mode, local.Xattrs())
	} else if n.hasOtherAttrs() {
		return l.outlineOf(local.Mode, local.Xattrs())
	}
	for _, mode := range [...]uint32{local.Mode, now.Mode} {
		for _, xattrs := range [...]*files.Entry{local, now} {
			mixed := files.Entry{Meta: folder.Meta{Kind: folder.File, Mode: mode, Extra: xattrs.Extra}}
			if l.stateOf(&mixed).attrs() == n.attrs() {
				return l.outlineOf(mode, xattrs.Xattrs())
			}
		}
	}
	return l.outlineOf(^local.Mode, nil)
}

// mergeAttrs returns the folder's attributes with the changes that a copy has made since it had base.
func (l *Ledger) mergeAttrs(base outline, local, now *files.Entry) (mode uint32, xattrs map[string][]byte) {
	digest := func(name string, value []byte) outline {
		return l.outlineOf(0, map[string][]byte{name: value})[modeSize:]
	}
	mode, xattrs = now.Mode, map[string][]byte{}
	if local.Mode&0o777 != base.mode() {
		mode = local.Mode
	}
	for name, value := range now.Xattrs() {
		if _, kept := local.Xattrs()[name]; kept || !carried(name) || !base.has(digest(name, value)) {
			xattrs[name] = value // Otherwise the copy has deleted it, and the folder has not changed it.
		}
	}
	for name, value := range local.Xattrs() {
		if !carried(name) || !base.has(digest(name, value)) {
			xattrs[name] = value
		}
	}
	return mode, xattrs
}
