# Daemons outlived a deleted job directory

An independent review found it by reading. With no console, daemons waited for ever to leave their output in a directory that was gone, and nobody had the key to end them.

They hold the only copy of that output, and `regrow attach` can still collect it through a directory that was moved or is mounted again. So each daemon now keeps a descriptor of the directory (`node/src/deletion.rs`).
It leaves only if that has no links or is stale, the path is absent on the same device, and no console has come for `--wait-for-machines`. A move to another file system counts as a deletion.

The test is `endings::daemons_with_no_console_outlast_a_move_of_their_directory_but_not_its_deletion`.
