//! The repository's documents hang together.

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use regrow_tests::repository;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// Without hidden directories, and those that a build makes.
fn documents(directory: &Path) -> Vec<PathBuf> {
    let is_made = |path: &Path| path.join("CACHEDIR.TAG").exists() || path.join("bin/regrow").exists();
    let mut found = Vec::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (path, is_hidden) = (entry.path(), entry.file_name().as_encoded_bytes().starts_with(b"."));
        if entry.file_type().unwrap().is_dir() && !is_hidden && !is_made(&path) {
            found.extend(documents(&path));
        } else if path.extension().is_some_and(|extension| extension == "md") {
            found.push(path);
        }
    }
    found
}

fn links(document: &Path) -> Vec<String> {
    let text = fs::read_to_string(document).unwrap();
    let links = Parser::new_ext(&text, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url.to_string()),
        _ => None,
    });
    links.filter(|link| !link.contains("://")).collect()
}

/// Of its headings, as GitHub makes them.
fn anchors(document: &Path) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), None);
    for event in Parser::new(&fs::read_to_string(document).unwrap()) {
        match (event, &mut heading) {
            (Event::Start(Tag::Heading { .. }), _) => heading = Some(String::new()),
            (Event::Text(text) | Event::Code(text), Some(heading)) => {
                let text = text.to_lowercase().replace(' ', "-");
                heading.extend(text.chars().filter(|&it| it.is_alphanumeric() || "-_".contains(it)));
            }
            (Event::End(TagEnd::Heading(_)), _) => anchors.extend(heading.take()),
            _ => {}
        }
    }
    anchors
}

fn leads_somewhere(document: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { document.into() } else { document.with_file_name(file) };
    target.exists() && (anchor.is_empty() || anchors(&target).iter().any(|it| it == anchor))
}

#[test]
fn every_relative_link_leads_somewhere() {
    let mut broken = Vec::new();
    // A template's links are checked in what is generated from it.
    for document in documents(repository()).iter().filter(|it| !it.parent().unwrap().ends_with("templates")) {
        let links = links(document).into_iter().filter(|link| !leads_somewhere(document, link));
        broken.extend(links.map(|link| format!("{}: {link}", document.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_journal_lists_each_entry_once() {
    let index = repository().join("journal/README.md");
    let listed = links(&index);
    for entry in documents(index.parent().unwrap()).iter().filter(|&entry| *entry != index) {
        let lines = listed.iter().filter(|link| index.with_file_name(link) == *entry).count();
        assert_eq!(lines, 1, "the lines for {} in journal/README.md", entry.display());
    }
}

/// Each with the attributes and comments that precede it.
fn tests_in(directory: &Path) -> Vec<(String, String)> {
    let mut found = Vec::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(tests_in(&path));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let text = fs::read_to_string(&path).unwrap();
            let tests =
                text.split("\n\n").filter(|it| it.contains("#[test]")).filter_map(|it| it.split_once("fn "));
            found
                .extend(tests.filter_map(|(head, rest)| Some((rest.split_once('(')?.0.into(), head.into()))));
        }
    }
    found
}

fn read(path: &str) -> String {
    fs::read_to_string(repository().join(path)).unwrap()
}

/// The comments of the known issues, in the README and on their own page, must have just these words of one kind.
fn assert_known_issues_name(is_of_the_kind: fn(&str) -> bool, expected: &BTreeSet<&str>) {
    let readme = read("README.md");
    let section = readme.split("\n## ").find(|it| it.starts_with("Known issues\n")).unwrap();
    let section = section.to_owned() + &read("docs/known-issues.md");
    let comments = section.split("<!--").skip(1).map(|it| it.split_once("-->").unwrap().0);
    let named = BTreeSet::from_iter(comments.flat_map(str::split_whitespace).filter(|it| is_of_the_kind(it)));
    assert!(
        named == *expected,
        "the known issues lack {:#?}, and should not name {:#?}",
        expected - &named,
        &named - expected
    );
}

#[test]
fn the_known_issues_name_just_the_cases_that_are_open() {
    let (cases, others) = (read("tests/cases/cases.txt"), read("tests/known-issues.txt"));
    let open = cases.lines().filter_map(|it| it.strip_prefix("open ")?.split_whitespace().nth(1));
    let others =
        others.lines().filter(|it| !it.starts_with('#')).filter_map(|it| it.split_whitespace().next());
    assert_known_issues_name(|word| word.contains('/'), &open.chain(others).collect());
}

#[test]
fn the_known_issues_name_each_expected_failure_and_each_has_its_own_words() {
    let of_jobs = tests_in(&repository().join("tests/e2e"));
    for (name, _) in of_jobs.iter().filter(|(_, head)| head.contains("should_panic")) {
        assert!(name.starts_with("known_issue_"), "{name} would be counted as a pass");
    }
    let others = ["crates", "tests/sim"].map(|it| tests_in(&repository().join(it)));
    let mut tests = [of_jobs, others.concat()].concat();
    tests.retain(|(name, _)| name.starts_with("known_issue_"));
    for (name, head) in &tests {
        assert!(
            head.contains("expected = ") && !head.contains("\"the job ended"),
            "any failure satisfies {name}"
        );
    }
    let names = tests.iter().map(|(name, _)| name.as_str());
    assert_known_issues_name(|word| !word.contains('/'), &names.collect());
}

/// Reports are sorted by the alphabet, so a name cannot lean on the one above it.
#[test]
fn no_tests_name_begins_with_a_conjunction_or_a_pronoun() {
    let tests = ["tests", "crates"].into_iter().flat_map(|it| tests_in(&repository().join(it)));
    let words = ["so", "nor", "and", "but", "or", "it", "its", "they", "their", "likewise"];
    let names = tests.map(|(name, _)| name);
    let leaning =
        Vec::from_iter(names.filter(|name| name.split_once('_').is_some_and(|it| words.contains(&it.0))));
    assert!(leaning.is_empty(), "{leaning:#?}");
}
