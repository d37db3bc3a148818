# People, groups, disabling and walls

**Problem.** Access was per device and volume, and only a volume's administrator could end it. So whoever removed a leaver had to be able to read every volume.

Everything below needs feature level 3. Servers and operators still hold no key.

## Renewal: a new key without an administrator

A *renewal* is a keyring record that replaces the key and adds no authority. Its signing key is derived from the previous epoch key.
So only a holder of that key can continue the chain, and a device that one honest epoch has left out can never do so again.

- It lists the newly `excluded_devices`, which get no grant. They lose all authority from that record on, until an administrator's record drops their approvals. The root is never excluded.
- Its `member_hash` only pins the list. Approvals from before the last administrator's record (the *base*) must match the base's hash. Each later one needs the signature of a
  device that had authority in its epoch, and must match the hash of every renewal since. So a renewal cannot add a member, and an excluded device cannot backdate one.
- A client verifies the base's signature and that of each later renewal, and stores the head only after it has checked the signing keys against the epoch keys.
- Servers accept a renewal only from a writer, only while the key is exposed, and only if it excludes exactly the disabled devices.
- Servers cannot check a renewal's grants or its sealed previous key, so a writer could make all older keys, and with them held snapshots, unreadable. They therefore keep
  the administrators' grants of each epoch since the base. `volume repair-keyring` signs a record that continues from the newest epoch that it can open, and voids those after it.
  `hold place` signs a new base, so no later renewal can take held data.
- The leader lets one device at a time renew a key, for 5 s after its last request.

## Disabling

`person disable NAME [--device D]` needs an operator's certificate, or another device of that person. It is permanent for those device keys.

1. One command marks the devices. From then on they have no role, and no command can give them a grant.
2. The leader marks the current key of each of their keyrings as *exposed*, 1,024 per command. For a group it does the same with all of the group's volumes. A new leader resumes that.
3. Each mark is an entry of the access log for the next epoch, so gates and shards refuse the current one. The call returns when they all do, and the devices' sessions have ended.
4. The next writer gets `StaleKeyEpoch`, renews, and retries. An idle volume costs nothing more.

## People

A person is a name and a set of device *enrolments*, and has no key. The first is signed by a device that the root has approved to create volumes. Each further one is signed by
a device of that person. Both follow a comparison of fingerprints.

- Granting a volume or group to a person approves each enrolled device there, with the flag `is_person`. So keyrings contain devices, and never a name that could be bound to other keys.
- A device with that flag may approve a device of the same name, in at most its own role. `person approve` does so in each of the person's keyrings. Servers require the enrolment too.
- Disabling one device also disables those that it enrolled, except the caller and those named with `--keep`.
- Once all devices are disabled, the name can be enrolled again. That person has no access until it is granted again, `group sync` needs `--accept`, and walls still apply.

## Groups

A group is a keyring without files, named `group:NAME`, with devices as members. Its administrators add and remove people. Each record publishes two keys that derive from its epoch key:
an ML-KEM-768 with X25519 key, and the signing key of the next renewal. So a client outside the group can verify the chain and wrap to it.

- A volume's approval names a group by the hash of its first record, as a reader or writer. Only devices administer. Groups do not nest.
- A volume's key is wrapped to the group's newest public key. Each volume record pins the head of each of its groups, and the next one must continue it.
- A removal starts an epoch of the group, and then exposes its volumes as in steps 2 to 4.
- If a group's key is exposed, a member renews it first. Any other client *expands* the group: it wraps the volume's key to each verified device of the group that is not disabled.
- `group add` and `person approve` wrap the keys of expanded volumes to the new devices.
- `group allow-create` approves the group's first renewal key as a creator. A member signs its own device's approval with it, and servers check that it is still a member.

## Walls

`member deny` signs a record that lists the name, and removes its devices. Servers approve an enrolled device only under its own name. Each administrator's record repeats the list until `member allow`,
and a client that does not know the field cannot open the volume.
Such a volume expands all groups and leaves out the denied, so its key is never wrapped to a group's key. Clients and servers refuse approvals and grants for them.

