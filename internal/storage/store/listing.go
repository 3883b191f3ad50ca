package store

import (
	"encoding/binary"
	"io"
	"path"
	"strings"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/content"
)

// A table lists where each chunk lies, so that opening the store need not read
// the packs. It is a cache: Open reads whatever the packs have beyond it.
const (
	maxUnsaved = 4 << 20
	// minUnlisted is how much the next run may as well read from the packs.
	minUnlisted = 1 << 20
	// Open reads packs in windows, so that a start after a crash needs little memory.
	listWindow, listOverlap = 4 << 20, 2 * content.MaxChunk
)

func (c *Chunks) list(key chunkKey, loc Loc) {
	b := binary.AppendUvarint(make([]byte, 0, 12), uint64(loc.File))
	c.table.Put(string(key[:]), binary.AppendUvarint(binary.AppendUvarint(b, uint64(loc.Off)), uint64(loc.Len)))
}

func decodeLoc(b []byte) (Loc, bool) {
	r := compact.NewReader(b)
	return Loc{uint32(r.Uvarint()), uint32(r.Uvarint()), uint32(r.Uvarint())}, r.OK()
}

// find returns where a chunk lies, and which commit makes it durable.
func (c *Chunks) find(key chunkKey) (loc Loc, commit lane.Lane, ok bool) {
	if loc, ok = decodeLoc(c.table.Get(string(key[:]))); !ok {
		return loc, commit, false
	}
	c.series.mu.Lock()
	defer c.series.mu.Unlock()
	f, end := c.series.files[loc.File], int64(loc.Off)+int64(loc.Len)
	if f == nil || f.size < end {
		return loc, commit, false
	} else if f.bulk && f.synced < end {
		commit = lane.Bulk
	}
	return loc, commit, true
}

// An Inventory says how long some files were.
type Inventory []Stock

// Stock is a file's number and length.
type Stock struct {
	Num  uint32
	Size int64
}

// Append encodes v.
func (v Inventory) Append(b []byte) []byte {
	return compact.AppendList(b, v, func(b []byte, s Stock) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.Num)), uint64(s.Size))
	})
}

// ReadInventory decodes an Inventory.
func ReadInventory(r *compact.Reader) Inventory {
	return compact.ReadList(r, func(r *compact.Reader) Stock { return Stock{uint32(r.Uvarint()), int64(r.Uvarint())} })
}

// Size returns the sum of the lengths.
func (v Inventory) Size() (n int64) {
	for _, s := range v {
		n += s.Size
	}
	return n
}

// Inventory describes the packs.
func (c *Chunks) Inventory() Inventory {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inventory()
}

func (c *Chunks) inventory() (v Inventory) {
	for _, f := range c.series.sorted() {
		v = append(v, Stock{f.num, f.listed})
	}
	return v
}

// Holds reports whether Open found the packs all still there, and as long as they were.
// It also keeps new packs from taking their numbers.
func (c *Chunks) Holds(v Inventory) (all bool) {
	c.series.mu.Lock()
	defer c.series.mu.Unlock()
	all = !c.mixed
	for _, s := range v {
		f := c.series.files[s.Num]
		c.series.last, all = max(c.series.last, s.Num), all && (s.Size == 0 || f != nil && f.sound >= s.Size)
	}
	return all
}

func (c *Chunks) open(rand io.Reader, copied bool) error {
	c.holds = map[*Hold]struct{}{}
	for i := range c.tails {
		c.tails[i].series, c.tails[i].bulk = &c.series, i > 0
	}
	for _, f := range c.series.sorted() {
		if err := c.series.adopt(false, false, f); err != nil {
			return err
		}
	}
	listed, err := c.openTable(rand)
	if c.mixed = err == nil && copied && !c.matches(listed); c.mixed {
		c.table.Rest()
		if err = c.table.Discard(); err == nil {
			listed, err = c.openTable(rand)
		}
	}
	if err != nil {
		return err
	}
	var data []byte
	for _, f := range c.series.sorted() {
		from := listed[f.num]
		if f.listed, f.sound = f.size, f.size; from >= f.size {
			continue
		}
		if err = c.series.adopt(true, c.store.unclean, f); err == nil {
			data, err = c.listRest(f, from, data)
		}
		if err != nil {
			return err
		}
		c.unlisted += f.size - from
		if f.sound < f.size {
			c.unlisted += minUnlisted // or every run would find the flaw afresh
			c.doubt(f.num)
		}
	}
	return c.removeOldListings()
}

