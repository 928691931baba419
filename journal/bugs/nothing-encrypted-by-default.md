# By default, a job's traffic could be read and altered

An independent review found it in the manual, which admitted it. A listener on the job's network read payloads in the clear, and frames and checkpoints had only a CRC.

The cause was a choice of speed: `--encrypt` was off, and ruled out lanes between machines. Now [lanes are encrypted too](../encrypted-lanes.md), and only `--no-encrypt` turns that off.

`faults::lanes::no_payload_is_sent_in_the_clear_unless_encryption_is_turned_off` listens while lanes between machines are in use. The tests in `shm/src/lane/records.rs` alter, drop and repeat records.
