# A resume changes which file is the newest

## How it showed

An independent review cut all power to two Python programs, and resumed them. Both exited with 0 and a wrong answer. One went on from `max(files, key=os.path.getctime)`, and was wrong in 3 runs of 7.
The other wrote into the directory that had been modified longest ago, and was wrong in 2 runs of 2 with 2 s of work to take back. The times at which files were written came back right.

## Cause

Setting a new file aside modifies its directory, whose time has no record. A file that is put back gets the present as its time of change, and no call can set that.

## Fix

There is none yet, and none has been tried. A directory's time could be recorded with its first change, and set last. The times of change cannot come back, but their order could, if the files were touched in it.

## Cost

None.

## Test

`a_directory_in_which_a_file_was_made_gets_its_time_back` and `files_keep_their_order_by_the_time_of_change`, in `crates/undo`, are expected to fail.
