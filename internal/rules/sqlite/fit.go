package sqlite

import (
	"errors"
	"strings"
)

// Nothing in a log names its database. For a log that was copied from somewhere, the best
// evidence is whether folding it in gives a sound one.

// Fits reports whether the patch makes a sound database of db: each page is used once, rows are in
// order, and each index is as long as its table. It reads all of the database, unless that is encrypted.
func (p Patch) Fits(db File) (bool, error) {
	err := p.checkFit(db)
	if errors.Is(err, errUnsound) {
		return false, nil
	}
	return err == nil, err
}

// IsUnsound reports whether a file is a database that fails those checks by itself. One that cannot be read does not.
func IsUnsound(file File) bool {
	is, err := IsDatabase(file)
	if is {
		_, err = check(file)
	}
	return errors.Is(err, errUnsound)
}

var errUnsound = errors.New("the database is not sound")

func (p Patch) checkFit(db File) error {
	if p.Empty() {
		return nil
	} else if p.size > db.Size()+p.log.Size()+maxPage {
		return errUnsound
	}
	if encrypted, err := MayBeEncrypted(db); err != nil {
		return err
	} else if encrypted {
		return p.checkEncryptedFit(db)
	}
	before, err := readHeader(db)
	if err != nil {
		return err
	}
	after, err := readHeader(p.Over(db))
	if err != nil {
		return err
	}
	if int64(after.page) != p.page || p.rollsBack && before.commits-after.commits > 1 {
		return errUnsound
	}
	for number := range p.pages {
		if !p.rollsBack && number > after.pages && int64(number) <= p.size/p.page {
			return errUnsound
		}
	}
	unused, err := check(p.Over(db))
	if err != nil || unused == 0 {
		return err
	}
	already, err := check(db)       // A database may have mislaid pages long ago, and work all the same.
	if errors.Is(err, errUnsound) { // No other's log would have mended it.
		return nil
	} else if err == nil && already != unused {
		return errUnsound
	}
	return err
}

const databaseHeader = 100

type header struct {
	page, usable         int
	pages, commits       uint32
	schemas              uint32 // counts the changes of the schema
	firstFree, freePages uint32
	hasPointerMaps       bool
}

// readHeader allows for a database that counts pages which only its log has.
func readHeader(db File) (header, error) {
	b := make([]byte, databaseHeader)
	if _, err := readFull(db, b, 0); err != nil {
		return header{}, err
	}
	page := int(b[16])<<8 | int(b[17])<<16 // 1 stands for 65,536.
	if !strings.HasPrefix(string(b), databaseMagic) || !isPageSize(uint32(page)) || page-int(b[20]) < 480 {
		return header{}, errUnsound
	}
	h := header{
		page: page, usable: page - int(b[20]), pages: uint32At(b, 28), commits: uint32At(b, 24), schemas: uint32At(b, 40),
		firstFree: uint32At(b, 32), freePages: uint32At(b, 36), hasPointerMaps: uint32At(b, 52) != 0,
	}
	if h.pages == 0 || h.commits != uint32At(b, 92) { // An old SQLite has written it, and has left the size as it was.
		h.pages = uint32(db.Size() / int64(page))
	}
	return h, nil
}

// check returns how many of a database's pages nothing uses, or else errUnsound.
func check(db File) (unused int, err error) {
	h, err := readHeader(db)
	if err != nil {
		return 0, err
	}
	c, err := newChecker(db, h)
	if err != nil {
		return 0, err
	}
	if err := c.walkFreeList(); err != nil {
		return 0, err
	}
	if err := c.walkTrees(); err != nil {
		return 0, err
	}
	for _, used := range c.used[1:] {
		if !used {
			unused++
		}
	}
	return unused, nil
}

type checker struct {
	db File
	header
	used []bool // by page number
}

