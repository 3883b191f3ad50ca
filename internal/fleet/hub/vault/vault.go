// Package vault is a hub's store of unlock shares: one small file for each home, and for each standby.
//
// A file is replaced whole, so an erased piece is in no file, and none is kept in
// memory. Each names its own time of birth, by which a copy or a restored backup
// is told from the file that the hub last wrote. A disk that is rolled back whole is
// found out by its Marks.
package vault

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

const (
	// Standbys' files are apart, since any file in devicesDir shows that there has been an unlock policy. A hub of 0.3.1 reads only those.
	devicesDir  = "shares"
	standbysDir = "standbys"

	version = 1
	// Shelves is the number of directories, one for each first byte of a circle's id.
	Shelves = 256
)

// An Entry is what a hub has on one home.
type Entry struct {
	Born    int64 // of the file, XOR the era
	Account share.Account
	Ticket  share.Signed[share.Ticket]
	Piece   *share.Piece
	// Once is the time until which a removed home may have the piece, one time.
	Once share.Time
	// Doubted says that the piece came from a copy, and may have been erased since.
	Doubted bool
	// Displaced has the home's other generations, oldest first.
	Displaced []Displaced
	// Unproven says that the root key remade the piece of a lost share, and the owner has not consented since.
	Unproven bool
	// Unchecked says that the piece was made from parts, and no commitment covered it.
	Unchecked bool
	// Reserved is when the piece came, if its device was then in no log.
	Reserved share.Time
	// Noted is the latest generation broken by a home that will remember having asked for the allowance, or
	// with which a copy took up the policy before that home had.
	Noted share.Generation
	// Spare says that the hub has held the piece while sites passed it over. An accepted eviction may leave such a piece.
	Spare bool
	// Heirs were the keepers when the device itself deposited a spare piece.
	Heirs []org.Key
	// Return is the reservation of a removed device that means to join again with its key.
	Return *Return
	// Listed is the serial of the hub list under which the account began, or 0 if that is not known.
	Listed uint64
	// Former has the hubs that an earlier deposit of this generation named as keepers, and the last does not.
	Former []FormerKeeper
	// Standby is set from when the entry first has a standby's ticket.
	Standby *Standby
}

// A FormerKeeper has been given a piece, which may be the whole share.
type FormerKeeper struct {
	_     struct{} `cbor:",toarray"`
	Hub   org.Key
	Whole bool
}

// A Return is kept apart from the rest of an Entry, which stays that of a removed device until a log has it back.
type Return struct {
	_       struct{} `cbor:",toarray"`
	Deposit share.Deposit
	Seal    share.Seal
	Opening share.Opening
	Heads   []circle.RecordID // at which the device was no member
}

// MarshalCBOR leaves out an empty list of displaced pieces.
func (e Entry) MarshalCBOR() ([]byte, error) { return tuple.Marshal(&e, 6) }

// UnmarshalCBOR reverses MarshalCBOR.
func (e *Entry) UnmarshalCBOR(data []byte) error { return tuple.Unmarshal(data, e, 6) }

// Erase forgets the piece, and the ticket from which the root key could remake it.
func (e *Entry) Erase() { e.Ticket = nil; e.DropPiece() }

// DropPiece forgets the piece and those that it displaced, but not the ticket.
func (e *Entry) DropPiece() {
	e.Piece, e.Once, e.Displaced, e.Reserved = nil, 0, nil, 0
	e.Doubted, e.Unproven, e.Unchecked = false, false, false
	e.Spare, e.Heirs = false, nil
}

// ForgetClosed drops the device's word that it is sealed. The note of an allowance which that
// word had ended goes too, or the allowance would seem to be open again.
func (e *Entry) ForgetClosed() {
	if e.Noted < e.Account.Seal.Closed {
		e.Noted = 0
	}
	e.Account.Seal.Closed = 0
}

// Exposed reports whether the home that is no copy may open without a share, until it next renews its keys.
func (e *Entry) Exposed() bool { return e.Noted != 0 && e.Noted >= e.Account.Seal.Closed }

// MadeFor reports whether the last deposit was with a hub that has some key. A hub of
// 0.2.0 noted only the keys of all the keepers.
func (e *Entry) MadeFor(hub org.Key) bool {
	return e.Account.Hub == hub || e.Account.Hub == org.Key{} && slices.Contains(e.Account.Keepers, hub)
}

// Sound reports whether there is a piece that a member may have.
func (e *Entry) Sound() bool { return e.Current() && !e.Unproven }

// Current is Sound, but for the owner's consent.
func (e *Entry) Current() bool { return e.Piece != nil && !e.Doubted && e.Once == 0 }

// A Vault is safe for concurrent use.
type Vault struct {
	fsys  disk.FS
	era   func() int64
	locks [Shelves]sync.Mutex
}

// New returns the vault in a hub's home. A file of another era counts as a copy.
func New(fsys disk.FS, era func() int64) *Vault { return &Vault{fsys: fsys, era: era} }

func shelfName(dir string, shelf uint8) string { return fmt.Sprintf("%s/%02x", dir, shelf) }

