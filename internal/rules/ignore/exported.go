package ignore

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// No program tells the mount where a file comes from, so an export's ignored files say what they are by their names.

// exportTag is not that of ExportList, which would then be an ignored rules file's name too.
const exportTag = "backup"

// Exported returns the name that an ignored entry has in an export. Any rules cover it.
func Exported(name string) string {
	if isAside(name) {
		return name
	}
	marked := AsideName(name, exportTag)
	if own, ok := Unexported(marked); ok && own == name {
		return marked
	}
	sum := sha256.Sum256([]byte(name)) // It has been cut short.
	return AsideName(name, hex.EncodeToString(sum[:]))
}

// Unexported takes Exported back, and reports whether it can.
func Unexported(name string) (string, bool) {
	before, after, found := strings.Cut(name, asideMark+exportTag)
	own := before + after
	if !found || strings.Trim(own, ".") == "" || isAside(own) || AsideName(own, exportTag) != name {
		return name, false
	}
	return own, true
}
