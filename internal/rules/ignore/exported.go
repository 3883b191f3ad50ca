package ignore

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"lockbox/internal/rules/folder"
)

// No program tells the mount where a file comes from, so an export's ignored files say what they are by their names.

// exportTag is not that of ExportList, which would then be an ignored rules file's name too.
const exportTag = "backup"

// LongNames is the directory in which an export keeps, under their own names, the ignored entries of the one above it that are
// TooLongToMark. Any rules cover it.
const LongNames = "long-names" + asideMark + "export"

// Exported returns the name that an ignored entry has in an export. Any rules cover it.
// Unexported takes it back, unless the name is TooLongToMark.
func Exported(name string) string {
	switch {
	case !needsMark(name):
		return name
	case TooLongToMark(name):
		sum := sha256.Sum256([]byte(name))
		return AsideName(name, hex.EncodeToString(sum[:]))
	}
	return marked(name)
}

// TooLongToMark reports whether Exported has to cut a name short.
func TooLongToMark(name string) bool { return needsMark(name) && len(marked(name)) > folder.MaxName }

// needsMark is false of a name that any rules cover, unless it has come from an export, and would be taken for a marked one.
func needsMark(name string) bool {
	if !isAside(name) || name == LongNames {
		return true
	}
	_, taken := Unexported(name)
	return taken
}

func marked(name string) string {
	stem, ext := splitExt(name)
	return stem + asideMark + exportTag + ext
}

// Unexported takes Exported back, and reports whether it can.
func Unexported(name string) (string, bool) {
	at := strings.LastIndex(name, asideMark+exportTag)
	if at < 0 || len(name) > folder.MaxName {
		return name, false
	}
	own := name[:at] + name[at+len(asideMark+exportTag):]
	if strings.Trim(own, ".") == "" || marked(own) != name || !needsMark(own) {
		return name, false
	}
	return own, true
}
