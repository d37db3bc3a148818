// Package compatibility holds only tests. They show that what a released version stored still opens.
//
// testdata/format-N.tar.gz is a whole cluster in format N, with throwaway keys and a backup of its
// volume. Once that format is released, the archive and the table that describes its contents never
// change. A later format adds an archive, and must open or migrate the earlier ones.
package compatibility
