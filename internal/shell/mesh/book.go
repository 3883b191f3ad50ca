package mesh

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
)

const (
	// bookName is at the top of the home, so it outlives a lost log or store.
	bookName    = "peers.json"
	bookVersion = 1
)

// A Book says where devices were last found.
type Book = map[circle.DeviceID][]string

type bookFile struct {
	Version int                 `json:"version"`
	Circle  string              `json:"circle,omitempty"` // empty until the first run after a join
	Port    uint16              `json:"port,omitempty"`
	Peers   map[string][]string `json:"peers"`
	// Advertise is what the device was last told of its own address.
	Advertise string `json:"advertise,omitempty"`
	// Far has the peers that were last reached over QUIC.
	Far []string `json:"far,omitempty"`
	// Joined is when Remember wrote the book. The first run drops it.
	Joined time.Time `json:"joined,omitzero"`
}

func readBook(fsys disk.FS) (bookFile, error) {
	data, err := disk.ReadFile(fsys, bookName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return bookFile{}, fmt.Errorf("read remembered addresses: %w", err)
	}
	return parseBook(data)
}

// parseBook takes a damaged book for an empty one: it holds only hints, and a
// device that starts without them is still found by its peers.
func parseBook(data []byte) (bookFile, error) {
	var f bookFile
	err := json.Unmarshal(data, &f)
	if f.Version > bookVersion {
		return bookFile{}, fmt.Errorf("%s is in format %d, from a newer Lockbox; upgrade this one", bookName, f.Version)
	}
	if err != nil {
		f = bookFile{}
	}
	return f, nil
}

func (f bookFile) marshal() []byte {
	f.Version = bookVersion
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		panic(err) // strings and numbers only
	}
	return append(data, '\n')
}

func (f bookFile) book() Book {
	book := Book{}
	for name, addrs := range f.Peers {
		if id, err := hex.DecodeString(name); err == nil && len(id) == len(circle.DeviceID{}) {
			book[circle.DeviceID(id)] = usable(addrs)
		}
	}
	return book
}

func (f *bookFile) setBook(book Book) {
	f.Peers = map[string][]string{}
	for id, addrs := range book {
		if len(addrs) > 0 {
			f.Peers[id.String()] = addrs
		}
	}
}

// Remember replaces the remembered addresses of a home that is not running. A
// newcomer calls it with its sponsor's Book.
func Remember(fsys disk.FS, book Book) error {
	f, err := readBook(fsys)
	if err != nil {
		return err
	}
	f.Circle, f.Far, f.Joined = "", nil, time.Now()
	f.setBook(book)
	return disk.WriteFile(fsys, bookName, f.marshal())
}

// Remembered returns the addresses that a home has on disk.
func Remembered(fsys disk.FS) (Book, error) {
	f, err := readBook(fsys)
	return f.book(), err
}

// Joined returns when the home entered its circle, if this is its first run since, or else zero.
func (m *Mesh) Joined() time.Time { return m.joined }

// Book returns where the members are, this device included.
func (m *Mesh) Book() Book {
	m.mu.Lock()
	defer m.mu.Unlock()
	book := m.roster.book()
	book[m.roster.self] = m.port.inside()
	return book
}

// save writes the book in the background, if a start would miss what is new: where a
// member is, or was last reached. Hearsay waits for that, or for Close.
func (m *Mesh) save() {
	news := m.written.circle != m.roster.log.ID()
	for _, p := range m.roster.peers {
		was, first := m.written.peers[p.id], p.candidates()
		if p.wanted && len(first) > 0 && (first[0] != was.first || !slices.Equal(p.own, was.own) || p.overQUIC && !was.far) {
			news = true
		}
	}
	if news {
		m.scribe.write(m.bookFile())
	}
}

// written is the part of the last book that save compares.
type written struct {
	circle circle.ID
	peers  map[circle.DeviceID]writtenPeer
}

type writtenPeer struct {
	first string
	own   []string
	far   bool
}

func (m *Mesh) bookFile() bookFile {
	f, book := bookFile{Circle: m.roster.log.ID().String(), Port: m.port.bound.Port()}, m.roster.book()
	f.Advertise = m.port.advertised
	f.setBook(book)
	m.written = written{m.roster.log.ID(), map[circle.DeviceID]writtenPeer{}}
	for id, addrs := range book {
		if p := m.roster.peers[id]; len(addrs) > 0 {
			if m.written.peers[id] = (writtenPeer{addrs[0], p.own, p.overQUIC}); p.overQUIC {
				f.Far = append(f.Far, id.String())
			}
		}
	}
	slices.Sort(f.Far)
	return f
}

// A scribe keeps the book on disk. It is safe for concurrent use.
type scribe struct {
	*shell
	mu      sync.Mutex
	next    *bookFile // waits to be written
	writing bool
	saved   []byte // as last read or written; whoever is writing owns it
}

func (s *scribe) write(f bookFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next = &f; !s.writing && s.ctx.Err() == nil {
		s.writing = true
		s.work.Go(s.writeAll)
	}
}

func (s *scribe) writeAll() {
	for {
		s.mu.Lock()
		f := s.next
		s.next, s.writing = nil, f != nil
		s.mu.Unlock()
		if f == nil {
			return
		}
		s.writeNow(*f)
	}
}

func (s *scribe) writeNow(f bookFile) {
	data := f.marshal()
	if bytes.Equal(data, s.saved) {
		return
	}
	if err := disk.WriteHint(s.cfg.Disk, bookName, data); err != nil {
		s.cfg.Logger.Warn("cannot save the peers' addresses", "err", err)
		return
	}
	s.saved = data
}
