# lin5: `cluster resume` refused a current disk

Found by a model testing restarts.

- **Symptom:** after a drain and a disk replacement, the command called the new disk old.
- **Cause:** it asks every peer, but a server registered only at those that share a group. A former peer remembered the replaced disk.
- **Fix:** a server registers at every peer. The refusal names the witnesses.
- **Cost:** one call to each metadata server every 2 s.
- **Test:** `TestIncarnationRegistersAtEveryPeer`.
