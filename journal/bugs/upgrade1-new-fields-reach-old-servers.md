# upgrade1: new clients sent new fields to old servers

**Found by** `deploy/check_upgrade.sh`, from both releases, after the fixes of the shared log. No release has the bug.

**How it showed.** Until the last metadata server was upgraded, a new client's contended append failed with "SubmitRequest has no field 11".

**Cause.** Servers refuse a client's request with an unknown field, and four were sent at any feature level: `can_probe_storage`, `is_cut_off`,
`refused_block_count` and `delayed_tokens`. The last made the renewals of a mount with a mapping fail. `backup restore` on released servers would have uploaded
everything, and then failed on `first_session`. No Go test ran a cluster below level 2, and the script is not part of CI because it needs a released binary.

**Fix.** The four are sent only from level 2 on. A restore refuses at its start, as upgraded servers already did.

**retry2.** A model testing that fix mounted a cluster of the first release, which has no leases. Each program that mapped or executed a file got a fatal signal. The upgrade steps put the servers
first, so such a mount now refuses to start and says that (`TestMountRefusesServersOfFirstRelease`).

**Test.** `simcluster.Options.IsAtFeatureLevel1` holds a cluster at level 1 and compares each request with the released list of fields, so a field that is added
later needs no change to it. `TestClientsSendOnlyReleasedFieldsAtFeatureLevel1` failed on all four. I found `delayed_tokens` by reading, and then ran the tests of the
client, the SDK and the commands once with that option forced: they showed no further field, except after `force-rejoin`, which raises the level.
