# quota3: a reservation of quota outlasted its volume's deletion

Found by a model testing the fix of fuse6.

- **Symptom:** after `volume delete` within 2 s of a buffered commit, and `undelete`, a file of 200 MiB counted as 400 while the mount was idle.
- **Cause:** the gate refused the release in a deleted volume, and the client forgot the reservation.
- **Fix:** the gate admits it, as it does the release of a lock.
- **Test:** the case "deleted volume" of `TestReservationIsReleased`.
