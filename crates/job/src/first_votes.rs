//! The daemons of a leg from `regrow init` or `regrow resume --no-start` start it by themselves. If the job directory is put
//! back to before that, nothing in it shows that the program has run. So each first voter also leaves a stamp where the
//! program's files are.

use crate::JobDir;

/// False if the machine `name` has taken up its vote before, or cannot leave word that it does now.
pub(crate) fn claim(job: &JobDir, name: &str) -> bool {
    let description = job.description();
    let voters = regrow_control::first_voters(&description.hosts, description.k as usize);
    let vote = voters.iter().position(|voter| voter.name == name);
    // A launcher starts its leg only once.
    let Some(vote) = vote.filter(|_| !description.has_launcher) else { return true };
    match job.undo().stamp_vote(description.id, vote) {
        Ok(true) => return true,
        Ok(false) => eprintln!(
            "regrow: {name} does not start the job, which has already run further than {} shows. If none of it is running, \
             go on with `regrow resume`, or begin again with `regrow init`.",
            job.path().display()
        ),
        Err(cause) => eprintln!("regrow: {name} does not start the job: {cause}"),
    }
    false
}
