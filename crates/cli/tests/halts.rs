//! docs/halts.md quotes every message that can halt a job, and nothing that no message says.
//!
//! Messages are written where they arise, so this reads the source for the text that is handed to each halt.

#![allow(clippy::disallowed_methods, reason = "a test has one client")]

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// What halts a job, when it is called or constructed.
const HALTS: [&str; 4] = ["halt", "Halt", "Hopeless", "complain"];
/// Functions that compose a message for a halt elsewhere. All of their sentences count.
const COMPOSERS: [&str; 11] = [
    "why_fenced",
    "obstacle",
    "report_damaged_message",
    "report_no_connections",
    "report_no_quorum",
    "diverged",
    "complaint",
    "wait_out",
    "waited_in_vain",
    "why_in_doubt",
    "why_missed",
];
/// Functions that only hand on a message that is found elsewhere.
const RELAYS: &str = "await_lease_keeping begin_epoch check_absentee claim end end_gap finish_recall flush grant \
    halt halt_by handle handle_rank is_open judge load lose_script propose read refuse_if_missed replace require_down \
    require_no_fence require_no_handler_news require_no_intruder_unless restart_alone stalled undo_move_for \
    unless_repeating wait_out withdraw_image";

#[derive(Default)]
struct Found {
    messages: Vec<String>,
    /// Functions that halt with a message that they do not spell out.
    relays: BTreeSet<String>,
    all_text: String,
}

impl Found {
    fn read(&mut self, tokens: TokenStream, function: &str) {
        let tokens = Vec::from_iter(tokens);
        let word = |at: usize| tokens.get(at).map(ToString::to_string).unwrap_or_default();
        let mut next_function = None;
        for (at, token) in tokens.iter().enumerate() {
            let TokenTree::Group(group) = token else {
                if matches!(token, TokenTree::Ident(ident) if ident == "fn") {
                    next_function = Some(word(at + 1));
                }
                continue;
            };
            let (name, before) = (word(at.wrapping_sub(1)), word(at.wrapping_sub(2)));
            let is_halt =
                HALTS.contains(&&*name) || name == "raise" && group.to_string().starts_with("(Fence");
            let body_of = next_function.take_if(|_| group.delimiter() == Delimiter::Brace);
            if body_of.as_deref().is_some_and(|name| COMPOSERS.contains(&name)) {
                self.messages.extend(sentences(group.stream()));
            } else if is_halt && before != "fn" && !function.is_empty() {
                let (said, is_composed) = (sentences(group.stream()), group.to_string().contains("diverged"));
                if said.is_empty() && !is_composed {
                    self.relays.insert(function.to_owned());
                }
                self.messages.extend(said.into_iter().take(usize::from(!is_composed)));
            }
            self.read(group.stream(), body_of.as_deref().unwrap_or(function));
        }
    }
}

fn sentences(tokens: TokenStream) -> Vec<String> {
    let of = |token| match token {
        TokenTree::Group(group) => sentences(group.stream()),
        TokenTree::Literal(literal) => vec![plain(&literal.to_string())],
        _ => Vec::new(),
    };
    tokens.into_iter().flat_map(of).filter(|text| text.split(' ').count() >= 4).collect()
}

/// Undoes the wrapping of a string's lines. A table cannot quote backticks.
fn plain(text: &str) -> String {
    Vec::from_iter(text.replace("\\\n", "").replace('`', "").split_whitespace()).join(" ")
}

fn sources(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let all = paths.flat_map(|path| if path.is_dir() { sources(&path) } else { vec![path] });
    all.filter(|path| path.extension().is_some_and(|it| it == "rs")).collect()
}

#[test]
fn the_page_and_the_source_agree() {
    let (crates, mut found) = (Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap(), Found::default());
    let shipped = fs::read_dir(crates).unwrap().flatten();
    for path in shipped.flat_map(|entry| sources(&entry.path().join("src"))) {
        let source = fs::read_to_string(path).unwrap();
        let source = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
        found.read(source.parse().unwrap(), "");
        found.all_text += &plain(source);
    }

    let page = fs::read_to_string(crates.join("../docs/halts.md")).unwrap();
    let cells = page.lines().filter_map(|row| row.strip_prefix("| `")?.split(" | ").next());
    let quotes =
        Vec::from_iter(cells.flat_map(|cell| cell.split('`').step_by(2)).filter(|it| !it.is_empty()));
    // Dots stand for a name or a number.
    let is_in = |quote: &str, text: &str| quote.split("...").all(|part| text.contains(part.trim()));

    let unexplained =
        found.messages.iter().filter(|message| !quotes.iter().any(|quote| is_in(quote, message)));
    assert_eq!(Vec::from_iter(unexplained), [""; 0], "give these a row in docs/halts.md");
    let stale = quotes.iter().filter(|quote| !is_in(quote, &found.all_text));
    assert_eq!(
        Vec::from_iter(stale),
        [&""; 0],
        "docs/halts.md quotes these, and the source has them no more"
    );
    assert_eq!(
        Vec::from_iter(found.relays).join(" "),
        RELAYS,
        "list in COMPOSERS the function that makes a new relay's message"
    );
}
