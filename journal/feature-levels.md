# Feature levels

During a rolling upgrade, two releases apply one Raft log. An old replica rejects a command that it does not know and ignores an unknown field, so it
would diverge without an error. A leader must know that every member is upgraded, and must still know it while one is down.

| Option | Verdict |
| --- | --- |
| Each leader asks its peers | A new leader cannot ask a server that is down, so features would turn off in a failure. |
| A new replicated command | It needs a second way to reach clients and storage servers. |
| Two fields of the placement map | **Chosen.** Old replicas store unknown fields unchanged, and every node already follows the map's epoch. |

One level covers the metadata servers, and the other all servers. A storage server that is down and holds no group is left out, because it may never return.

A downgrade afterwards must fail, although the first release has no code for that. Three of its existing checks serve: a storage server stops when its
heartbeat is an invalid argument, a metadata server refuses a layout marker that differs from its own, and it does not vote while its peers refuse its survey.

I upgraded a cluster of six processes from the released binary, one at a time, with a released client writing after each step. The level rose after the third
metadata server. The released storage and metadata servers then both refused to start on it.

## New fields through an old leader

Several commands embed the client's request, and protobuf keeps unknown fields. So I suspected that a modified client could pass a level-1 field through an old leader, and only new replicas would obey it.

It cannot. The first release refuses any unknown field in a client's request, at any depth, to bound its memory. I sent nine requests to the released binary, alone and beside two upgraded servers:
the eight new fields of `UpdateLocks`, `UpdateHolds`, `ChangeNamespace` and `RestoreVolume`, and one nested field. Each got "has no field". By reading, no state machine decodes
a client's opaque bytes as protobuf, and a new follower cannot forward to an old leader, which lacks the method.
