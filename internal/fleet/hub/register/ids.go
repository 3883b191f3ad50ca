package register

import (
	"bytes"
	"slices"
	"sort"

	"lockbox/internal/rules/org"
)

const (
	idSize = len(org.NoticeID{})
	// sumsKept covers the bells of hubs that are a quarter of a minute behind in a stream of notices.
	sumsKept = 64
)

// ids are those of a register's notices.
type ids struct {
	sorted []byte // end to end; replaced, never changed
	added  []org.NoticeID
	sums   []org.NoticeID // of sorted, and before it of its last few states
}

// settle merges the added ones in. A depot reads the register at each frame, so it must not be locked for a sort of them all.
func (x *ids) settle() (sorted []byte, sum org.NoticeID) {
	if len(x.added) > 0 || x.sums == nil {
		slices.SortFunc(x.added, func(a, b org.NoticeID) int { return bytes.Compare(a[:], b[:]) })
		merged, rest := make([]byte, 0, len(x.sorted)+idSize*len(x.added)), x.sorted
		for _, id := range x.added {
			at := idSize * sort.Search(len(rest)/idSize, func(i int) bool { return bytes.Compare(rest[i*idSize:][:idSize], id[:]) > 0 })
			merged, rest = append(append(merged, rest[:at]...), id[:]...), rest[at:]
		}
		x.sorted, x.added = append(merged, rest...), nil
		x.sums = append(x.sums[max(0, len(x.sums)+1-sumsKept):], org.IDOfNotice(x.sorted))
	}
	return x.sorted, x.sums[len(x.sums)-1]
}

// differ returns the ids that are only in one of two sorted lists.
func differ(ours, theirs []byte) (onlyOurs, onlyTheirs []org.NoticeID) {
	for len(ours) > 0 || len(theirs) > 0 {
		switch {
		case len(theirs) == 0 || len(ours) > 0 && bytes.Compare(ours[:idSize], theirs[:idSize]) < 0:
			onlyOurs, ours = append(onlyOurs, org.NoticeID(ours)), ours[idSize:]
		case len(ours) == 0 || !bytes.Equal(ours[:idSize], theirs[:idSize]):
			onlyTheirs, theirs = append(onlyTheirs, org.NoticeID(theirs)), theirs[idSize:]
		default:
			ours, theirs = ours[idSize:], theirs[idSize:]
		}
	}
	return onlyOurs, onlyTheirs
}

// Sum returns the digest of the register.
func (r *Register) Sum() org.NoticeID {
	_, sum := r.index()
	return sum
}

// Includes reports whether a digest is one that the register has had lately, so that whoever has it has nothing new.
func (r *Register) Includes(sum org.NoticeID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ids.settle()
	return slices.Contains(r.ids.sums, sum)
}

// index returns every id, sorted and end to end, and the digest of that.
func (r *Register) index() (sorted []byte, sum org.NoticeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ids.settle()
}
