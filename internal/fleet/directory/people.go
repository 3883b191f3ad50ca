package directory

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/shell/hub/dossier"
)

const (
	pageSize = 128
	pageFile = "people-%05d"
)

// A Person is what the directory has said of someone.
type Person struct {
	ID          string    `json:"id"`
	UserName    string    `json:"userName"`
	ExternalID  string    `json:"externalId,omitempty"`
	Active      bool      `json:"active"`
	DisplayName string    `json:"displayName,omitempty"`
	Name        Name      `json:"name,omitzero"`
	Emails      []Email   `json:"emails,omitempty"`
	Created     time.Time `json:"created,omitzero"`
	Modified    time.Time `json:"modified,omitzero"`
}

// A Name is kept only so that the directory finds what it sent.
type Name struct {
	Formatted  string `json:"formatted,omitempty"`
	GivenName  string `json:"givenName,omitempty"`
	FamilyName string `json:"familyName,omitempty"`
}

// An Email is kept likewise.
type Email struct {
	Value   string `json:"value,omitempty"`
	Type    string `json:"type,omitempty"`
	Primary bool   `json:"primary,omitempty"`
}

// A record is immutable once it is saved.
type record struct {
	Person
	Deleted bool `json:"deleted,omitempty"`
	// Known is the last externalId that the person has had. It outlasts their deletion.
	Known string `json:"known,omitempty"`
	// Names are all that the person has had, since a circle keeps the one under which it was founded.
	Names []userName `json:"names"`

	place int
}

type userName struct {
	Name string `json:"name"`
	// Freed says that it had no devices when it was given up. Any that it gains may be someone else's,
	// so they are suspended with this person, but not offboarded.
	Freed bool `json:"freed,omitempty"`
	// FreedBy is the number of the offboarding that frees a former name, or 0. Whoever is enrolled after it may be someone else.
	FreedBy int `json:"freed_by,omitempty"`
	// Outdates is the date before which the register's word on whose it is counts for less than this entry. It is 0 in the files of 0.4.0.
	Outdates int64 `json:"outdates,omitempty"`
	// Claim and Pending are numbers of changes. The latest claim has the name.
	Claim   uint64 `json:"claim"`
	Pending uint64 `json:"pending,omitempty"` // the change that the hubs have yet to confirm
	For     uint32 `json:"for,omitempty"`     // the suspension that it was to begin or end

	Turn  uint32        `json:"turn,omitempty"`  // the suspension that they confirmed
	Since time.Duration `json:"since,omitempty"` // the stopwatch then
	Grace time.Duration `json:"grace,omitempty"` // as it was then
	Done  bool          `json:"done,omitempty"`  // nothing is left to offboard
	// DoneBy is the number of the offboarding after which that holds too, whether or not a server saw it.
	DoneBy int `json:"done_by,omitempty"`
}

func (r *record) clone() *record {
	c := *r
	c.Emails, c.Names = slices.Clone(r.Emails), slices.Clone(r.Names)
	return &c
}

func (r *record) pending() bool {
	return slices.ContainsFunc(r.Names, func(n userName) bool { return n.Pending != 0 })
}

// name returns the record's entry for a name, or nil.
func (r *record) name(name string) *userName {
	for i, n := range r.Names {
		if dossier.Fold(n.Name) == dossier.Fold(name) {
			return &r.Names[i]
		}
	}
	return nil
}

// people holds the records in the order of their coming. A change rewrites one page of them.
type people struct {
	dir     disk.FS
	closed  bool
	changes uint64
	records []*record // nil where a page is lost

	byID, byUserName map[string]int   // the places of those who are not deleted
	byExternalID     map[string][]int // likewise
	byClaim          map[string]int
	byKnown          map[string][]int // the places of those who are deleted
}

