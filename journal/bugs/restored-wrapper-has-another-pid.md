# A restored wrapper had another id

Found by an independent test of programs. A wrapper in Perl named a file by `$$`, and did not find it after a loss. Only the rank kept its first id.

A restored script's `getpid` now gives the first, and its own calls and paths with that are translated. Its `getppid` and its commands still see real ids.

The test is `a_restored_script_knows_itself_by_its_first_id`.
