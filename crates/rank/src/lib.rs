//! The part of Regrow that lives inside a rank. It knows world ranks and bytes, and nothing else of MPI.
//!
//! Every answer that timing decides is recorded, and given again on replay. The caller must be
//! deterministic given those answers. Any call may take a checkpoint, and may therefore return in
//! a new process on another machine. One thread at a time may call in.

/// Which messages a receive or a probe accepts. `None` is a wildcard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pattern {
    pub source: Option<u32>,
    pub context: u64,
    pub tag: Option<i32>,
}

/// Where a message goes, and what it is matched by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub to: u32,
    pub context: u64,
    pub tag: i32,
}

/// A receive or a synchronous send in progress. Only `wait` and `forget` use it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request(u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub source: u32,
    pub tag: i32,
    /// The message's full length. What did not fit in the buffer was dropped.
    pub len: u64,
    pub cancelled: bool,
}

/// Joins the job, and returns this rank and the number of ranks. A program that Regrow did not start is a job of one.
pub fn init() -> (u32, u32) { todo!() }
/// Notes that the program called `MPI_Finalize`. Waits for nobody.
pub fn finalize() { todo!() }
/// Ends the whole job with `code`.
pub fn abort(_code: i32) -> ! { todo!() }
/// The name of the machine, as recorded.
pub fn machine_name() -> String { todo!() }
/// Seconds on a recorded clock that never runs backwards.
pub fn seconds() -> f64 { todo!() }
/// Copies `payload` into the sender log. The send is then complete.
pub fn send(_address: Address, _payload: &[u8]) { todo!() }
/// Like `send`, with a request that completes once a receive has matched the message.
pub fn send_synchronous(_address: Address, _payload: &[u8]) -> Request { todo!() }
/// Posts a receive.
///
/// # Safety
/// `buffer` must stay valid for writes of `capacity` bytes until the request completes.
pub unsafe fn receive(_pattern: Pattern, _buffer: *mut u8, _capacity: usize) -> Request { todo!() }
/// Waits for a request and uses it up. Returns at once if another call has reported it complete.
pub fn wait(_request: Request) -> Status { todo!() }
/// The index of a complete request. `requests` must not be empty.
pub fn wait_any(_requests: &[Request]) -> usize { todo!() }
/// The indices of one or more complete requests, ascending. `requests` must not be empty.
pub fn wait_some(_requests: &[Request]) -> Vec<usize> { todo!() }
pub fn test_any(_requests: &[Request]) -> Option<usize> { todo!() }
pub fn test_some(_requests: &[Request]) -> Vec<usize> { todo!() }
pub fn test_all(_requests: &[Request]) -> bool { todo!() }
pub fn probe(_pattern: Pattern) -> Status { todo!() }
pub fn try_probe(_pattern: Pattern) -> Option<Status> { todo!() }
/// Waits until a request completes (`Err(index)`) or a message can be probed (`Ok(status)`).
pub fn probe_or_wait_any(_pattern: Pattern, _requests: &[Request]) -> Result<Status, usize> { todo!() }
/// Cancels a receive that has not been matched. Either way, the request must still be waited for.
pub fn cancel(_request: Request) { todo!() }
/// Lets a request complete unobserved.
pub fn forget(_request: Request) { todo!() }
