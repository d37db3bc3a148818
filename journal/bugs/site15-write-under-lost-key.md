# site15: after `force-rejoin`, a running client sealed writes under a lost key

**Found by** a model testing recoveries.

**Symptom.** A mount that had loaded a key epoch which the recovery lost went on writing. Its writes were acknowledged, and the file and its whole directory were then corrupt for every other client.

**Cause.** Clients and gates name a key by its epoch number, and the confirmation gives a lost number to another key.

**Fix.** Recoveries and promotions end every session. So `session.Volume` records the session after whose start the cluster last returned its newest keyring record. An operation of another session first
fetches that one record, and fails unless it is the same. Reads of names do too once the client has a session, because a name that is hashed under a lost key would seem absent. A reload refuses a chain
without that record. A cached group keyring that does not open a grant is fetched again.

Records are compared, not keys, because `repair-keyring` voids an epoch's key and keeps its record. The client is refused and does not adopt the new key, since drafts, name hashes and file keys under the old one are cached in many places.

**Cost.** One request per volume and session, unless the volume has only its first key. My first version sent it for that key too, which added a round trip to every client's first write and failed `TestCombinerStaysUntilItStops`.
Earlier clients still have the bug, so the procedure restarts them before the confirmation.

**Test.** `TestClientSealsNothingUnderKeyLostInForceRejoin`.
