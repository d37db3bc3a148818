// Package compatibility holds only tests. They show that what a released version stored still opens.
//
// testdata/format-N-level-L.tar.gz is a whole cluster in format N at feature level L, with throwaway keys
// and a backup of its volume; format-1.tar.gz has level 0. One that ends in -sites is a primary with people and
// groups, and its standby. One that ends in -recovered has lost a shard and a storage server.
//
// Once released, an archive and the table that describes its contents never change.
// A later format or level adds an archive, and must open or migrate the earlier ones.
package compatibility
