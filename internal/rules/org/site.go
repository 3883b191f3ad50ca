package org

// Release 0.2.1 refuses a hub list with any field that it does not know, and a device that cannot
// read the list cannot follow the hubs. So a site travels as a label among the revoked keys.
// Every release passes those on, and merges them by union.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
)

// A label is labelMark, the start of the digest of a hub's address, a count of that
// address's labels, and a name that is padded with zeros. So the later sorts last.
const (
	labelMark = 'S'
	countAt   = 6
	nameAt    = 8
)

// A labelTag is the part of a label that says whose it is.
type labelTag [countAt]byte

var siteName = regexp.MustCompile(`^[a-z0-9._-]{0,24}$`)

// CheckSite refuses what cannot be a site's name. The empty name stands for no site.
func CheckSite(name string) error {
	if !siteName.MatchString(name) {
		return fmt.Errorf("%q cannot name a site: use up to 24 small letters, digits, dots, dashes and underscores, such as eu-west", name)
	}
	return nil
}

func tagOf(addr string) labelTag {
	sum := sha256.Sum256([]byte("lockbox site\x00" + addr))
	return labelTag(append([]byte{labelMark}, sum[:]...))
}

// site returns the name in a label. One key in 2^63 would pass for one, and is revoked all the same.
func (k Key) site() (name string, isLabel bool) {
	name = string(bytes.TrimRight(k[nameAt:], "\x00"))
	return name, k[0] == labelMark && siteName.MatchString(name)
}

// latestLabels returns the label that counts for each address.
func latestLabels(revoked []Key) map[labelTag]Key {
	latest := map[labelTag]Key{}
	for _, k := range revoked {
		last := latest[labelTag(k[:])]
		if _, isLabel := k.site(); isLabel && bytes.Compare(k[:], last[:]) > 0 {
			latest[labelTag(k[:])] = k
		}
	}
	return latest
}

// SetRevoked gives an unsigned list some revoked keys, and its hubs the sites that those
// carry. It leaves out the labels that later ones replace.
func (l *HubList) SetRevoked(keys []Key) {
	latest := latestLabels(keys)
	l.Revoked = slices.DeleteFunc(slices.Clone(keys), func(k Key) bool {
		_, isLabel := k.site()
		return isLabel && latest[labelTag(k[:])] != k
	})
	for i, h := range l.Hubs {
		l.Hubs[i].Site, _ = latest[tagOf(h.Addr)].site()
	}
}

// labelSites adds a label for each hub whose site has changed.
func (l *HubList) labelSites() error {
	latest, keys := latestLabels(l.Revoked), slices.Clone(l.Revoked)
	for _, h := range l.Hubs {
		tag := tagOf(h.Addr)
		last := latest[tag]
		if site, _ := last.site(); site == h.Site {
			continue
		}
		count := binary.BigEndian.Uint16(last[countAt:])
		if err := CheckSite(h.Site); err != nil {
			return err
		} else if count == math.MaxUint16 {
			return fmt.Errorf("the site of %s has been changed too often: give the hub another address", h.Addr)
		}
		var label Key
		copy(label[:], append(binary.BigEndian.AppendUint16(tag[:], count+1), h.Site...))
		keys = append(keys, label)
	}
	l.Hubs = slices.Clone(l.Hubs)
	l.SetRevoked(keys)
	return nil
}

// RevokedAdmins returns the revoked keys that are no labels.
func (l *HubList) RevokedAdmins() []Key {
	return slices.DeleteFunc(slices.Clone(l.Revoked), func(k Key) bool { _, isLabel := k.site(); return isLabel })
}

// HasSites reports whether any hub has a site.
func (l *HubList) HasSites() bool {
	return slices.ContainsFunc(l.Hubs, func(h Hub) bool { return h.Site != "" })
}

// Is reports whether two entries, perhaps of different lists, are for one hub.
func (h Hub) Is(other Hub) bool { return h.Addr == other.Addr && h.Key == other.Key }

// Where returns the hub's site. A hub that has none is a site by itself, named by its address.
func (h Hub) Where() string {
	if h.Site == "" {
		return h.Addr
	}
	return h.Site
}
