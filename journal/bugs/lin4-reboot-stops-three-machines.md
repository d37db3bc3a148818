# lin4: with one of three machines down, a clean reboot of another needs `cluster resume`

Found by a model testing restarts. **Open.**

- **Symptom:** in a cluster with a metadata and a storage server on each of three machines, the service stops until an operator acts. Nothing is lost.
- **Cause:** the proof needs a majority of the storage witnesses. One is down, and one has lost its cells in the same reboot.
- **Rejected, by reasoning and without a model:** keeping a witness's cells on its disk across a clean stop. They return with a restored image of that machine, and vouch for the metadata
  server in the same image. With one witness that has missed the later claim, that is a majority, and writes are lost silently.
- **Done:** the manual says when the command is needed, and `status` names it.
- **Test:** `TestOneOfTwoMachinesRebootsCleanly`, which is expected to fail.
