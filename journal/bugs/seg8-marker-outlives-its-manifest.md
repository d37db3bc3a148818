# seg8: a crash keeps Pebble's marker without its manifest

**Found** by `TestModelWithCrashes` in one CI run: "could not open manifest file". The test's crash point depends on the order of goroutines, so it passed in three repeats.

**Cause.** Pebble creates and syncs a new manifest, creates the marker that names it, and only then syncs the directory. A crash in between may keep either entry, and the database then does not open.
That needs a file system on which syncing a new file does not make its name durable. It was not shown on a real disk.

**Fix.** The file system that both kinds of server give Pebble syncs the directory before it creates such a marker. That costs one sync per manifest.

**Test.** `TestManifestIsDurableBeforeItsMarker`.
