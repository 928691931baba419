//! The catalogue of error classes, and the codes that carry one failure's message.
//!
//! A code is its class in the low bits, and above them a serial number. The program's own classes and
//! codes come after `MPI_ERR_LASTCODE`.

use std::collections::VecDeque;

use super::{Error, Result, ensure};
use crate::abi::{Out, OutText};
use crate::constants::*;
use crate::global::Global;

const CLASS_BITS: i32 = 7;
const MESSAGES_KEPT: usize = 64;

static RECENT: Global<VecDeque<(i32, String)>> = Global::new(VecDeque::new());
/// `None` is a code that the program has removed.
static ADDED: Global<Vec<Option<Added>>> = Global::new(Vec::new());

struct Added {
    class: i32,
    text: String,
}

fn meaning(class: i32) -> &'static str {
    match class {
        SUCCESS => "No error",
        ERR_BUFFER => "Invalid buffer",
        ERR_COUNT => "Invalid count",
        ERR_TYPE => "Invalid datatype",
        ERR_TAG => "Invalid tag",
        ERR_COMM => "Invalid communicator",
        ERR_RANK => "Invalid rank",
        ERR_ROOT => "Invalid root",
        ERR_GROUP => "Invalid group",
        ERR_OP => "Invalid operation",
        ERR_TOPOLOGY => "Invalid topology",
        ERR_DIMS => "Invalid dimensions",
        ERR_ARG => "Invalid argument",
        ERR_TRUNCATE => "Message truncated",
        ERR_OTHER => "Other error",
        ERR_INTERN => "Internal error",
        ERR_IN_STATUS => "A request failed, and its status has the code",
        ERR_PENDING => "Request still pending",
        ERR_REQUEST => "Invalid request",
        ERR_ACCESS => "Permission denied",
        ERR_AMODE => "Invalid access mode",
        ERR_BAD_FILE => "Invalid file name",
        ERR_CONVERSION => "Data conversion failed",
        ERR_DUP_DATAREP => "Data representation already defined",
        ERR_FILE_EXISTS => "File exists",
        ERR_FILE_IN_USE => "File in use",
        ERR_FILE => "Invalid file",
        ERR_INFO => "Invalid info object",
        ERR_INFO_KEY => "Invalid info key",
        ERR_INFO_VALUE => "Invalid info value",
        ERR_INFO_NOKEY => "No such info key",
        ERR_IO => "Input or output failed",
        ERR_NAME => "No such service",
        ERR_NO_MEM => "Out of memory",
        ERR_NOT_SAME => "Arguments differ between ranks",
        ERR_NO_SPACE => "No space left",
        ERR_NO_SUCH_FILE => "No such file",
        ERR_PORT => "Invalid port",
        ERR_QUOTA => "Quota exceeded",
        ERR_READ_ONLY => "Read-only file",
        ERR_SERVICE => "Invalid service",
        ERR_SPAWN => "Spawning failed",
        ERR_UNSUPPORTED_DATAREP => "Unsupported data representation",
        ERR_UNSUPPORTED_OPERATION => "Unsupported operation",
        ERR_WIN => "Invalid window",
        ERR_BASE => "Invalid base address",
        ERR_LOCKTYPE => "Invalid lock type",
        ERR_KEYVAL => "Invalid attribute key",
        ERR_RMA_CONFLICT => "Conflicting accesses to a window",
        ERR_RMA_SYNC => "Wrong synchronization of a window",
        ERR_SIZE => "Invalid size",
        ERR_DISP => "Invalid displacement",
        ERR_ASSERT => "Invalid assertion",
        ERR_RMA_RANGE => "Access outside a window",
        ERR_RMA_ATTACH => "Memory cannot be attached",
        ERR_RMA_SHARED => "Memory cannot be shared",
        ERR_RMA_FLAVOR => "Wrong flavor of window",
        ERR_SESSION => "Invalid session",
        ERR_PROC_ABORTED => "A process aborted",
        ERR_VALUE_TOO_LARGE => "Value too large",
        ERR_ERRHANDLER => "Invalid error handler",
        ERR_ABI => "The ABI cannot be changed",
        _ => "Unknown error",
    }
}

