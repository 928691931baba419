# Stamps

**Decision:** every resume, every start without a launcher, every archive and every end leaves a stamp on the working directory, which the job directory lists first.
A job directory that meets a stamp which it does not know is older than the program's files. The code is `crates/undo/src/stamps.rs`.

## The problem

There were two kinds of stamp, both extended attributes, and both did without if the attribute could not be set. So nothing was noticed on NFS 3. A leg from `resume --no-start` had none.
Jobs shared 16 and 4 names, so a second job in one directory could erase the first one's stamp.

The review held that a snapshot from within one leg is beyond any runtime. An independent test refuted that with a real block snapshot: the job wrote two more archives and finished, the snapshot was put back,
and the resume appended `1 2 3` again, with code 0. The witness was there, and was only renewed too seldom.

## Options

| Option | Why not |
|---|---|
| Always a hidden file | Every job with an archive would litter its directory, and programs list that |
| Refuse where attributes fail | No resume on NFS 3 |
| **An attribute, or else a file in `.regrow-stamps-UID`** | Chosen. Once that directory is there, later stamps leave the working directory's names alone |
| Refuse if the working directory is read-only | Models are run from their installation. The directory around the job directory takes the stamp instead, and only if that fails too is there a refusal |

The first version also put that directory beside open outputs. An independent test found that a model could then no longer remove its output directory, so only the first working directory gets one.

Each job has its own name now. From 40 attributes on, further jobs use the hidden directory, since ext4 has one block for them.

A renewal never replaces a stamp that it does not know, and a console that comes after the end renews nothing. Otherwise `regrow attach` on an old copy would erase the evidence.
A stop has no stamp after that of its archive, since a script may be copying the job by then.

A file counts as changed if it is newer than the latest stamp that the job directory *knows*. The old rule went by the unknown one, which can now be the job's last act.

## What is left

A snapshot from after the last archive of a leg that then lost its power looks like a job that died earlier. An archive or an end whose stamp cannot be written goes without.

A start needs over half of the listed machines, with daemons that have not run in the job before, and all of them if they have copies of the job directory. Under `regrow run` or `regrow resume`, only the daemons that it has started count. Otherwise a daemon must be able to leave a stamp, and must find none that the job directory does not know.

## The checks, as built

A resume refuses an outdated job directory if:

- an open output has another length than at the archive, and the job directory has no record of that. After a stop, this counts only if the job directory has been moved or copied;
- the job has left a *stamp* that the job directory does not know, and a file that was there at the archive has been modified since the last that it does. If all that it names are your own edits, give `--accept-wrong-files`.

The job stamps its working directories at each archive, at each resume, and at its end if it has archives. A resume also stamps the directories of its open outputs.
A stamp is an extended attribute, `user.regrow.ID`. Where the directory in which the job was started takes none, as on NFS 3, or has 40 already, it is a file in `.regrow-stamps-UID` there. Other such directories go without. You may delete those once the jobs have finished.
If the working directory is read-only, the one that has the job directory in it takes the stamp. If neither does, the resume refuses.
