# `doctor` passed directories that `run` refuses

Found by an independent test of the operator's tools, with a store of mode 775, another user's store and another user's empty job directory.

The doctor had its own check of the job directory, and none of owners or modes. It now calls `JobDir::check_place` and `claim_store`, as `run` does, and the latter on every machine.

The test is `tests/cases/check build operator/doctor-passes-a-store-that-run-refuses`.
