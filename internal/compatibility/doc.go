// Package compatibility holds only tests. They show that what a released version stored still opens.
//
// testdata/format-N.tar.gz is a whole cluster that the first release of format N wrote, with throwaway
// keys and a backup of its volume. An archive is never rewritten, and neither is the table that
// describes its contents. A later format adds an archive, and must open or migrate the earlier ones.
package compatibility
