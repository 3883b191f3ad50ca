// Package folder turns a set of versions into the folder that a user sees, and
// plans the versions that change it. It does no I/O and reads no clock, and
// nothing in it is safe for concurrent use.
//
// A version is
//
//   - shown once all its content is on this device;
//   - replaced if an effective version stands later on its line, or names its
//     place or a later one;
//   - effective if it is shown or replaced, or has the place of a shown one;
//   - a head if it is shown and not replaced.
//
// The view is a function of the heads alone, so devices that hold the same
// versions list the same names, in whatever order the versions came. A file has
// no identity beyond its directory, its name and what it replaces. A directory
// has an id, which its children name.
package folder
