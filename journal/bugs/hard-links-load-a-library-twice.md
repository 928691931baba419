# A library with two hard links was loaded twice

Found by an independent test of a process's state. Each name had a kept copy of its own, so the loader saw two files.

The daemon now answers with the copy that the process has already, if it is the same build and the two originals are one file. The receipt holds that answer.

The test is `a_library_with_two_hard_links_is_loaded_once`.