// openTable returns how much of each pack the table lists.
func (c *Chunks) openTable(rand io.Reader) (listed map[uint32]int64, err error) {
	// The ids are hashes of ciphertext, so the table's key need be no secret.
	t, state, err := table.Open(table.Config{Disk: c.store.fs, Path: path.Join(chunkDir, "table"), Rand: rand, Scattered: true})
	if err != nil {
		return nil, err
	}
	r := compact.NewReader(state)
	c.table, c.series.last, listed = t, max(c.series.last, uint32(r.Uvarint())), map[uint32]int64{}
	for _, s := range ReadInventory(r) {
		listed[s.Num] = s.Size
	}
	return listed, nil
}

// matches reports whether each pack is as long as the table says, and has the last chunk that is
// listed in it. The table knows a pack only by its number, which a store that was lost gives out again.
func (c *Chunks) matches(listed map[uint32]int64) bool {
	last := map[uint32]placed{}
	c.each(func(p placed) {
		if p.Off >= last[p.File].Off {
			last[p.File] = p
		}
	})
	for _, f := range c.series.sorted() {
		if p, ok := last[f.num]; f.size < listed[f.num] {
			return false
		} else if ok {
			_, r, _ := c.series.read(p.Loc, nil) // After an error the record fails its check.
			if id, _, ok := splitChunk(r); !ok || keyOf(id) != p.key {
				return false
			}
		}
	}
	return true
}

// listRest lists the chunks of a pack from an offset on, and notes its first flaw.
// It reads a window at a time, into buf.
func (c *Chunks) listRest(f *file, from int64, buf []byte) (_ []byte, err error) {
	for f.sound = from; from < f.size; {
		// No record that starts in the window is longer than the overlap.
		if buf, _, err = c.series.readFrom(f.num, from, listWindow+listOverlap, buf); err != nil {
			return buf, err
		}
		next := from + listWindow
		for r := range Records(buf) {
			if r.Off >= listWindow {
				break
			}
			start := from + int64(r.Off)
			if start == f.sound {
				f.sound += int64(r.Len)
			}
			if id, _, ok := splitChunk(r); ok {
				c.list(keyOf(id), Loc{f.num, uint32(start), r.Len})
			}
			next = max(next, start+int64(r.Len))
		}
		from = next
	}
	return buf, nil
}

// removeOldListings deletes what format 1 had in place of the table.
func (c *Chunks) removeOldListings() error {
	names, err := c.store.fs.List(chunkDir)
	for i := 0; i < len(names) && err == nil; i++ {
		if strings.HasSuffix(names[i], ".idx") {
			err = disk.Discard(c.store.fs, path.Join(chunkDir, names[i]))
		}
	}
	return err
}

// Save writes out the table of chunks if it has grown large, or with all if that
// spares the next run any work worth sparing. It is not called concurrently with
// itself.
func (c *Chunks) Save(all bool) error {
	c.mu.Lock()
	written := c.written.Load()
	if c.table.Unsaved() <= maxUnsaved && (!all || c.unlisted+written < minUnlisted && c.generation.Load() == c.savedGeneration) {
		c.mu.Unlock()
		return nil
	}
	generation, v := c.generation.Load(), c.inventory()
	for i := range v {
		if _, doubted := c.doubted[v[i].Num]; doubted {
			v[i].Size = 0 // The next run reads it again.
		}
	}
	c.table.Freeze()
	c.mu.Unlock()
	c.series.mu.Lock()
	state := v.Append(binary.AppendUvarint(nil, uint64(c.series.last)))
	c.series.mu.Unlock()
	err := c.store.Commit(lane.Bulk)
	if err == nil {
		err = c.table.Save(state)
	}
	if err == nil {
		c.unlisted, c.savedGeneration = -written, generation
	}
	return err
}

// Distrust has the next run read the packs, unless Save comes first. It needs no room on the disk.
func (c *Chunks) Distrust() error {
	defer c.generation.Add(1)
	return c.table.Discard()
}

// TableErr reports a failed read of the table, after which chunks may seem absent.
func (c *Chunks) TableErr() error { return c.table.Err() }

// DiscardTable has the next run read the packs, if the table has proved damaged.
func (c *Chunks) DiscardTable() error {
	if c.table.Err() == nil {
		return nil
	}
	return c.table.Discard()
}
