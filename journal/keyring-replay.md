# Replay of signed keyring statements

## The problem

A signature stays valid after its statement was refused or deleted. A review found two ways for a metadata server to use that, and
writing their tests (`internal/server/access/tamper_keyring_test.go`) found two more.

1. `member revoke` kept its new key across attempts, so that a concurrent approval cost one grant instead of all. A server listed a
   device, signed by the leaving administrator, in the first attempt only. The device got the key and was absent from `member list`.
2. The same in reverse: list the device in the second attempt only, and commit the refused record of the first.
3. After `StartEpoch`, the client checked only that the epoch had risen. The leaving administrator's own rotation satisfied that.
4. Heads were stored by volume ID. Once a name was reused, the deleted volume's keyring still verified, with its former members.

## One key per record

| Option | Result |
| --- | --- |
| Draw a new key only when the set of devices shrinks | The first idea. It fixes 1 and leaves 2. |
| Also check afterwards which record was committed | Too late: the server can commit the first record and report an error. |
| List again after wrapping, and sign once the list is stable | Sound, but costs every revocation a second listing. Not built. |
| **A new key in each attempt** | Chosen. A conflict now repeats all grants, and the next epoch deletes those of failed attempts. |

For 3, the keyring that is read back must contain the very record that was sent.

## Ordering the volumes of one name

| Option | Why not |
| --- | --- |
| Bind a name to its first ID for good | Every honest reuse would lock out each client until it deletes a file. |
| Remember the IDs that were replaced | A client that only ever saw the new volume would accept the old one, and then refuse the new. |
| A counter from the server, signed by the creator | The server would hand out a high number first. |
| **The creator's clock, signed in the first record** | Chosen. |

Records are opaque bytes to the replicated state, so servers of the first release store the new field unchanged. A creator that knows
the earlier volume exceeds its time whatever its clock says. Otherwise the order is wrong only if two creators' clocks differ by more
than the time between the creations. Volumes of the first release have time 0, and none replaces another.

A client that never saw the later volume still accepts the deleted one. That is the limit that a hidden revocation has too.
