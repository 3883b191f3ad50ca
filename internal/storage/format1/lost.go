package format1

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// StandInForLost puts a file that cannot be read in the place of each current version
// whose envelope is gone. It is for a device that has nobody to get the version from,
// and would otherwise show the one before as current. Migrate must then be given damage.
//
// A mark does not say what its version was. So the file takes the name of what that
// replaced, or a made-up one at the top of the folder.
func (x *Index) StandInForLost() {
	if lost := x.currentLost(); len(lost) > 0 {
		sorted := sortByPlace(x.Versions)
		for _, k := range lost {
			x.Versions = append(x.Versions, sorted.standIn(k))
		}
	}
}

// LostPlaces returns the places of the current versions whose envelopes are gone.
func (x *Index) LostPlaces() (places []folder.Cut) {
	for _, k := range x.currentLost() {
		places = append(places, k.place)
	}
	return places
}

func (x *Index) currentLost() (lost []mark) {
	if len(x.lost) == 0 {
		return nil
	}
	replaced := map[[16]byte]uint32{}
	note := func(place folder.Cut, replaces []folder.Cut) {
		for _, c := range append([]folder.Cut{{Line: place.Line, N: place.N - 1}}, replaces...) {
			replaced[c.Line] = max(replaced[c.Line], c.N)
		}
	}
	for _, v := range x.Versions {
		if v.shownAt != 0 {
			note(v.Place, v.Replaces)
		}
	}
	for _, k := range x.lost {
		note(k.place, k.replaces)
	}
	done := map[key]bool{}
	for _, k := range x.lost {
		if k.place.N > replaced[k.place.Line] && !done[k.key] {
			lost, done[k.key] = append(lost, k), true
		}
	}
	return lost
}

func (sorted lines) standIn(k mark) *Version {
	sum := sha256.Sum256(k.key[:])
	v := &Version{ID: folder.VersionID(slices.Concat(k.key[:], sum[:16])), Place: k.place, Replaces: k.replaces, shownAt: max(k.shownAt, 1)}
	v.file, v.Time = folder.FileID(k.key), int64(k.shownAt)*1e9
	v.Meta = folder.Meta{Kind: folder.File, Name: fmt.Sprintf("damaged-%x", k.key[:4]), Mode: 0o600, MTime: v.Time}
	v.Content = content.Ref{ID: sum, Sum: k.key, Size: 1}
	// A save by rename also replaces its temporary file, which is the later of the two.
	before := slices.DeleteFunc(sorted.before(v), func(old *Version) bool { return old.Kind == folder.Stub })
	if len(before) == 0 {
		return v
	}
	old := slices.MinFunc(before, func(a, b *Version) int { return cmp.Compare(a.Time, b.Time) })
	if v.Author, v.Time = old.Author, max(v.Time, old.Time+1); old.Kind == folder.Dir {
		// The directory has to stay, for what is in it.
		v.Place, v.Replaces = folder.Cut{Line: k.key, N: 1}, nil
	} else {
		v.Parent, v.Name, v.Rank = old.Parent, old.Name, old.Rank
	}
	return v
}
