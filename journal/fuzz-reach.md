# What the fuzz targets reach

## Problem

The request fuzzer finds new methods by itself, so they all seemed covered. Counting its replies by method and error code showed otherwise.

| Finding | Cause | Change |
| --- | --- | --- |
| In 93 requests each, `ListChangedKeys`, `ListSnapshots`, `PlaceHold`, `ReleaseHold` and `SetSnapshotSchedule` never succeeded. The two lease methods did 3 and 4 times. | The recorded workload lacked them, and random requests fail validation. | The workload calls them. One seed now gives each over 6 successes. |
| All requests to the three methods between shards were refused. | The sender was no member. | `FuzzMemberRequests` |
| Many methods mostly answered "not found". | `DeleteVolume` succeeds before the random rounds start. | An argument leaves out the destructive methods. |
| No target extracted a backup, wrote a stripe record or parsed a fingerprint. | | `FuzzArchive`, and additions to `FuzzApply` and `FuzzParseKeys` |

I first ran both phases, without and with destructive methods, in every input. That took up to 22 s, and Go ends a fuzz worker after 10 s
on one input. One phase takes 3 to 8 s on a loaded machine, so the runs below fed the four request targets random corpus files, without coverage guidance.

## Still not reached

- The Raft messages of a member, which are trusted. Only their refusal from a non-member is fuzzed.
- The mount's FUSE handlers, whose requests the kernel builds.
- In the counted seed, `MoveShard`, `DrainServer`, `RemoveServer`, `RedeemInvitation`, `RenewMemberCertificate`, `StageGrants`, `RevokeAdministrator` and
  a server's `Put` and `Get` never succeeded. `ChangeNamespace` seldom did; its commands have their own target.

## Runs

At `ab17760`, each of the 53 targets ran for 10 minutes on one worker, and none failed. They ran at low priority on 32 cores with a load
average of about 300 to 500. So they got through only 12 million inputs, against 299 million in [the earlier check](promise-check.md).

| Package | Inputs per target |
| --- | --- |
| `cmd/blindfs` | `EscapeText` 95,372; `ParseLocation` 93,979; `SizeFlag` 98,414 |
| `admin/backup` | `Archive` 3,880; `Merge` 130,491; `Verify` 113,618 |
| `admin/deployment` | `LoadServer` 17,725; `ReadBundle` 12,444 |
| `admin/fsck` | `Checkpoint` 145,311 |
| `client/config` | `Load` 26,121 |
| `client/content` | `DecodeMutation` 165,989 |
| `client/keyring` | `CheckHead` 29,633; `LoadBinding` 28,330; `Open` 570,409; `ParseInvitation` 519,686; `ParseKeys` 440,429; `VerifyMembers` 533,479 |
| `client/lock` | `DecodeLocks` 153,570 |
| `client/namespace` | `ParsePaddedAttributes` 154,171 |
| `client/seal` | `Open` 1,002,214 |
| `frontend/dav` | `DecodeLocks` 522,377; `ParseIfHeader` 446,661; `ParseUnixTime` 466,154; `ParseXML` 483,634; `Requests` 4,706 |
| `frontend/mount` | `HasMapping` 145,151; `ParseFileSizeLimit` 132,957; `ParseOwner` 137,614; `ParseSystemCall` 149,244 |
| `protocol/pki` | `LoadCredentials` 106,453; `RevocationsFile` 33,694 |
| `protocol/rpc` | `CountElements` 368,665; `Envelope` 388,839; `Stream` 246,575 |
| `server/access` | `ClientRequests` 32; `MemberRequests` 66; `MetaRequests` 69; `StorageRequests` 72 |
| `server/consensus` | `DecodeConfiguration` 205,317; `ReadMembershipFile` 165,010 |
| `server/kv` | `DecodePosition` 354,985 |
| `server/logarchive` | `DecodeHeader` 369,786 |
| `server/meta` | `Apply` 12,742 |
| `server/meta/namespace` | `Apply` 157,640 |
| `server/meta/readlease` | `Commands` 172,425 |
| `server/segmentlog` | `ParseReserveName` 385,086; `ParseSegmentName` 376,935; `Recovery` 326,512 |
| `server/storage` | `ParseRange` 149,506 |
| `server/storage/fragment` | `BitmapRuns` 296,916; `DecodeEntry` 346,327; `DecodeRecordHeader` 348,764 |
| `verify/history` | `ReadLog` 626,104 |

`deploy/check_upgrade.sh` from `7213ce6` passed three times out of three at that commit. The README's demo and cluster commands worked in a fresh clone.

The combiner's leases changed afterwards. At `15c538a`, one more upgrade and 149 inputs of `FuzzClientRequests` passed; the other targets were not repeated.