func fileName(dir string, h share.Home) string {
	return fmt.Sprintf("%s/%x%x", shelfName(dir, h.Circle[0]), h.Circle[:], h.Device[:])
}

// Homes lists the devices on one shelf.
func (v *Vault) Homes(shelf uint8) ([]share.Home, error) { return v.list(devicesDir, shelf) }

// HasHomes reports whether any shelf has a device. It opens only the shelves that exist.
func (v *Vault) HasHomes() (bool, error) {
	shelves, err := v.fsys.List(devicesDir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	for _, name := range shelves {
		if shelf, bad := strconv.ParseUint(name, 16, 8); bad == nil {
			homes, failure := v.Homes(uint8(shelf))
			if len(homes) > 0 {
				return true, err
			}
			err = errors.Join(err, failure)
		}
	}
	return false, err
}

// All lists the standbys too.
func (v *Vault) All(shelf uint8) ([]share.Home, error) {
	devices, err := v.Homes(shelf)
	standbys, otherErr := v.list(standbysDir, shelf)
	return append(devices, standbys...), errors.Join(err, otherErr)
}

func (v *Vault) list(dir string, shelf uint8) (homes []share.Home, err error) {
	names, err := v.fsys.List(shelfName(dir, shelf))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if id, err := hex.DecodeString(name); err == nil && len(id) == 64 {
			homes = append(homes, share.HomeOf([32]byte(id), [32]byte(id[32:])))
		}
	}
	return homes, err
}

// Get returns a home's entry, or nil.
func (v *Vault) Get(h share.Home) (found *Entry, err error) {
	err = v.Update(h, func(e *Entry, known bool) bool {
		if known {
			found = e
		}
		return false
	})
	return found, err
}

// Update passes a home's entry, or a new one, to change. If that returns true,
// Update returns once the entry is durable. Updates of one home never overlap.
func (v *Vault) Update(h share.Home, change func(e *Entry, known bool) bool) error {
	lock := &v.locks[h.Circle[0]]
	lock.Lock()
	defer lock.Unlock()
	era := v.era()
	e, dir, copied, err := v.find(h, era)
	if err != nil {
		return fmt.Errorf("read a share: %w", err)
	}
	known := e != nil
	if !known {
		e = &Entry{Account: share.Account{Home: h}}
	}
	if !known || copied {
		e.Account.Since, e.Doubted = share.At(time.Now()), e.Piece != nil
		e.ForgetClosed()     // The copy may be from before an allowance.
		e.Account.Open = nil // The device may have told of their end, and will not again.
		e.Return = nil
	}
	if copied && e.Once != 0 {
		e.Erase()
	}
	if !change(e, known) && !copied {
		return nil
	}
	if t, _ := e.Ticket.Peek(); t.ForStandby() && e.Standby == nil {
		e.Standby = &Standby{}
	}
	if !known && e.Standby != nil {
		dir = standbysDir
	}
	if !known {
		err = errors.Join(v.fsys.Mkdir(dir), v.fsys.Mkdir(shelfName(dir, h.Circle[0])), v.fsys.SyncDir(dir), v.fsys.SyncDir(path.Dir(dir)))
	}
	if err == nil {
		e.Account.Holds = e.Piece != nil
		err = disk.WriteNewborn(v.fsys, fileName(dir, h), func(born int64) []byte { e.Born = born ^ era; return seal(e) })
	}
	if err != nil {
		return fmt.Errorf("write a share: %w", err)
	}
	return nil
}

// Unreserve deletes a home's entry, if that is still a reservation.
func (v *Vault) Unreserve(h share.Home) error {
	lock := &v.locks[h.Circle[0]]
	lock.Lock()
	defer lock.Unlock()
	e, dir, _, err := v.find(h, v.era())
	if e == nil || e.Reserved == 0 {
		return err
	}
	return disk.Remove(v.fsys, fileName(dir, h))
}

// seal returns the content of a file.
func seal(v any) []byte {
	data := append([]byte{version}, must.Get(cbor.Marshal(v))...)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// unseal reverses seal, and reports whether the content is undamaged.
func unseal(data []byte, v any) (bool, error) {
	end := len(data) - crc32.Size
	if end < 1 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return false, nil
	}
	if data[0] > version {
		return false, org.ErrNewer
	}
	return cbor.Unmarshal(data[1:end], v) == nil, nil
}

// find is read in both directories. It returns the one that has the entry, or else devicesDir.
func (v *Vault) find(h share.Home, era int64) (e *Entry, dir string, copied bool, err error) {
	for _, dir := range []string{devicesDir, standbysDir} {
		if e, copied, err := v.read(dir, h, era); e != nil || err != nil {
			return e, dir, copied, err
		}
	}
	return nil, devicesDir, false, nil
}

// read returns nil for a file that is absent or damaged. Either is a lost piece.
func (v *Vault) read(dir string, h share.Home, era int64) (e *Entry, copied bool, err error) {
	data, born, err := disk.ReadWithBirth(v.fsys, fileName(dir, h))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	e = new(Entry)
	if ok, err := unseal(data, e); !ok || e.Account.Home != h {
		return nil, false, err
	}
	return e, e.Born != born^era, nil
}