/// A code of `class` for which `MPI_Error_string` gives `message`, until many more have been made.
pub fn remember(class: i32, message: String) -> i32 {
    if class >> CLASS_BITS != 0 {
        return class;
    }
    RECENT.with(|recent| {
        let previous = recent.back().map_or(0, |(code, _)| code >> CLASS_BITS);
        let code = (previous % ((ERR_LASTCODE >> CLASS_BITS) - 1) + 1) << CLASS_BITS | class;
        if recent.len() == MESSAGES_KEPT {
            recent.pop_front();
        }
        recent.push_back((code, message));
        code
    })
}

fn with_entry<T>(code: i32, visit: impl FnOnce(&mut Option<Added>) -> Option<T>) -> Option<T> {
    let index = usize::try_from(i64::from(code) - i64::from(ERR_LASTCODE) - 1).ok()?;
    ADDED.with(|added| visit(added.get_mut(index)?))
}

fn with_added<T>(code: i32, visit: impl FnOnce(&mut Added) -> T) -> Option<T> {
    with_entry(code, |entry| entry.as_mut().map(visit))
}

pub fn class_of(code: i32) -> i32 {
    match code {
        ERR_LASTCODE => code,
        _ => with_added(code, |added| added.class).unwrap_or(code & ((1 << CLASS_BITS) - 1)),
    }
}

pub fn describe(code: i32) -> String {
    let recent = RECENT.with(|recent| recent.iter().find(|(known, _)| *known == code).cloned());
    let message = recent.map(|(_, message)| message).or_else(|| with_added(code, |added| added.text.clone()));
    message.unwrap_or_else(|| meaning(class_of(code)).into())
}

pub fn last_used() -> i32 {
    ERR_LASTCODE + ADDED.with(|added| added.len()) as i32
}

pub fn error_class(code: i32, class: Out) -> Result<()> {
    ensure!((0..=last_used()).contains(&code), ERR_ARG, "{code} is not an error code.");
    class.set(class_of(code))
}

pub fn error_string(code: i32, text: OutText, len: Out) -> Result<()> {
    text.set_with_len(&describe(code), MAX_ERROR_STRING, len)
}

/// A new code of `class`, or a new class.
fn add(class: Option<i32>) -> i32 {
    ADDED.with(|added| {
        let index = added.iter().position(Option::is_none).unwrap_or(added.len());
        added.resize_with(added.len().max(index + 1), || None);
        let code = ERR_LASTCODE + 1 + index as i32;
        added[index] = Some(Added { class: class.unwrap_or(code), text: String::new() });
        code
    })
}

pub fn add_error_class(class: Out) -> Result<()> {
    class.set(add(None))
}

pub fn add_error_code(class: i32, code: Out) -> Result<()> {
    code.set(add(Some(class)))
}

pub fn remove_error_class(class: i32) -> Result<()> {
    let members = ADDED.with(|added| added.iter().flatten().filter(|it| it.class == class).count());
    ensure!(members <= 1, ERR_OTHER, "The class {class} still has codes. Remove those first.");
    remove_error_code(class)
}

pub fn remove_error_code(code: i32) -> Result<()> {
    let has_string = with_added(code, |added| !added.text.is_empty()).unwrap_or(false);
    ensure!(!has_string, ERR_OTHER, "{code} still has a string. Call MPI_Remove_error_string first.");
    delete_error_code(code)
}

/// MPICH's older form, which takes things back in any order.
pub fn delete_error_code(code: i32) -> Result<()> {
    with_entry(code, Option::take).map(drop).ok_or_else(|| not_added(code))
}

fn not_added(code: i32) -> Error {
    Error::new(ERR_ARG, format!("{code} did not come from MPI_Add_error_class or MPI_Add_error_code."))
}

pub fn add_error_string(code: i32, text: String) -> Result<()> {
    with_added(code, |added| added.text = text).ok_or_else(|| not_added(code))
}

pub fn remove_error_string(code: i32) -> Result<()> {
    add_error_string(code, String::new())
}
