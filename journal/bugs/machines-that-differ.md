# A rank cannot go on where inodes have other numbers, or the kernel has another vdso

Both are still open.

## How it showed

An independent review of commit 7481b8d found both by reading, and one computer can show them. A rank that has a file open halts the job when it is restored under a mount that numbers inodes otherwise.
`regrow resume` refuses under a kernel whose vdso has other symbols.

## Cause

A file is known by its inode number, and a restored rank acts [only on proof](../acting-on-proof.md). The C library in an image holds pointers into the vdso.

## Fix

None was tried. Without a number or a handle from the server, the same file cannot be told from a copy that has taken its name, and to guess once gave wrong files.
A restore could map jumps to the new vdso's entry points at the addresses of the old ones.

## Cost

None.

## Test

`limits/inodes-are-numbered-anew` and `archives::a_job_is_resumed_under_a_kernel_with_another_vdso` are expected to fail. The first passes with `NO_FAULT=1`, where the second mount has the same numbers.
