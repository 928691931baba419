# Commands gave 0 though their answer had not been written

An independent test of the operator's tools ran `status`, `events`, `top` and `report -o -` with a full stdout. Each gave 0.

`words::answer` dropped every error, for the sake of readers such as `head`. It now keeps any but a broken pipe, and `words::exit` says it and gives 1 in place of 0. That covers every command, and `--help`.
It also waits for a stdout that another process has made nonblocking.

`a_command_whose_answer_cannot_be_written_says_so_and_fails`, in `crates/cli/tests/command`, shows it.
