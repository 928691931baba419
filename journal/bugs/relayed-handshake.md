# A stranger could take over a command's connection

## How it showed

An independent review of commit 7481b8d found it.
Another user took the port of a lost machine. When the job's user ran `regrow status`, it passed the handshake on to a live daemon, and kept the
connection. It could then end the job, or make it finish early with code 0.

## Cause

A command dials an address, and expects no particular daemon. Without `--encrypt`, the frames after the handshake had only a CRC.

## Fix

The client channel is always encrypted. Callers on every other channel name the daemon that they expect, so no other daemon accepts their handshake.

## Cost

Output is encrypted on its way to the console, which was not measured. The protocol's version has risen.

## Test

`strangers::one_who_passes_a_commands_handshake_on_to_a_daemon_can_neither_read_nor_write_there` in `crates/transport/tests`.
An independent review read the fix and ran these tests again, but tried no new case.
