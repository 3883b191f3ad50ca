// Package folder turns admitted headers into the folder that a user sees, and
// plans the versions that change it. It keeps them in a table, reads no clock,
// and is not safe for concurrent use unless a method says so.
//
// Each version that a Tree has is in exactly one of these states:
//
//   - waiting: admitted, but without effect so far;
//   - shown: in the view;
//   - past: replaced, and kept as history;
//   - a stub: only its header is left.
//
// A version moves down that list, unless its owner has it Recede. Package firm says when.
// It takes effect when its owner shows it, or when one that replaces it
// takes effect. Whatever it replaces then becomes past. The view is a function of
// the shown versions, so devices that show the same ones list the same names.
//
// A file has an id, and so has a directory. An edit gives a file's bytes. A move or
// a touch gives only its names or attributes, and leaves the edit standing. Edits
// of one file that differ are a conflict. Of names and of attributes, those that
// have been changed most often win.
//
// A strike is a version with no body, which only replaces others. A head is a shown
// version of a file or directory. Origin defines carriers and cuts, which bring in
// versions from format 1 or from another tenure, and echo.go defines echoes.
//
// Check tests the invariants.
package folder