func newChecker(db File, h header) (*checker, error) {
	if int64(h.pages) > db.Size()/int64(h.page) {
		return nil, errUnsound
	}
	c := &checker{db: db, header: h, used: make([]bool, int(h.pages)+1)}
	c.reserve()
	return c, nil
}

// reserve marks the page of the locks, and the pointer maps.
func (c *checker) reserve() {
	mark := func(number int) {
		if number < len(c.used) {
			c.used[number] = true
		}
	}
	locks := LockOffset/c.page + 1
	mark(locks)
	for number := 2; c.hasPointerMaps && number < len(c.used); number += c.usable/5 + 1 {
		mark(number)
		if number == locks {
			mark(number + 1)
		}
	}
}

func (c *checker) use(number uint32) error {
	if number == 0 || number > c.pages || c.used[number] {
		return errUnsound
	}
	c.used[number] = true
	return nil
}

// read uses a page, and returns it.
func (c *checker) read(number uint32) ([]byte, error) {
	if err := c.use(number); err != nil {
		return nil, err
	}
	page := make([]byte, c.usable)
	_, err := readFull(c.db, page, int64(number-1)*int64(c.page))
	return page, err
}

func (c *checker) walkFreeList() error {
	var count uint32
	for next := c.firstFree; next != 0; {
		trunk, err := c.read(next)
		if err != nil {
			return err
		}
		leaves := uint32At(trunk, 4)
		if leaves > uint32(c.usable/4-2) {
			return errUnsound
		}
		for i := range int(leaves) {
			if err := c.use(uint32At(trunk, 8+4*i)); err != nil {
				return err
			}
		}
		next, count = uint32At(trunk, 0), count+1+leaves
	}
	if count != c.freePages {
		return errUnsound
	}
	return nil
}

// walkTrees goes through the schema, and then through each table and index.
func (c *checker) walkTrees() error {
	schema, err := c.readSchema()
	if err != nil {
		return err
	}
	lengths := map[string]int{} // by table
	for _, e := range schema {
		if e.root == 0 { // a view, a trigger or a virtual table
			continue
		}
		t := tree{checker: c}
		if err := t.walk(e.root, 0); err != nil {
			return err
		}
		if strings.Contains(e.sql, "where") { // An index may then have only some rows.
			continue
		}
		if length, seen := lengths[e.table]; seen && length != t.length {
			return errUnsound
		}
		lengths[e.table] = t.length
	}
	return nil
}

type schemaEntry struct {
	table, sql string
	root       uint32
}

func (c *checker) readSchema() (entries []schemaEntry, err error) {
	var rows [][]byte
	schema := tree{checker: c, visit: func(row []byte) { rows = append(rows, row) }}
	if err := schema.walk(1, 0); err != nil {
		return nil, err
	}
	for _, row := range rows {
		table, root, sql, ok := parseSchemaRow(row)
		if !ok {
			return nil, errUnsound
		}
		entries = append(entries, schemaEntry{table, sql, root})
	}
	return entries, nil
}

// parseSchemaRow returns three of a row's five columns. sql is in lower case, and without the zeros of UTF-16.
func parseSchemaRow(row []byte) (table string, root uint32, sql string, ok bool) {
	end, n := varint(row)
	if n == 0 || end < uint64(n) || end > uint64(len(row)) {
		return "", 0, "", false
	}
	var columns [5][]byte
	types, values := row[n:end], row[end:]
	for i := range columns {
		kind, n := varint(types)
		size := (kind - 12) / 2
		if kind < 12 {
			size = [12]uint64{0, 1, 2, 3, 4, 6, 8, 8}[kind]
		}
		if n == 0 || size > uint64(len(values)) {
			return "", 0, "", false
		}
		columns[i], types, values = values[:size], types[n:], values[size:]
	}
	for _, b := range columns[3] {
		root = root<<8 | uint32(b)
	}
	return string(columns[2]), root, strings.ToLower(strings.ReplaceAll(string(columns[4]), "\x00", "")), true
}
