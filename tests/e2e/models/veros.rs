//! The ocean model Veros, from PyPI: Python, NumPy, SciPy and BLAS threads, and netCDF through parallel HDF5.

use super::{names_in, source};
use regrow_tests::{Outcome, Program, User, succeed};
use std::path::Path;
use std::process::Command;

const OPTIONS: &str = "-n 4 --machines 5 --spares 2 --checkpoint-every 1s";
const DAYS: u32 = 40;
/// Of a field's largest value. The two libraries add in different orders, and a solver iterates on the sums.
const ROUNDING: f64 = 1e-9;

/// Each variable's name, and its values in as many digits as tell any two doubles apart.
type Fields = Vec<(String, String)>;

/// From text of the form `name = values ;`, which the model and `ncdump` both print.
fn fields_in(text: &str) -> impl Iterator<Item = (String, String)> {
    let fields = text.split(';').filter_map(|field| field.rsplit_once(" ="));
    fields.map(|(before, values)| (before.split_whitespace().last().unwrap().into(), values.into()))
}

/// The final state, and all the data in the netCDF files. Their attributes hold the date, and are left out.
fn results(stdout: &str, directory: &Path) -> Fields {
    let mut fields: Fields = fields_in(&stdout[stdout.find("RESULT").unwrap()..]).collect();
    for file in names_in(directory).iter().filter(|name| name.ends_with(".nc")) {
        let dump = succeed(Command::new("ncdump").args(["-p", "9,17", file]).current_dir(directory));
        let data = dump.split_once("\ndata:").unwrap().1;
        fields.extend(fields_in(data).map(|(name, values)| (format!("{name} in {file}"), values)));
    }
    fields
}

fn results_under_regrow(outcome: Outcome) -> Fields {
    outcome.assert_regrow_ran_unprivileged();
    assert!(outcome.stdout.contains("library Regrow"));
    results(&outcome.stdout, &outcome.file("."))
}

fn agree_to_rounding(ours: &str, theirs: &str) -> bool {
    let words =
        |values: &str| values.replace(',', " ").split_whitespace().map(String::from).collect::<Vec<_>>();
    let (ours, theirs) = (words(ours), words(theirs));
    let number = |word: &String| word.parse::<f64>().unwrap_or(f64::NAN);
    let largest = theirs.iter().map(|word| number(word).abs()).fold(0.0, f64::max);
    let is_close =
        |(ours, theirs)| ours == theirs || (number(ours) - number(theirs)).abs() <= ROUNDING * largest;
    ours.len() == theirs.len() && ours.iter().zip(&theirs).all(is_close)
}

#[track_caller]
fn assert_fields(found: &Fields, expected: &Fields, agree: fn(&str, &str) -> bool) {
    let names = |fields: &Fields| fields.iter().map(|(name, _)| name.clone()).collect::<Vec<_>>();
    assert_eq!(names(found), names(expected));
    let pairs = found.iter().zip(expected);
    let differing: Vec<_> =
        pairs.filter(|(ours, theirs)| !agree(&ours.1, &theirs.1)).map(|(ours, _)| &ours.0).collect();
    assert!(differing.is_empty(), "these differ: {differing:?}");
}

/// Returns the results, once they have been the same with failures and nearly the same under MPICH.
fn run_three_ways(mode: &str) -> Fields {
    let user = User::with_regrow();
    let (python, script) = (user.install_python().join("bin/python"), user.copy(&source("channel.py")));
    let lasting =
        |days| Program { path: python.clone(), args: format!("{} {days} {mode}", script.display()) };

    let mut job = user.run(OPTIONS, &lasting(format!("{DAYS}+")), &[]);
    job.wait_for_line("step 10.").wait_for_checkpoints(1);
    // Rank 0 solves for the stream function, and prints.
    job.kill_machines(&["m0", "m2"]).wipe_store("m0").wipe_store("m2");
    job.wait_for_progress().wait_until("the copies to be made again", |status| status.can_lose > 0);
    job.kill_machines(&["m1"]).wipe_store("m1");
    let outcome = job.stop();

    let channel = lasting(outcome.held_for().to_string());
    let undisturbed = results_under_regrow(user.run(OPTIONS, &channel, &[]).finish());
    assert_fields(&results_under_regrow(outcome), &undisturbed, |ours, theirs| ours == theirs);

    let stdout = user.run_under_mpich(4, &channel, user.home());
    assert!(stdout.contains("library MPICH"));
    assert_fields(&undisturbed, &results(&stdout, user.home()), agree_to_rounding);
    undisturbed
}

#[test]
fn veros_gives_the_same_bits_after_losing_three_machines() {
    assert_eq!(run_three_ways("diskless").len(), 7);
}

#[test]
fn the_netcdf_files_of_veros_hold_the_same_bits_after_losing_three_machines() {
    let fields = run_three_ways("files");
    for wanted in
        ["temp in acc_basic.snapshot.nc", "u in acc_basic.averages.nc", "trans in acc_basic.overturning.nc"]
    {
        assert!(fields.iter().any(|(name, _)| name == wanted), "there is no {wanted}");
    }
}