func readPeople(dir disk.FS) (*people, error) {
	ps := &people{dir: dir, byID: map[string]int{}, byUserName: map[string]int{}, byExternalID: map[string][]int{}, byClaim: map[string]int{}, byKnown: map[string][]int{}}
	files, err := dir.List(".")
	for _, file := range files {
		var number int
		var page []*record
		if _, err := fmt.Sscanf(file, pageFile, &number); err != nil || number < 0 || file != fmt.Sprintf(pageFile, number) {
			continue
		} else if err := readFile(dir, file, &page); err != nil {
			return nil, err
		}
		for i, r := range page {
			if r != nil {
				r.place = number*pageSize + i
				ps.enter(r)
			}
		}
	}
	return ps, err
}

func (ps *people) all(yield func(*record) bool) {
	for _, r := range ps.records {
		if r != nil && !yield(r) {
			return
		}
	}
}

func (ps *people) find(index map[string]int, key string) *record {
	if place, ok := index[key]; ok {
		return ps.records[place]
	}
	return nil
}

// twins returns the other records that have the same externalId, and are not deleted.
func (ps *people) twins(r *record) (others []*record) {
	for _, place := range ps.byExternalID[r.ExternalID] {
		if place != r.place {
			others = append(others, ps.records[place])
		}
	}
	return others
}

// activeTwin returns one of those that is active, or nil.
func (ps *people) activeTwin(r *record) *record {
	for _, twin := range ps.twins(r) {
		if twin.Active {
			return twin
		}
	}
	return nil
}

// save enters each record once its page is durable.
func (ps *people) save(changed ...*record) error {
	if ps.closed {
		return errors.New("the server is stopping")
	}
	pages := map[int][]*record{}
	for _, r := range changed {
		pages[r.place/pageSize] = append(pages[r.place/pageSize], r)
	}
	for number, changed := range pages {
		page := make([]*record, pageSize)
		copy(page, ps.records[min(number*pageSize, len(ps.records)):])
		for _, r := range changed {
			page[r.place%pageSize] = r
		}
		if err := writeFile(ps.dir, fmt.Sprintf(pageFile, number), page); err != nil {
			return err
		}
		for _, r := range changed {
			ps.enter(r)
		}
	}
	return nil
}

func (ps *people) enter(r *record) {
	ps.records = append(ps.records, make([]*record, max(r.place+1-len(ps.records), 0))...)
	if old := ps.records[r.place]; old != nil {
		ps.unlist(old)
	}
	if ps.records[r.place] = r; !r.Deleted {
		if ps.byID[r.ID], ps.byUserName[dossier.Fold(r.UserName)] = r.place, r.place; r.ExternalID != "" {
			ps.byExternalID[r.ExternalID] = append(ps.byExternalID[r.ExternalID], r.place)
		}
	} else if r.Known != "" && !slices.Contains(ps.byKnown[r.Known], r.place) {
		ps.byKnown[r.Known] = append(ps.byKnown[r.Known], r.place)
	}
	r.Names = slices.DeleteFunc(r.Names, func(n userName) bool { return !ps.claim(r.place, n) })
}

func (ps *people) unlist(old *record) {
	for _, n := range old.Names {
		delete(ps.byClaim, dossier.Fold(n.Name))
	}
	if old.Deleted {
		return
	}
	delete(ps.byID, old.ID)
	if ps.find(ps.byUserName, dossier.Fold(old.UserName)) == old {
		delete(ps.byUserName, dossier.Fold(old.UserName))
	}
	ps.byExternalID[old.ExternalID] = slices.DeleteFunc(ps.byExternalID[old.ExternalID], func(place int) bool { return place == old.place })
}

// claim takes a name from its last holder, unless that one's claim is later. So a
// name changes hands in one write, though the old holder's page still has it.
func (ps *people) claim(place int, n userName) bool {
	ps.changes = max(ps.changes, n.Claim, n.Pending)
	if holder := ps.find(ps.byClaim, dossier.Fold(n.Name)); holder != nil && holder.place != place {
		held := *holder.name(n.Name)
		if held.Claim > n.Claim {
			return false
		}
		holder = holder.clone()
		holder.Names = slices.DeleteFunc(holder.Names, func(other userName) bool { return other == held })
		ps.records[holder.place] = holder
	}
	ps.byClaim[dossier.Fold(n.Name)] = place
	return true
}