## What holds

| Against | Holds |
| --- | --- |
| A disabled, removed or walled person with their keys and every disk | Nothing written after the command returned can be decrypted, unless as an administrator they have approved a device under another name. |
| Servers or operators alone | They get no key, and add no recipient. They can disable anyone but the root. |
| That person with a lying metadata server | As for a revocation, only for a client that has seen the next honest record of the volume and, for a member of a group, of that group. A stolen device can then also enrol another one for later grants. |
| An enroller | It chooses who gets an unused or fully disabled name, and with a metadata server any name, for later grants. It cannot join an existing grant. |
| A group's administrator | Nothing: it reads the group's volumes, and can pass a wall under another name. |

## Rejected, without building it

| Option | Why |
| --- | --- |
| A key per person | The enroller must not choose it. After a laptop is stolen, nobody can wrap to that person until their other device is online, so renewals would need expansion anyway. The price is one request per direct grant for a new laptop. |
| No key per group | A joiner needs 10,000 wraps, and 100,000 volumes with 60 devices each store 10 GB of grants. |
| A renewal signed by the writer's device | It needs a proof of membership, and for a group that group's chain, which a backup lacks. Knowing the previous key proves as much. |
| Rotate every volume in the command | It needs every key. |
| Refusal at the gates only | A request that has passed a gate can commit later. The shards' fences already close that. |

## A review on paper

A model that had not written the design listed 22 breaks of its first version.

| Break | Outcome |
| --- | --- |
| A grant that is refused at apply stays in the Raft log, and its holder has no role, so nothing exposed that key | The refusal exposes it (`TestRefusedGrantExposesKey`). The leader checks first, so that only a race does. |
| A leaver enrols devices faster than the client lists them; a thief's second device disables the first, and is then skipped | The state machine selects the devices, through disabled ones too (`TestPersonAddsAndReplacesDevices`). |
| IT disables a partner, enrols the name, and the next sync grants it | `--accept`. The administrator who syncs can read those groups anyway. |
| A restore forgets a disabling that no renewal has recorded | A backup carries the mark. After `force-rejoin` the commands must be repeated, and a volume's confirmation needs its groups'. |
| Two false renewals destroy held snapshots, because only the root's grants were retained | See above. Open: unheld snapshots since a renewal that no administrator could open, and backups taken after it. Retaining every member's grants would take 100 MB per renewal of a large group. |
| A global test for the root key can be gamed; a leaver approves a partner's key under its own name | The root is exempt per volume, and a device with two names needs its fingerprint. |
| Approvals with `is_person` sign themselves or each other | Authority spreads from the base (`TestOnlyPersonsDeviceApprovesAnother`). |
| A renewal looked like corruption to the third release; every writer renewed at once; exclusions grew quadratically | `GetVolume` says to upgrade; the lease; only new exclusions are listed. |
| Devices approved under other names survive | `person disable` names those that are not enrolled. Disabling them too would lock out every outside member whom a leaving partner has invited. |
| A walled administrator of a group; new devices have no heads; enrolments have no backup | Not built. The docs state them, and `member deny` warns. |

## Wrong guesses

- I first meant to raise the shards' existing fence to the next epoch. Lookups check that fence too, so readers would have been locked out until a writer came. The exposed epoch is a second field, for changes only.
- A step of the shards' fences waits for read leases, up to 2 s. With 64 entries per step, 100,000 volumes could have taken an hour. Exposures skip that wait, because the gates refuse the leases' renewal, and a step has 1,024.
- My first sketch of the renewal carried a Merkle proof of the writer's membership, until I saw that sealing the previous key already needs that key.

The figures are in [members.md](../docs/members.md#scale). The setup created 150 volumes a second with stored heads, and created and granted 300 without. I did not profile either.

## An interrupted `group sync`

A test interrupted one: the joiners were in the group, but lacked the keys of its walled volumes, and a repetition planned nothing. The plan now asks for each listed device whether it lacks a
key, and adds such a person again. That costs a request per device and group in every run, each of which walks the group's volumes. It has not been timed at the firm's size.
