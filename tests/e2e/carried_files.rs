//! Files on an own disk that follow their rank to another computer, and those whose names other ranks use there.

use crate::own_disks::{EVERYWHERE, JOIN, LEFT, PACKED, PLAIN, SPARE, assert_says, assert_says_after};
use regrow_tests::Program;

/// Waits until rank 2 has a checkpoint from after now.
const CHECKPOINT: &str = r#"count() { regrow status job --json | grep -Po '\d+(?=,"checkpoint_age_ms")' | sed -n 3p; }
    await '[ "$(count)" ]'; now=$(count); await '[ $(count) -gt $((now + 1)) ]'"#;

#[test]
fn a_ranks_own_files_are_whole_after_its_machine_is_lost_and_it_fails_again_on_the_next() {
    let wrapper = format!("exec {} /mnt", Program::new("own_files.c", "").path.display());
    let recovered =
        |times| format!("await '[ $(grep -c recovered out) -ge {times} ] || ! kill -0 $launcher'");
    let [first, second, third] = [1, 2, 3].map(recovered);
    let commands =
        format!("lose b; {first}; regrow kill job --force --rank 2; {second}; lose d; {third}; finish");
    for every in ["1h", "200ms"] {
        let options = format!("{SPARE} --checkpoint-every {every}");
        assert_says(&options, &wrapper, "", &commands, &["exit 0"]);
    }
}

#[test]
fn a_log_that_a_wrapper_has_opened_on_a_lost_disk_is_whole_on_the_spare() {
    let commands = "lose b; finish; echo d: $(ssh d cat /mnt/log)";
    for wrapper in [r#"exec "$@" >>/mnt/log"#, r#"exec >>/mnt/log; "$@"; echo ended"#, r#""$@" >/mnt/log"#] {
        let wrapper = format!(r#"[ $REGROW_RANK = 2 ] || exec "$@"; {wrapper}"#);
        assert_says(
            SPARE,
            &wrapper,
            "2:write:f *:wait:go 2:read:f",
            commands,
            &["d: wrote read 2", "exit 0"],
        );
    }
}

#[test]
fn an_input_that_a_ranks_wrapper_has_staged_follows_it() {
    let wrapper = r#"mkdir -p /mnt/in; echo 7 >/mnt/$$; mv /mnt/$$ /mnt/in/$REGROW_RANK; "$@""#;
    let steps = "2:open:/mnt/in/2 *:wait:go 2:reread: 3:update:/mnt/in/3 3:read:/mnt/in/3";
    assert_says(SPARE, wrapper, steps, "lose b; finish", &["read 7", "read 3", "exit 0"]);
}

#[test]
fn a_file_of_a_ranks_command_follows_it_from_the_next_checkpoint_on() {
    let steps = "2:write:/mnt/f 2:run:'echo 7 >/mnt/f' *:wait:go 2:read:/mnt/f";
    let (often, commands) =
        (format!("{SPARE} --checkpoint-every 200ms"), format!("{CHECKPOINT}; lose b; finish"));
    assert_says(&often, PLAIN, steps, &commands, &["read 7", "exit 0"]);
}

#[test]
fn a_file_is_not_put_back_without_the_change_of_a_command_or_another_rank() {
    let changes = [
        "2:run:'echo 7 >/mnt/f'",
        "3:update:/mnt/f",
        "3:write:/mnt/g 3:run:'mv /mnt/g /mnt/f'",
        "2:run:'ln /mnt/f /mnt/g; echo 7 >/mnt/g; rm /mnt/g'",
    ];
    for change in changes {
        let steps = format!("2:write:/mnt/f {change} *:wait:go 2:read:/mnt/f");
        assert_says(&format!("{SPARE} --checkpoint-every 1h"), PLAIN, &steps, "lose b; finish", LEFT);
    }
}

#[test]
fn files_that_are_put_back_have_their_times() {
    let steps = "2:write:/mnt/c 2:append:/mnt/b 2:write:/mnt/a 2:update:/mnt/c *:wait:go";
    let times = "stat -c %y /mnt/a /mnt/b /mnt/c";
    let commands =
        format!("ssh b {times} >times; lose b; finish; ssh d {times} | cmp - times && echo same times");
    assert_says(
        &format!("{SPARE} --checkpoint-every 1h"),
        PLAIN,
        steps,
        &commands,
        &["same times", "exit 0"],
    );
}

#[test]
fn a_file_is_not_put_back_without_an_outsiders_change_that_its_rank_has_met() {
    let cases = [
        ("truncate -s 0", "2:append:/mnt/f"),
        ("truncate -s 1", "2:update:/mnt/f"),
        ("rm", "2:absent:/mnt/f"),
    ];
    for (change, meeting) in cases {
        let steps = format!("2:append:/mnt/f *:wait:go {meeting} *:wait:end 2:read:/mnt/f");
        let commands = format!("ssh b {change} /mnt/f; touch go; reach end; lose b; touch end; ended");
        assert_says(&format!("{SPARE} --checkpoint-every 1h"), PLAIN, &steps, &commands, LEFT);
    }
}

/// Nothing that is left shows the edit.
#[test]
fn an_outsiders_edit_that_its_rank_has_not_met_goes_with_the_disk() {
    let (steps, commands) =
        ("2:write:/mnt/f *:wait:go 2:read:/mnt/f", "ssh b 'echo 7 >/mnt/f'; lose b; finish");
    assert_says(&format!("{SPARE} --checkpoint-every 1h"), PLAIN, steps, commands, &["exit 0", "read 2"]);
}

/// They may come in another order, so the job must halt until that is kept.
#[test]
#[should_panic(expected = "it looks for /mnt, which the job has left")]
fn known_issue_a_rank_can_list_the_files_that_have_followed_it() {
    let steps = "2:write:/mnt/b 2:write:/mnt/a *:wait:go 2:list:/mnt/*";
    assert_says(SPARE, PLAIN, steps, "lose b; finish", &["exit 0"]);
}

/// A shell sorts them, but one that has its script's name is not known for a shell.
#[test]
#[should_panic(expected = "it looks for /mnt, which the job has left")]
fn known_issue_a_wrapper_can_list_the_files_that_have_followed_its_rank() {
    let wrapper = r#""$@"; [ $REGROW_RANK != 2 ] || echo /mnt/*"#;
    assert_says(SPARE, wrapper, "2:write:/mnt/b 2:write:/mnt/a *:wait:go", "lose b; finish", &["exit 0"]);
}

#[test]
fn a_file_is_not_put_in_the_place_of_one_that_the_spare_had_before() {
    let (steps, commands) = ("2:append:/mnt/f *:wait:go", "lose b; finish; echo d: $(ssh d cat /mnt/f).");
    assert_says_after(
        EVERYWHERE,
        SPARE,
        PLAIN,
        steps,
        commands,
        &["d: 0.", "has ended without /mnt/f", "exit 1"],
    );
}

#[test]
fn ranks_that_have_come_to_share_a_computer_each_keep_their_file_of_one_name() {
    let steps = "0:write:/mnt/f 2:write:/mnt/f 4:write:/mnt/f 6:write:/mnt/f 2:open:/mnt/f *:wait:go 2:reread: \
                 0:read:/mnt/f 4:read:/mnt/f 6:read:/mnt/f 2:run:'grep -q 2 /mnt/f && rm /mnt/f && ! test -e /mnt/f'";
    assert_says(PACKED, PLAIN, steps, "lose b; finish", &["read 0", "read 2", "read 4", "read 6", "exit 0"]);
}

#[test]
fn a_file_that_is_left_under_another_name_leaves_a_doubt() {
    for verb in ["write", "append"] {
        let steps = format!("0:write:/mnt/f *:wait:go 1:{verb}:/mnt/f 0:read:/mnt/f 1:read:/mnt/f");
        let expected = ["read 0", "read 1", "has left a file as /mnt/f.regrow-", "exit 1"];
        assert_says("-n 2 -k 1 --host-list a,b", PLAIN, &steps, JOIN, &expected);
    }
}

/// Neither knows the other's lines.
#[test]
#[should_panic(expected = "has ended without /mnt/log")]
fn known_issue_a_log_that_two_ranks_share_follows_them() {
    let steps = "2:append:/mnt/log 3:append:/mnt/log *:wait:go";
    assert_says(SPARE, PLAIN, steps, "lose b; finish", &["exit 0"]);
}

#[test]
#[should_panic(expected = "have a file of their own at /mnt/f")]
fn known_issue_ranks_that_share_a_computer_list_only_their_own_files() {
    let steps = "*:wait:go 0:write:/mnt/f 1:write:/mnt/f *:list:/mnt/* *:unlink:/mnt/f";
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, steps, JOIN, &["exit 0"]);
}

#[test]
fn a_file_that_was_edited_between_two_legs_is_not_put_back_as_it_was() {
    let commands =
        "stop; ssh b 'echo 77 >/mnt/f'; launch resume job; touch go; reach end; lose b; touch end; ended";
    let steps = "2:write:/mnt/f *:wait:go 2:write:f *:wait:end 2:read:/mnt/f";
    assert_says(&format!("{SPARE} --checkpoint-every 1h"), PLAIN, steps, commands, LEFT);
}
